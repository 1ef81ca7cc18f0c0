package nodeserver

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/repair"
)

const rebuildPollInterval = time.Second

// deleteDamagedStores waits until the node no longer needs the stores that it has set aside as damaged, and deletes them.
func (s *server) deleteDamagedStores(ctx context.Context) {
	entries, err := os.ReadDir(s.config.DataDirectory)
	if err != nil {
		s.config.Logger.Warn("cannot search the data directory for damaged stores", "error", err)
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), storeDirectoryName+damagedStoreSuffix) || !s.waitUntilRebuilt(ctx) {
			continue
		}
		path := filepath.Join(s.config.DataDirectory, entry.Name())
		if err := os.RemoveAll(path); err != nil {
			s.config.Logger.Warn("cannot delete a damaged store", "path", path, "error", err)
		} else {
			s.config.Logger.Info("deleted a damaged store", "path", path)
		}
	}
}

// waitUntilRebuilt returns false if ctx ends first.
func (s *server) waitUntilRebuilt(ctx context.Context) (isRebuilt bool) {
	for !isRebuilt {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(rebuildPollInterval):
			s.gate.run(func() { isRebuilt = s.isRebuilt() })
		}
	}
	return true
}

// isRebuilt reports whether the node again has all that it should store. Fragments may still be missing if the
// rebuild needs the damaged store's space, and knows of no file that it cannot rebuild.
func (s *server) isRebuilt() bool {
	for _, group := range s.control.GetMap().Groups {
		// The group of a former member is not yet complete.
		if _, hasSlot := group.FindReplicaSlot(cluster.NodeID(s.credentials.Self.ID)); !hasSlot {
			return false
		}
	}
	repairer := s.node.GetRepairer()
	needsSpace := s.disk.store.GetSpaceLevel() != kv.SpaceAvailable && len(repairer.GetUnrebuildableFiles()) == 0
	return !slices.ContainsFunc(repairer.GetStatus(), func(status repair.GroupStatus) bool {
		return status.IsUnverified || status.LaggingCount > 0 || status.MissingFragmentCount > 0 && !needsSpace
	})
}
