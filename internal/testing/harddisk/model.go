// Package harddisk models a hard disk with one head and no cache, and counts its work.
//
// The command in ./emulator puts the model beneath the kernel's block layer, for unchanged binaries.
// FS puts it beneath a store in a unit test. journal/disk-emulation.md compares them.
package harddisk

import (
	"sync"
	"time"
)

// The timing is that of a disk with 7,200 revolutions a minute.
const (
	SeekTime       = 8 * time.Millisecond
	BytesPerSecond = 200e6
)

// Counters is the work of one or several disks.
type Counters struct {
	ReadCount      int64 `json:"reads"`
	WriteCount     int64 `json:"writes"`
	ReadSeekCount  int64 `json:"read_seeks"`
	WriteSeekCount int64 `json:"write_seeks"`
	SyncCount      int64 `json:"syncs"`
	ReadBytes      int64 `json:"read_bytes"`
	WrittenBytes   int64 `json:"written_bytes"`
	// BusyTime is computed from the seeks and bytes, so it does not depend on the machine's load.
	BusyTime time.Duration `json:"busy_ns"`
}

// Add returns the sum of c and other.
func (c Counters) Add(other Counters) Counters { return c.addMultiple(other, 1) }

// Subtract returns the work since earlier.
func (c Counters) Subtract(earlier Counters) Counters { return c.addMultiple(earlier, -1) }

func (c Counters) addMultiple(other Counters, factor int64) Counters {
	return Counters{
		ReadCount: c.ReadCount + factor*other.ReadCount, WriteCount: c.WriteCount + factor*other.WriteCount,
		ReadSeekCount: c.ReadSeekCount + factor*other.ReadSeekCount, WriteSeekCount: c.WriteSeekCount + factor*other.WriteSeekCount,
		ReadBytes: c.ReadBytes + factor*other.ReadBytes, WrittenBytes: c.WrittenBytes + factor*other.WrittenBytes,
		SyncCount: c.SyncCount + factor*other.SyncCount, BusyTime: c.BusyTime + time.Duration(factor*int64(other.BusyTime)),
	}
}

// Transfer is one read or write.
type Transfer struct {
	Offset, Length int64
	IsWrite        bool
}

// GetEnd returns the offset after the last byte.
func (t Transfer) GetEnd() int64 { return t.Offset + t.Length }

// Model is the state of one disk. It is safe for concurrent use.
type Model struct {
	mutex    sync.Mutex
	head     int64
	counters Counters
}

func getTransferTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / BytesPerSecond * float64(time.Second))
}

// GetPositioningTime charges a short forward gap as rotation, and any other distance as a seek.
func (m *Model) GetPositioningTime(offset int64) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getPositioningTime(offset)
}

func (m *Model) getPositioningTime(offset int64) time.Duration {
	if offset < m.head {
		return SeekTime
	}
	return min(getTransferTime(offset-m.head), SeekTime)
}

// ChargeTransfer moves the head, and returns the service time.
func (m *Model) ChargeTransfer(transfer Transfer) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c, positioningTime := &m.counters, m.getPositioningTime(transfer.Offset)
	transferCount, seekCount, byteCount := &c.ReadCount, &c.ReadSeekCount, &c.ReadBytes
	if transfer.IsWrite {
		transferCount, seekCount, byteCount = &c.WriteCount, &c.WriteSeekCount, &c.WrittenBytes
	}
	if positioningTime == SeekTime {
		*seekCount++
	}
	serviceTime := positioningTime + getTransferTime(transfer.Length)
	*transferCount, *byteCount, c.BusyTime = *transferCount+1, *byteCount+transfer.Length, c.BusyTime+serviceTime
	m.head = transfer.GetEnd()
	return serviceTime
}

// RecordSync counts a flush, which takes no time on a disk without a write cache.
func (m *Model) RecordSync() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counters.SyncCount++
}

// GetCounters returns the work so far.
func (m *Model) GetCounters() Counters {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counters
}
