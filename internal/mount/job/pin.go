//go:build linux

package job

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// pinCheckInterval is the time between two reads of the retention.
	pinCheckInterval = 5 * time.Minute
	// pinMargin is how long before its end the retention, or a snapshot, is replaced by a new snapshot.
	pinMargin = 30 * time.Minute
	// pinLifetime ends the snapshot of a killed job.
	pinLifetime       = 2 * pinMargin
	pinSnapshotPrefix = "run-"
)

// pin keeps a job's version readable. The retention does that for most jobs, which so cost no commit and no snapshot.
type pin struct {
	store     content.Store
	logger    *slog.Logger
	startedAt time.Time
	// snapshotName is empty while there is no snapshot.
	snapshotName string
	snapshotAt   time.Time
}

// needsSnapshot takes the worst case, in which the version was replaced at the job's start.
func (p *pin) needsSnapshot(retention time.Duration) bool {
	if p.snapshotName != "" {
		return pinLifetime-time.Since(p.snapshotAt) < pinMargin
	}
	return retention-time.Since(p.startedAt) < pinMargin
}

// selectLatestVersion leaves no time for a prune between the choice of a version and its snapshot.
func (p *pin) selectLatestVersion(ctx context.Context, state *history.State) uint64 {
	if p.needsSnapshot(state.Settings.GetRetention()) {
		if version, isCreated := p.replaceSnapshot(ctx, p.store.Handle); isCreated {
			return version
		}
	}
	return state.Head.Version
}

// keepVersion lasts until release is called. state is a recent one.
func (p *pin) keepVersion(ctx context.Context, version uint64, state *history.State) (release func()) {
	check := func(state *history.State) {
		if p.needsSnapshot(state.Settings.GetRetention()) {
			p.replaceSnapshot(ctx, p.store.Handle.AtVersion(version))
		}
	}
	check(state)
	checkCtx, cancel := context.WithCancel(ctx)
	var checks sync.WaitGroup
	checks.Go(func() {
		for wait.Sleep(checkCtx, pinCheckInterval) {
			if state, err := p.store.ReadState(checkCtx); err == nil {
				check(state)
			}
		}
	})
	return func() {
		cancel()
		checks.Wait()
		p.deleteSnapshot()
	}
}

// replaceSnapshot names the version of handle. A failure is no error of the job, whose reads report a pruned version.
func (p *pin) replaceSnapshot(ctx context.Context, handle *engine.Handle) (version uint64, isCreated bool) {
	name, startedAt := pinSnapshotPrefix+rand.Text(), time.Now()
	snapshot, err := (*client.Allocation)(handle).CreateSnapshot(ctx, name, client.SnapshotOptions{Lifetime: pinLifetime})
	if err != nil {
		p.logger.Warn("no snapshot keeps the job's version beyond the retention", "error", err)
		return 0, false
	}
	p.deleteSnapshot()
	p.snapshotName, p.snapshotAt = name, startedAt
	return snapshot.Version, true
}

func (p *pin) deleteSnapshot() {
	if p.snapshotName == "" {
		return
	}
	_, err := (*client.Allocation)(p.store.Handle).DeleteSnapshot(p.store.Lifetime, p.snapshotName)
	if err != nil && !errors.Is(err, engine.ErrNotFound) {
		p.logger.Warn("the job's snapshot stays until it expires", "error", err)
	}
}
