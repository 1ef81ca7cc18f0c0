package server

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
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
// Where the node has been replaced, the fragments go to its successor instead.
type salvage struct {
	server *server
	path   string
	// directories has those of the store's devices, and ends with path.
	directories []string
	// isOwn allows deletions.
	isOwn bool
	// caughtUp has the groups whose history the node has obtained. There, a fragment that it does not record as missing is not needed.
	caughtUp map[cluster.GroupID]bool
	// released caches the positive results of isReleased.
	released map[replicaSlot]bool
	// silentNodes has the successors that failed to answer in the present pass, so that each costs one timeout.
	silentNodes map[cluster.NodeID]bool
	// pendingOffers has the fragments that a successor has yet to be offered with success.
	pendingOffers map[replicaSlot]*pendingOffer
	// isCaughtUp means that caughtUp has all groups in the node's map.
	isCaughtUp bool
	// allowLossProofs is called after the first pass that began with isCaughtUp.
	allowLossProofs func()
	// isRebuilt means that the node lacks nothing of the groups in its map.
	isRebuilt bool
	// allowHandovers is called once the store can supply nothing more.
	allowHandovers func()
}

// startSalvages runs in the background. A shutdown does not wait for it, and the next start resumes it.
func (s *server) startSalvages(ctx context.Context) {
	node := api.GetStoreOwner(s.credentials)
	var foreignPaths []string
	for _, store := range s.directory.setAside {
		isOwn := s.directory.isOwnStore(&store, node)
		if !isOwn && s.config.CapacityBytes > 0 {
			foreignPaths = append(foreignPaths, store.path)
		}
		if isOwn || !store.hasOwner() {
			v := &salvage{server: s, path: store.path, isOwn: isOwn, caughtUp: map[cluster.GroupID]bool{}}
			v.directories = s.directory.listSetAsideDirectories(store.path)
			v.released, v.pendingOffers = map[replicaSlot]bool{}, map[replicaSlot]*pendingOffer{}
			v.allowHandovers, v.allowLossProofs = s.node.BeginSalvage(), s.node.GetRepairer().SuspendLossProofs()
			go v.run(ctx)
		}
	}
	chargeForeignStores(ctx, s.disk.store.SetForeignBytes, foreignPaths, foreignStoreSampleInterval)
}

