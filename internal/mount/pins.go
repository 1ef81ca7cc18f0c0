//go:build linux

package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// pinScanInterval leaves time for several attempts, because a file is pinned at the second scan that finds it open.
const pinScanInterval = wire.PinGracePeriod / 8

type pinSet map[history.FilePin]bool

// pinner keeps the open files of one volume from being released after their replacement.
type pinner struct {
	// mutex is held during a request.
	mutex sync.Mutex
	// scanned has the files that were open at the previous scan, and sent those of the last successful request.
	scanned, sent pinSet
	sentAt        time.Time
	hasFailed     bool
}

// makeFileSource returns the source of the file that fileVersion wrote at path, and that was current at version.
func (v *volume) makeFileSource(path string, fileVersion, version uint64) content.Source {
	source := v.MakeSource(version)
	source.Pin = history.FilePin{Path: path, Version: fileVersion}
	return source
}

// pinOpenFiles runs until the mount ends.
func (f *fileSystem) pinOpenFiles() {
	for wait.Sleep(f.lifetime, pinScanInterval) {
		for v, open := range f.listOpenFiles() {
			go f.updatePins(v, open)
		}
	}
}

func (f *fileSystem) listOpenFiles() map[*volume]pinSet {
	open := map[*volume]pinSet{}
	addVersion := func(v *volume, version *content.Version) {
		if version == nil || version.GetSize() == int64(version.GetMemorySize()) {
			return
		}
		if open[v] == nil {
			open[v] = pinSet{}
		}
		open[v][version.GetPin()] = true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, h := range f.fileHandles {
		addVersion(h.node.volume, h.node.entry.content)
		if e := h.node.edit; e != nil {
			addVersion(h.node.volume, e.shared.version)
		}
	}
	return open
}

func (f *fileSystem) updatePins(v *volume, open pinSet) {
	p := &v.pinner
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	pinned, isDue := pinSet{}, time.Since(p.sentAt) >= wire.PinRenewalInterval
	for pin := range open {
		if p.scanned[pin] {
			pinned[pin], isDue = true, isDue || !p.sent[pin]
		}
	}
	if p.scanned = open; !isDue || len(pinned) == 0 {
		return
	}
	err := v.Handle.PinFiles(f.lifetime, v.Allocation, slices.SortedFunc(maps.Keys(pinned), history.CompareFilePins))
	if err == nil {
		p.sent, p.sentAt = pinned, time.Now()
	} else if !p.hasFailed && f.lifetime.Err() == nil {
		f.config.Logger.Warn("pinning the open files failed, and is repeated", "allocation", v.Handle.GetName(), "error", err)
	}
	p.hasFailed = err != nil
}
