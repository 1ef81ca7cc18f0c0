package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// diskProbeInterval is a mean. It bounds how long an idle node fails to notice that its disk hangs or has failed.
const diskProbeInterval = 10 * time.Second

// hungDiskTimeout is the duration of a probe after which the node reports its disk as hung, and so counts as down.
const hungDiskTimeout = 30 * time.Second

// probedStore is implemented by storage.Store.
type probedStore interface {
	GetSyncedPosition() kv.Position
	ProbeDevice() error
}

// diskProbe writes to the disk of an idle node, whose reports have nothing to sync and so would not involve the disk.
type diskProbe struct {
	// mutex is held during a probe.
	mutex sync.Mutex
	// setHung is called with true once a probe has lasted for hungDiskTimeout, and with false when that probe ends.
	setHung func(bool)
}

// runProbes returns the error of a failed disk, or nil once ctx ends.
func (p *diskProbe) runProbes(ctx context.Context, store probedStore) error {
	for {
		position := store.GetSyncedPosition()
		if !wait.Sleep(ctx, diskProbeInterval/2+rand.N(diskProbeInterval)) {
			return nil
		}
		if store.GetSyncedPosition() != position {
			continue
		}
		if err := p.runProbe(store); err != nil {
			return err
		}
	}
}

func (p *diskProbe) runProbe(store probedStore) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reported := make(chan struct{})
	timer := time.AfterFunc(hungDiskTimeout, func() {
		p.setHung(true)
		close(reported)
	})
	err := store.ProbeDevice()
	if !timer.Stop() {
		<-reported
		p.setHung(false)
	}
	return err
}

// waitForProbe returns once no probe is in progress. A report calls it, so that a hung disk withholds the report.
func (p *diskProbe) waitForProbe() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
}

// probeDisk ends the node if its disk has failed, as the next write would.
func (s *server) probeDisk(ctx context.Context) {
	s.diskProbe.setHung = s.control.SetDiskHung
	if err := s.diskProbe.runProbes(ctx, s.disk.store); err != nil {
		s.directory.options.OnFatal(err)
	}
}
