package netio

import (
	"net"
	"syscall"
)

// hasNonBlockingSockets is false because package net uses overlapped I/O on Windows, where a direct call would block.
const hasNonBlockingSockets = false

func readDescriptor(uintptr, []byte) (int, syscall.Errno) { return 0, syscall.EWINDOWS }

func writeDescriptor(uintptr, []byte, []byte) (int, syscall.Errno) { return 0, syscall.EWINDOWS }

// SetBacklog has no effect, because Windows ignores a second listen.
func SetBacklog(net.Listener, int) {}
