//go:build unix && (!linux || !(amd64 || arm64) || race)

package netio

import (
	"errors"
	"slices"
	"syscall"
)

// These are ordinary system calls. The race detector needs them too, to see that a write precedes the peer's read.

func readDescriptor(descriptor uintptr, output []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(int(descriptor), output))
}

// maxJoinedSize bounds the data that is copied to share a system call with its prefix.
const maxJoinedSize = 16 << 10

// writeDescriptor joins prefix and data, because the AWS SDK for Go can close its connection between
// the header and the body of a fast response, and then loses the error code (journal/ci.md).
func writeDescriptor(descriptor uintptr, prefix, data []byte) (int, syscall.Errno) {
	if len(prefix) > 0 {
		data = slices.Concat(prefix, data[:min(len(data), maxJoinedSize)])
	}
	return convertResult(syscall.Write(int(descriptor), data))
}

func convertResult(count int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
