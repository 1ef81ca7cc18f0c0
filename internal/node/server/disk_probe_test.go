package server

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// scriptedStore answers each probe with the next value of results.
type scriptedStore struct {
	isBusy   bool
	position kv.Position
	results  chan error
}

func (s *scriptedStore) ProbeDevice() error { return <-s.results }

func (s *scriptedStore) GetSyncedPosition() kv.Position {
	if s.isBusy {
		s.position++
	}
	return s.position
}

func TestOnlyAnIdleDiskIsProbed(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			probe, store, ended := new(diskProbe), &scriptedStore{isBusy: isBusy, results: make(chan error)}, make(chan error, 1)
			go func() { ended <- probe.runProbes(t.Context(), store) }()
			time.Sleep(2 * diskProbeInterval)
			require.Equal(t, isBusy, probe.mutex.TryLock(), "a probe that hangs must block the reports")
			if !isBusy {
				store.results <- syscall.EIO
				require.ErrorIs(t, <-ended, syscall.EIO)
			}
		})
	}
}

func TestDiskCountsAsHungUntilItsProbeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		probe, store, ended := &diskProbe{setHung: isHung.Store}, &scriptedStore{results: make(chan error)}, make(chan error, 1)
		go func() { ended <- probe.runProbe(store) }()
		time.Sleep(hungDiskTimeout - time.Second)
		assert.False(t, isHung.Load())
		time.Sleep(2 * time.Second)
		assert.True(t, isHung.Load())
		store.results <- nil
		require.NoError(t, <-ended)
		require.False(t, isHung.Load())
	})
}
