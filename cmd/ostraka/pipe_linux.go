package main

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// pipeSize is the most that Linux allows an unprivileged process by default (fs.pipe-max-size).
const pipeSize = 1 << 20

// enlargePipe raises the capacity of stream to pipeSize if it is a pipe. With the default of 64 KiB, the two processes
// mostly wait for each other's wake-ups: journal/large-files.md. If the kernel refuses, the transfer is only slower.
func enlargePipe(stream any) {
	file, isFile := stream.(syscall.Conn)
	if !isFile {
		return
	}
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			if size, err := unix.FcntlInt(descriptor, unix.F_GETPIPE_SZ, 0); err == nil && size < pipeSize {
				_, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeSize)
			}
		})
	}
}
