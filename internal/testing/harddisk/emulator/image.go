//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/harddisk"
)

// image is the backing file of one loop device.
type image struct {
	fs.Inode
	data  []byte
	model harddisk.Model
	// queue is nil for flash.
	queue *requestQueue
	// isAccelerated bypasses the queue.
	isAccelerated atomic.Bool
	// hangMutex is locked for writing while isHung. Only the main goroutine uses isHung.
	hangMutex sync.RWMutex
	isHung    bool
}

func newImage(size int, isHardDisk bool) (*image, error) {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map an image of size=%d: %w", size, err)
	}
	created := &image{data: data}
	if isHardDisk {
		created.queue = startRequestQueue(&created.model)
	}
	return created, nil
}

func (i *image) setHung(isHung bool) {
	if isHung && !i.isHung {
		i.hangMutex.Lock()
	} else if !isHung && i.isHung {
		i.hangMutex.Unlock()
	}
	i.isHung = isHung
}

func (i *image) runTransfer(transfer harddisk.Transfer) {
	i.hangMutex.RLock()
	defer i.hangMutex.RUnlock()
	if i.queue == nil || i.isAccelerated.Load() {
		i.model.ChargeTransfer(transfer)
		return
	}
	i.queue.runTransfer(transfer)
}

func (i *image) Getattr(_ context.Context, _ fs.FileHandle, output *fuse.AttrOut) syscall.Errno {
	output.Mode, output.Size = 0o600, uint64(len(i.data))
	return 0
}

func (i *image) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (i *image) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	i.runTransfer(harddisk.Transfer{Offset: offset, Length: int64(len(buffer))})
	return fuse.ReadResultData(sliceRange(i.data, offset, len(buffer))), 0
}

func (i *image) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	length := copy(i.data[offset:], data)
	i.runTransfer(harddisk.Transfer{Offset: offset, Length: int64(length), IsWrite: true})
	return uint32(length), 0
}

func (i *image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	i.model.RecordSync()
	return 0
}

// Allocate receives the discards of the loop device, and frees their memory without a charge.
func (i *image) Allocate(_ context.Context, _ fs.FileHandle, offset, length uint64, _ uint32) syscall.Errno {
	return fs.ToErrno(unix.Madvise(i.data[offset:offset+length], unix.MADV_DONTNEED))
}

func sliceRange(data []byte, offset int64, length int) []byte {
	data = data[min(int(offset), len(data)):]
	return data[:min(length, len(data))]
}

type counterFile struct {
	fs.Inode
	images map[string]*image
}

type counterSnapshot []byte

func (f *counterFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	counters := map[string]harddisk.Counters{}
	for name, counted := range f.images {
		counters[name] = counted.model.GetCounters()
	}
	content, err := json.Marshal(counters)
	return (*counterSnapshot)(&content), fuse.FOPEN_DIRECT_IO, fs.ToErrno(err)
}

func (s *counterSnapshot) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData(sliceRange(*s, offset, len(buffer))), 0
}
