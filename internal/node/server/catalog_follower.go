package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// catalogSettlePeriod exceeds the interval of heartbeats, so a digest that lasts for it has stopped changing.
	catalogSettlePeriod = 4 * time.Second
	// maxCatalogDelay bounds the wait for that.
	maxCatalogDelay      = time.Minute
	catalogRetryInterval = time.Second
)

// catalogMismatch is a group whose digest differs from the controllers'. While allocations are being created that is
// normal, because their names reach the node by another way. Listing the group each time would slow the creations.
type catalogMismatch struct {
	// digest is the controllers' last one, first seen at changedAt.
	digest           uint64
	changedAt, since time.Time
}

// isDue reports whether the controllers' digest has settled, or has differed for too long.
func (m catalogMismatch) isDue(now time.Time) bool {
	return now.Sub(m.changedAt) >= catalogSettlePeriod || now.Sub(m.since) >= maxCatalogDelay
}

// synchronizeCatalog synchronizes each group that is new to this process, or whose mismatch is due. It returns the mismatches that wait.
func (s *server) synchronizeCatalog(
	ctx context.Context, digests map[cluster.GroupID]uint64, earlier map[cluster.GroupID]catalogMismatch,
) (map[cluster.GroupID]catalogMismatch, error) {
	waiting, now := map[cluster.GroupID]catalogMismatch{}, time.Now()
	for group, digest := range digests {
		own, isCompared := s.catalog.getDigest(group)
		if isCompared && own == digest {
			continue
		}
		mismatch, isKnown := earlier[group]
		if !isKnown {
			mismatch.since = now
		}
		if !isKnown || mismatch.digest != digest {
			mismatch.digest, mismatch.changedAt = digest, now
		}
		if isCompared && !mismatch.isDue(now) {
			waiting[group] = mismatch
		} else if err := s.catalog.synchronizeGroup(ctx, s.control, group); err != nil {
			return earlier, fmt.Errorf("group %d: %w", group, err)
		}
	}
	return waiting, nil
}

// followCatalog calls synchronizeCatalog after each heartbeat, until ctx ends.
func (s *server) followCatalog(ctx context.Context) {
	logCompletion := sync.OnceFunc(func() { s.config.Logger.Info("the node has a copy of the catalog of its groups") })
	var waiting map[cluster.GroupID]catalogMismatch
	for {
		digests, changed := s.control.WatchCatalogDigests()
		var err error
		waiting, err = s.synchronizeCatalog(ctx, digests, waiting)
		if err != nil {
			s.config.Logger.Debug("cannot copy the catalog", "error", err)
		} else {
			logCompletion()
		}
		var retry <-chan time.Time
		if err != nil || len(waiting) > 0 {
			retry = time.After(catalogRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}

// syncCatalogEntry answers ReportRequest.CatalogEntry.
func (s *server) syncCatalogEntry(entry api.CatalogEntry) (isSynced bool) {
	s.gate.run(func() {
		if !s.node.HasLeft(entry.ID.Group) {
			s.catalog.addEntry(entry)
			isSynced = s.disk.tryFlush() == nil
		}
	})
	return isSynced
}
