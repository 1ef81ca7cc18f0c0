package injector

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/test/faults/workload"
)

const (
	probeInterval = 100 * time.Millisecond
	// minLoggedDelay is far above the time of a sync, and of a timer's lateness, on a machine with spare capacity.
	minLoggedDelay = 500 * time.Millisecond
)

// logMachineDelays logs each late timer and slow sync of this process until ctx ends.
// They show whether an overloaded machine explains a violation. No rule accepts them as an excuse.
func (i *injector) logMachineDelays(ctx context.Context) {
	file, err := os.Create(filepath.Join(i.config.Directory, "sync-probe"))
	if err != nil {
		i.logEvent("machine: %v", err)
		return
	}
	defer io.Closer(file).Close()
	for start := time.Now(); workload.Sleep(ctx, probeInterval); start = time.Now() {
		timerDelay, syncStart := time.Since(start)-probeInterval, time.Now()
		_, err := file.WriteAt([]byte{0}, 0)
		if err == nil {
			err = file.Sync()
		}
		syncDuration := time.Since(syncStart)
		if err != nil || max(timerDelay, syncDuration) >= minLoggedDelay {
			i.logEvent("machine: a timer was %v late, and a sync took %v with error %v", timerDelay, syncDuration, err)
		}
	}
}
