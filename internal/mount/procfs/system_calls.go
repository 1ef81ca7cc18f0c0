//go:build linux

package procfs

import (
	"encoding/binary"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// FUSE does not say which system call a request belongs to. /proc does, if the mount has the permission to trace the sender.

const (
	// blockingTimeout bounds the wait for a sender to block. /proc shows no system call of a running thread.
	blockingTimeout, blockingPollInterval = time.Second, 20 * time.Microsecond
	// maxBufferCount is IOV_MAX, and maxWriteLength the most that Linux writes in one call.
	maxBufferCount, maxWriteLength = 1024, 0x7ffff000
)

// systemCall is the number of a call, and its six arguments with the stack pointer and the instruction pointer.
type systemCall struct {
	number    uint64
	arguments [8]uint64
}

// readSystemCall returns the call of a thread that waits for the reply to its request.
func readSystemCall(threadID uint32) (call systemCall, isKnown bool) {
	for startedAt := time.Now(); time.Since(startedAt) < blockingTimeout; time.Sleep(blockingPollInterval) {
		description, err := os.ReadFile(getProcessPath(int(threadID), "syscall"))
		if err != nil {
			break
		}
		if fields := strings.Fields(string(description)); len(fields) > len(call.arguments) {
			for i := range call.arguments {
				call.arguments[i], _ = strconv.ParseUint(fields[1+i], 0, 64) // The kernel prints each in hexadecimal.
			}
			call.number, err = strconv.ParseUint(fields[0], 10, 64)
			return call, err == nil
		} else if !slices.Equal(fields, []string{"running"}) {
			break
		}
	}
	return call, false
}

// readMemory returns up to size bytes at address of a thread, and fewer if it cannot read them.
func readMemory(threadID uint32, address uint64, size int) []byte {
	memory, err := os.Open(getProcessPath(int(threadID), "mem"))
	if err != nil {
		return nil
	}
	defer func() { _ = memory.Close() }() // Nothing was written.
	data := make([]byte, size)
	readCount, _ := memory.ReadAt(data, int64(address)) // The range may cross the end of a mapping.
	return data[:readCount]
}

// ReadWriteLength returns the number of bytes that a thread has passed to its current write or writev, or 0 if that is unknown.
func ReadWriteLength(threadID uint32) (length uint64) {
	switch call, isKnown := readSystemCall(threadID); {
	case !isKnown:
	case call.number == unix.SYS_WRITE, call.number == unix.SYS_PWRITE64:
		length = call.arguments[2]
	case call.number == unix.SYS_WRITEV, call.number == unix.SYS_PWRITEV, call.number == unix.SYS_PWRITEV2:
		length = sumBufferLengths(threadID, call.arguments[1], call.arguments[2])
	}
	return min(length, maxWriteLength)
}

// sumBufferLengths reads bufferCount values of struct iovec at address. It returns 0 if it cannot.
func sumBufferLengths(threadID uint32, address, bufferCount uint64) (length uint64) {
	if strconv.IntSize != 64 || bufferCount > maxBufferCount {
		return 0
	}
	buffers := make([]struct{ Address, Length uint64 }, bufferCount)
	if _, err := binary.Decode(readMemory(threadID, address, binary.Size(buffers)), binary.NativeEndian, buffers); err != nil {
		return 0
	}
	for _, buffer := range buffers {
		length += buffer.Length
	}
	return length
}