func (v *salvage) run(ctx context.Context) {
	defer v.allowLossProofs()
	defer v.endOffers(func(replicaSlot, *pendingOffer) bool { return true })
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
		if progress == passProgress && time.Now().Before(nextPassTime) && !v.pollSuccessors(ctx) {
			continue
		}
		passProgress = progress
		wasCaughtUp := v.isCaughtUp
		keptCount, err := v.runPass(ctx)
		if wasCaughtUp {
			v.allowLossProofs()
		}
		if err == nil && keptCount == 0 && v.isRebuilt && v.isOwn {
			if err = v.deletePaths(v.directories...); err == nil {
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

// updateProgress also frees the space of the store's index, if the rebuild needs it.
func (v *salvage) updateProgress() {
	s := v.server
	v.isRebuilt = false
	isLowOnSpace := false
	s.gate.run(func() {
		isLowOnSpace = v.isOwn && s.disk.store.GetSpaceLevel() != kv.SpaceAvailable
		groups := s.control.GetMap().Groups
		completeCount := 0
		v.isCaughtUp = true
		// A former member has no status of its group, which is not yet complete without it.
		for _, status := range s.node.GetRepairer().GetStatus() {
			if !status.IsUnverified && status.LaggingCount == 0 && status.JoiningCount == 0 {
				v.caughtUp[status.Group] = true
			}
			v.isCaughtUp = v.isCaughtUp && v.caughtUp[status.Group]
			if v.caughtUp[status.Group] && status.LaggingCount == 0 && status.MissingFragmentCount == 0 {
				completeCount++
			}
		}
		v.isRebuilt = completeCount == len(groups)
	})
	if v.isRebuilt {
		v.allowHandovers()
	}
	if isLowOnSpace {
		s.directory.deleteIndex(v.path, api.GetStoreOwner(s.credentials))
	}
}

// runPass deletes each segment as soon as it can, so that the disk needs no room for two stores. It counts those that remain.
func (v *salvage) runPass(ctx context.Context) (keptCount int, err error) {
	v.silentNodes = map[cluster.NodeID]bool{}
	for _, offer := range v.pendingOffers {
		offer.err = nil
	}
	segments, err := storage.ListSegmentFiles(v.directories...)
	for _, segment := range segments {
		for v.server.control.GetMap().Maintenance.IsRepairPaused && wait.Sleep(ctx, rebuildPollInterval) {
		}
		if ctx.Err() != nil {
			return keptCount, ctx.Err()
		}
		v.updateProgress()
		isDispensable := v.copySegment(ctx, segment)
		if isDispensable && v.isOwn {
			err = errors.Join(err, v.deletePaths(segment.Path))
		} else {
			keptCount++
		}
	}
	v.endOffers(func(_ replicaSlot, offer *pendingOffer) bool { return offer.err == nil })
	if err == nil && keptCount == 0 {
		v.allowHandovers()
	}
	return keptCount, err
}

// replicaSlot names the fragments of one slot of an allocation.
type replicaSlot struct {
	allocation cluster.AllocationID
	slot       cluster.Slot
}

// copySegment reports whether the node now has each fragment of the segment that anyone needs from it.
func (v *salvage) copySegment(ctx context.Context, segment storage.SegmentFile) (isDispensable bool) {
	s, hasSpace, hasDamage := v.server, false, false
	s.gate.run(func() { hasSpace = s.disk.store.HasSpaceFor(segment.Size) })
	// unsettled has the fragments that may be needed, and are not in the active store.
	unsettled := map[replicaSlot]map[wire.FragmentAddress][]byte{}
	start := time.Now()
	isIntact := segment.ScanFragments(func(key, fragment []byte, isFrameValid bool) {
		if !verifyFragment(key, fragment) {
			hasDamage = true
			return
		}
		allocation, address := replica.ParseFragmentKey(key)
		if erasure.IsExtraSlot(address.Slot) {
			// Only a vote uses it, and a salvaged store has none.
			return
		}
		if !isFrameValid && s.node.HasLeft(allocation.Group) {
			// The fragment's checksum does not cover the allocation, so the group may never have existed.
			return
		}
		if !v.storeFragment(allocation, address, fragment, hasSpace, isFrameValid) || !v.caughtUp[allocation.Group] {
			owner := replicaSlot{allocation, address.Slot}
			if unsettled[owner] == nil {
				unsettled[owner] = map[wire.FragmentAddress][]byte{}
			}
			unsettled[owner][address] = fragment
		}
	})
	for owner, fragments := range unsettled {
		v.offerToSuccessor(ctx, owner, fragments)
	}
	wait.Sleep(ctx, time.Since(start)*salvagePauseFactor)
	for fragments := range unsettled {
		if !v.isReleased(ctx, fragments) {
			return false
		}
	}
	// The next read of damaged bytes may yield a fragment.
	return (isIntact && !hasDamage) || v.isRebuilt
}

// storeFragment reports whether the active store has the fragment, or its history does not need it.
func (v *salvage) storeFragment(
	allocation cluster.AllocationID, address wire.FragmentAddress, fragment []byte, hasSpace, isKeyVerified bool,
) (isSettled bool) {
	s := v.server
	s.gate.run(func() {
		// The reserve is only for copies whose source is deleted next.
		hasSpace = hasSpace && (v.isOwn || s.disk.store.GetSpaceLevel() < kv.SpaceReserved)
		// Only a current history can tell the blob of a running upload from one that was released.
		mayBeStaged, isStaged := isKeyVerified && v.caughtUp[allocation.Group], false
		isSettled = host.ApplyToReplica(s.node, allocation, false, func(locked *replica.Replica) bool {
			isStaged = mayBeStaged && locked.LacksStagedFragment(address)
			switch {
			case !hasSpace && (isStaged || replica.IsBlobMissing(locked.GetReader(), allocation, address.Blob)):
				return false
			case isStaged:
				locked.StoreSalvagedAsStaged(address, fragment)
				return true
			}
			return locked.StoreSalvaged(address, fragment)
		})
		if isSettled && isStaged {
			s.node.ObserveStage(allocation, address.Blob)
		}
	})
	return isSettled
}

// isReleased reports whether the node has left the group, and checkRelease confirms that the fragments are not needed.
func (v *salvage) isReleased(ctx context.Context, fragments replicaSlot) bool {
	s := v.server
	if !s.node.HasLeft(fragments.allocation.Group) {
		return false
	}
	if v.released[fragments] {
		return true
	}
	verdict, err := s.control.LookUpGroup(ctx, fragments.allocation.Group)
	if err != nil || !verdict.PermitsErasure(s.getID()) {
		return false
	}
	checker := s.newReleaseChecker(verdict)
	defer checker.close()
	v.released[fragments] = checker.checkRelease(ctx, rebuild.Release{Allocation: fragments.allocation, Slot: fragments.slot}) == nil
	return v.released[fragments]
}

// deletePaths first syncs the copies.
func (v *salvage) deletePaths(paths ...string) error {
	isSynced := false
	v.server.gate.run(func() {
		v.server.disk.flush()
		isSynced = true
	})
	if !isSynced {
		return context.Canceled
	}
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}
