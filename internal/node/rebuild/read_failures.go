package rebuild

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

const readErrorLogInterval = 10 * time.Second

// ReadFailures describes the failed reads of fragments since the node started.
type ReadFailures struct {
	// DamagedCount fragments were recorded as damaged or unreadable, the last one DamageAge ago.
	DamagedCount int
	DamageAge    time.Duration
	// Err is the last error that concerned the process and not one fragment, ErrAge ago.
	Err    error
	ErrAge time.Duration
}

// readFailures holds elapsed times.
type readFailures struct {
	mutex                            sync.Mutex
	damagedCount                     int
	err                              error
	damageTime, errTime, nextLogTime time.Duration
}

// GetReadFailures reads only memory.
func (r *Rebuilder) GetReadFailures() ReadFailures {
	f, now := &r.readFailures, r.Environment.Clock.GetElapsed()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return ReadFailures{DamagedCount: f.damagedCount, DamageAge: now - f.damageTime, Err: f.err, ErrAge: now - f.errTime}
}

// ObserveReadFailure takes the error of a fragment that is newly recorded for replacement, or one that concerns the whole process.
// Of the latter it logs one in each readErrorLogInterval, because the cause usually affects every read.
func (r *Rebuilder) ObserveReadFailure(allocation cluster.AllocationID, err error) {
	f, now := &r.readFailures, r.Environment.Clock.GetElapsed()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if kv.NeedsReplacement(err) {
		f.damagedCount, f.damageTime = f.damagedCount+1, now
		r.Logger.Warn("a fragment is damaged or unreadable, and is kept until it is rebuilt", "allocation", allocation, "error", err)
		return
	}
	f.err, f.errTime = err, now
	if now >= f.nextLogTime {
		f.nextLogTime = now + readErrorLogInterval
		r.Logger.Error("cannot read fragments, which are kept; check the disks, the file permissions and the descriptor limit", "error", err)
	}
}
