//go:build !linux || !(amd64 || arm64) || race

package netio

import (
	"errors"
	"syscall"
)

// These are ordinary system calls. The race detector needs them too, to see that a write precedes the peer's read.

func readDescriptor(descriptor uintptr, output []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(int(descriptor), output))
}

func writeDescriptor(descriptor uintptr, prefix, data []byte) (int, syscall.Errno) {
	if len(prefix) > 0 {
		data = prefix
	}
	return convertResult(syscall.Write(int(descriptor), data))
}

func convertResult(count int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
