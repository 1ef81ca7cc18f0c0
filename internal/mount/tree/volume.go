//go:build linux

package tree

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// These are the weights of Volume.PathLock.
const (
	SharedWeight    = 1
	ExclusiveWeight = math.MaxInt32
)

// Volume is the names of one mounted allocation. Its ID is fixed, because its versions mean nothing in another.
type Volume struct {
	content.Store
	tree *Tree
	// Prefix is the stored path of the root.
	Prefix string
	// InodeMask separates the inode numbers of the allocations of one mount.
	InodeMask uint64
	// PathLock is shared from the computation of a path to the end of its use. The rename of a directory holds it exclusively.
	PathLock *semaphore.Weighted

	// The mutex guards the fields below.

	// directoryRenames are the last ones of this mount, in their order.
	directoryRenames     []DirectoryRename
	directoryRenameCount uint64
	// LockedAt is the time of the last grant of a lock, whose holder needs later attributes. cachedNames is in the order of time.
	LockedAt    time.Time
	cachedNames []cachedName
	// shownIDs is keyed by the ID of the stored file.
	shownIDs map[uint64]shownID
	// inodeOwnerIDs maps the ID of each directory to the node that last showed it.
	inodeOwnerIDs  map[uint64]uint64
	directoryTimes directoryTimes
}

// NewVolume shows the paths of store that begin with prefix.
func (t *Tree) NewVolume(store content.Store, prefix string, inodeMask uint64) *Volume {
	return &Volume{
		Store: store, tree: t, Prefix: prefix, InodeMask: inodeMask, PathLock: semaphore.NewWeighted(ExclusiveWeight),
		shownIDs: map[uint64]shownID{}, inodeOwnerIDs: map[uint64]uint64{},
		directoryTimes: directoryTimes{changes: map[uint64]nameChange{}, listings: map[uint64]ListingDigest{}, startedAt: t.startedAt},
	}
}

type shownID struct {
	fileID uint64
	node   *Node
}

// MakeInodeMask returns the same mask on every mount.
func MakeInodeMask(allocationName string) uint64 {
	return xxh3.HashString(allocationName) % history.ProposedFileIDBit
}

// scanLog reports whether a batch from firstVersion to lastVersion has applied a change that isMatch selects.
// isMatch gets only kinds and paths, and may get only the changes that write prefix.
func (v *Volume) scanLog(
	ctx context.Context, prefix string, firstVersion, lastVersion uint64, isMatch func(history.Change) bool,
) (isFound bool, _ error) {
	query := history.Query{Kind: history.QueryLog, Path: prefix, WithoutAttributes: true, AtVersion: true, Version: firstVersion}
	for query.Version <= lastVersion {
		query.Limit = uint32(lastVersion - query.Version + 1)
		result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
		if err != nil {
			return false, err
		}
		log := result.Answer.Log
		if len(log) == 0 || log[0].Batch.Version != query.Version {
			return false, engine.ErrVersionPruned
		}
		for i := range log {
			for index, operation := range log[i].Batch.Operations {
				if log[i].Results[index].Status == history.StatusOK && slices.ContainsFunc(operation.Changes, isMatch) {
					return true, nil
				}
			}
		}
		query.Version += uint64(len(log))
	}
	return false, nil
}
