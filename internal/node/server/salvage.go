package server

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const (
	rebuildPollInterval = time.Second
	// The delay between two passes doubles up to maxSalvageDelay, because a pass reads all that is left of the store.
	maxSalvageDelay = time.Hour
	// salvagePauseFactor is the ratio of pauses to work.
	salvagePauseFactor = 3
)

// salvage copies the fragments that the node lacks from a store that is set aside, which may have their last copies.
// It deletes a part of that store only once the active one has synced all that the part could supply.
type salvage struct {
	server *server
	path   string
	// isOwn allows deletions.
	isOwn bool
	// caughtUp has the groups whose history the node has obtained. There, a fragment that it does not record as missing is not needed.
	caughtUp map[cluster.GroupID]bool
	// isRebuilt means that the node lacks nothing of the groups in its map.
	isRebuilt bool
	// allowHandovers is called once the store can supply nothing more.
	allowHandovers func()
}

// startSalvages runs in the background. A shutdown does not wait for it, and the next start resumes it.
func (s *server) startSalvages(ctx context.Context) {
	node := api.GetStoreOwner(s.credentials)
	for _, store := range s.directory.setAside {
		if isOwn := s.directory.isOwnStore(&store, node); isOwn || !store.hasOwner() {
			v := &salvage{server: s, path: store.path, isOwn: isOwn, caughtUp: map[cluster.GroupID]bool{}}
			v.allowHandovers = s.node.BeginSalvage()
			go v.run(ctx)
		}
	}
}

func (v *salvage) run(ctx context.Context) {
	logger := v.server.config.Logger.With("path", v.path)
	delay, nextPassTime := rebuildPollInterval, time.Now()
	// passProgress is the progress at the start of the last pass. Further progress ends the delay.
	var passProgress salvageProgress
	for wait.Sleep(ctx, rebuildPollInterval) {
		v.updateProgress()
		if v.isRebuilt && !v.isOwn {
			return
		}
		progress := salvageProgress{len(v.caughtUp), v.isRebuilt || passProgress.wasRebuilt}
		if progress == passProgress && time.Now().Before(nextPassTime) {
			continue
		}
		passProgress = progress
		keptCount, err := v.runPass(ctx)
		if err == nil && keptCount == 0 && v.isRebuilt && v.isOwn {
			if err = v.deletePath(v.path); err == nil {
				logger.Info("deleted a store that was set aside")
				return
			}
		}
		if err == nil {
			logger.Info("keeping a store that is set aside", "is_rebuilt", v.isRebuilt, "segment_count", keptCount)
		} else if ctx.Err() == nil {
			logger.Warn("cannot salvage a store that is set aside", "error", err)
		}
		delay = min(2*delay, maxSalvageDelay)
		nextPassTime = time.Now().Add(delay)
	}
}

type salvageProgress struct {
	caughtUpCount int
	wasRebuilt    bool
}

func (v *salvage) updateProgress() {
	s := v.server
	v.isRebuilt = false
	s.gate.run(func() {
		groups := s.control.GetMap().Groups
		completeCount := 0
		// A former member has no status of its group, which is not yet complete without it.
		for _, status := range s.node.GetRepairer().GetStatus() {
			if !status.IsUnverified && status.LaggingCount == 0 && status.JoiningCount == 0 {
				v.caughtUp[status.Group] = true
			}
			if v.caughtUp[status.Group] && status.LaggingCount == 0 && status.MissingFragmentCount == 0 {
				completeCount++
			}
		}
		v.isRebuilt = completeCount == len(groups)
	})
	if v.isRebuilt {
		v.allowHandovers()
	}
}

// runPass deletes each segment as soon as it can, so that the disk needs no room for two stores. It counts those that remain.
func (v *salvage) runPass(ctx context.Context) (keptCount int, err error) {
	segments, err := storage.ListSegmentFiles(v.path)
	for _, segment := range segments {
		for v.server.control.GetMap().Maintenance.IsRepairPaused && wait.Sleep(ctx, rebuildPollInterval) {
		}
		if ctx.Err() != nil {
			return keptCount, ctx.Err()
		}
		v.updateProgress()
		isDispensable := v.copySegment(ctx, segment)
		if isDispensable && v.isOwn {
			err = errors.Join(err, v.deletePath(segment.Path))
		} else {
			keptCount++
		}
	}
	if err == nil && keptCount == 0 {
		v.allowHandovers()
	}
	return keptCount, err
}

// copySegment reports whether the node now has each fragment of the segment that anyone needs from it.
func (v *salvage) copySegment(ctx context.Context, segment storage.SegmentFile) (isDispensable bool) {
	s, hasSpace, hasDamage := v.server, false, false
	s.gate.run(func() { hasSpace = s.disk.store.GetUsage().Available > segment.Size })
	// unsettled has the groups of the fragments that may be needed, and are not in the active store.
	unsettled := map[cluster.GroupID]bool{}
	start := time.Now()
	isIntact := segment.ScanFragments(func(key, fragment []byte) {
		if !verifyFragment(key, fragment) {
			hasDamage = true
			return
		}
		allocation, address := replica.ParseFragmentKey(key)
		isSettled := false
		s.gate.run(func() {
			if hasSpace || !replica.IsBlobMissing(s.disk.store, allocation, address.Blob) {
				isSettled = repair.ApplyToReplica(s.node, allocation, false, func(replica *replica.Replica) bool {
					return replica.StoreSalvaged(address, fragment)
				})
			}
		})
		if !isSettled || !v.caughtUp[allocation.Group] {
			unsettled[allocation.Group] = true
		}
	})
	wait.Sleep(ctx, time.Since(start)*salvagePauseFactor)
	for group := range unsettled {
		if !v.isReleased(ctx, group) {
			return false
		}
	}
	// The next read of damaged bytes may yield a fragment.
	return (isIntact && !hasDamage) || v.isRebuilt
}

// isReleased reports whether the controllers confirm that the group needs nothing from the node. Its absence from the map is no proof.
func (v *salvage) isReleased(ctx context.Context, group cluster.GroupID) bool {
	s := v.server
	if !s.node.HasLeft(group) {
		return false
	}
	verdict, err := s.control.LookUpGroup(ctx, group)
	return err == nil && verdict.PermitsErasure(s.getID())
}

// deletePath first syncs the copies.
func (v *salvage) deletePath(path string) error {
	isSynced := false
	v.server.gate.run(func() {
		v.server.disk.flush()
		isSynced = true
	})
	if !isSynced {
		return context.Canceled
	}
	return os.RemoveAll(path)
}
