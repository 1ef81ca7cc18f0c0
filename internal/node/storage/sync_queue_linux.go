package storage

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/aio_abi.h.
const (
	aioCommandSyncData = 3
	aioFlagEventFD     = 1
)

// aioRequest is struct iocb.
type aioRequest struct {
	_              [2]uint64
	command        uint16
	_              uint16
	descriptor     uint32
	_              [4]uint64
	flags, eventFD uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_         [2]uint64
	result, _ int64
}

// syncQueue runs one fdatasync at a time in the kernel (AIO), and learns of its end through the runtime's
// network poller. No thread waits, so the runtime's monitor thread stays asleep: journal/node-wake-ups.md.
type syncQueue struct {
	context   uintptr
	eventFDs  [receiverCount]uint32
	files     []*os.File
	receivers sync.WaitGroup
	request   aioRequest
	// submitted is &request, as the array that io_submit takes. It also orders the submitter's accesses before the receiver's.
	submitted atomic.Pointer[aioRequest]
}

// openSyncQueue starts receiverCount goroutines, one of which calls complete for each submitted sync.
func openSyncQueue(complete func(receiver int, err error)) (*syncQueue, error) {
	q := new(syncQueue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	for receiver := range receiverCount {
		if err := q.startReceiver(receiver, complete); err != nil {
			return nil, errors.Join(err, q.close())
		}
	}
	return q, nil
}

func (q *syncQueue) startReceiver(receiver int, complete func(int, error)) error {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	file := os.NewFile(uintptr(descriptor), "eventfd")
	q.eventFDs[receiver], q.files = uint32(descriptor), append(q.files, file)
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	q.receivers.Go(func() {
		// The poller is edge-triggered, so the counter needs no read. Closing the file ends the call.
		_ = connection.Read(func(uintptr) bool {
			if isComplete, err := q.pollSync(); isComplete {
				complete(receiver, err)
			}
			return false
		})
	})
	return nil
}

// submitSync starts an fdatasync, whose end wakes receiver.
func (q *syncQueue) submitSync(descriptor uintptr, receiver int) bool {
	q.request = aioRequest{command: aioCommandSyncData, descriptor: uint32(descriptor), flags: aioFlagEventFD, eventFD: q.eventFDs[receiver]}
	q.submitted.Store(&q.request)
	count, _, _ := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.submitted)))
	return count == 1
}

func (q *syncQueue) pollSync() (isComplete bool, err error) {
	var event aioEvent
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&event)),
		uintptr(unsafe.Pointer(&timeout)), 0)
	switch {
	case errno == unix.EINTR:
		return q.pollSync()
	case errno != 0:
		return true, os.NewSyscallError("io_getevents", errno)
	case count == 0 || q.submitted.Swap(nil) == nil:
		return false, nil
	case event.result < 0:
		return true, os.NewSyscallError("fdatasync", syscall.Errno(-event.result))
	}
	return true, nil
}

func (q *syncQueue) close() (err error) {
	for _, file := range q.files {
		err = errors.Join(err, file.Close())
	}
	q.receivers.Wait()
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		err = errors.Join(err, os.NewSyscallError("io_destroy", errno))
	}
	return err
}
