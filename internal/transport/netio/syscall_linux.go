//go:build (amd64 || arm64) && !race

package netio

import (
	"syscall"
	"unsafe"
)

// maxTransferSize bounds the time for which a call keeps its thread from the garbage collector.
const maxTransferSize = 1 << 20

// readDescriptor uses recvfrom, which skips the file layer's permission checks.
func readDescriptor(descriptor uintptr, output []byte) (int, syscall.Errno) {
	return runRawTransfer(syscall.SYS_RECVFROM, descriptor, output, 0)
}

func writeDescriptor(descriptor uintptr, prefix, data []byte) (int, syscall.Errno) {
	switch {
	case len(prefix) == 0:
		return runRawTransfer(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_NOSIGNAL)
	case len(data) == 0:
		return runRawTransfer(syscall.SYS_SENDTO, descriptor, prefix, syscall.MSG_NOSIGNAL)
	}
	vectors := [...]syscall.Iovec{{Base: &prefix[0], Len: uint64(len(prefix))}, {Base: &data[0], Len: uint64(min(len(data), maxTransferSize))}}
	message := syscall.Msghdr{Iov: &vectors[0], Iovlen: uint64(len(vectors))}
	count, _, errno := syscall.RawSyscall(syscall.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)),
		syscall.MSG_NOSIGNAL|syscall.MSG_DONTWAIT)
	return int(count), errno
}

func runRawTransfer(trap, descriptor uintptr, buffer []byte, flags uintptr) (int, syscall.Errno) {
	size := uintptr(min(len(buffer), maxTransferSize))
	count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), size, flags|syscall.MSG_DONTWAIT, 0, 0)
	return int(count), errno
}
