package nodeserver

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/storage"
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
	// hasHistory means that the node has caught up, so that a fragment which it does not record as missing is not needed.
	hasHistory bool
	// isRebuilt means that the node also lacks no fragment.
	isRebuilt bool
	// allowHandovers is called once the store can supply nothing more.
	allowHandovers func()
}

// startSalvages runs in the background. A shutdown does not wait for it, and the next start resumes it.
func (s *server) startSalvages(ctx context.Context) {
	node := getStoreOwner(s.credentials)
	for _, store := range s.directory.setAside {
		if isOwn := s.directory.isOwnStore(&store, node); isOwn || !store.hasOwner() {
			go (&salvage{server: s, path: store.path, isOwn: isOwn, allowHandovers: s.node.BeginSalvage()}).run(ctx)
		}
	}
}

func (v *salvage) run(ctx context.Context) {
	logger := v.server.config.Logger.With("path", v.path)
	delay, nextPassTime := rebuildPollInterval, time.Now()
	for !v.isRebuilt {
		hadHistory := v.hasHistory
		if !sleep(ctx, rebuildPollInterval) {
			return
		}
		v.updateProgress()
		if v.hasHistory == hadHistory && time.Now().Before(nextPassTime) {
			continue
		}
		if err := v.runPass(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot salvage a store that is set aside", "error", err)
		}
		delay = min(2*delay, maxSalvageDelay)
		nextPassTime = time.Now().Add(delay)
	}
	v.allowHandovers()
	if !v.isOwn {
		return
	}
	if err := v.deletePath(v.path); err != nil {
		logger.Warn("cannot delete a store that is set aside", "error", err)
	} else {
		logger.Info("deleted a store that was set aside")
	}
}

func (v *salvage) updateProgress() {
	s := v.server
	s.gate.run(func() {
		hasHistory, isComplete := true, true
		for _, group := range s.control.GetMap().Groups {
			// The group of a former member is not yet complete.
			_, hasSlot := group.FindReplicaSlot(cluster.NodeID(s.credentials.Self.ID))
			hasHistory = hasHistory && hasSlot
		}
		for _, status := range s.node.GetRepairer().GetStatus() {
			hasHistory = hasHistory && !status.IsUnverified && status.LaggingCount == 0 && status.JoiningCount == 0
			isComplete = isComplete && status.MissingFragmentCount == 0
		}
		v.hasHistory, v.isRebuilt = v.hasHistory || hasHistory, hasHistory && isComplete
	})
}

// runPass deletes each segment as soon as it can, so that the disk needs no room for two stores.
func (v *salvage) runPass(ctx context.Context) error {
	segments, err := storage.ListSegmentFiles(v.path)
	if len(segments) == 0 && (err == nil || errors.Is(err, os.ErrNotExist)) {
		v.allowHandovers()
	}
	for _, segment := range segments {
		for v.server.control.GetMap().Maintenance.IsRepairPaused && sleep(ctx, rebuildPollInterval) {
		}
		v.updateProgress()
		if v.isRebuilt || ctx.Err() != nil {
			break
		}
		start := time.Now()
		if isCopied := v.copySegment(segment); isCopied && v.isOwn && v.hasHistory {
			err = errors.Join(err, v.deletePath(segment.Path))
		}
		sleep(ctx, time.Since(start)*salvagePauseFactor)
	}
	return err
}

// copySegment reports whether the node now has each fragment of the segment that it needs.
func (v *salvage) copySegment(segment storage.SegmentFile) bool {
	s, hasSpace, hasSkipped := v.server, false, false
	s.gate.run(func() { hasSpace = s.disk.store.GetUsage().Available > segment.Size })
	if !hasSpace {
		return false
	}
	isIntact := segment.ScanFragments(func(key, fragment []byte) {
		isHandled := false
		if verifyFragment(key, fragment) {
			s.gate.run(func() { isHandled = s.offerFragment(key, fragment) })
		}
		hasSkipped = hasSkipped || !isHandled
	})
	return isIntact && !hasSkipped
}

// offerFragment reports whether the node has the fragment now, or does not need it.
func (s *server) offerFragment(key, fragment []byte) bool {
	allocation, address := protocol.ParseFragmentKey(key)
	isHandled := s.node.HasLeft(allocation.Group)
	s.node.WithReplica(allocation, func(replica *protocol.Replica) { isHandled = replica.StoreSalvaged(address, fragment) })
	return isHandled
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
