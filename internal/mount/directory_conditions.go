//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxDirectoryAttempts bounds the commits of one change whose directories keep getting new markers.
const maxDirectoryAttempts = 16

var errHiddenPath = fmt.Errorf("%w: a file or a link has taken the name of a directory in the path", engine.ErrConditionFailed)

// requireSameDirectory adds the conditions that the path of the directory n is as this mount last saw it. The caller holds the mutex.
func (n *node) requireSameDirectory(m *engine.Mutation) {
	switch path := n.getPath(); {
	case n.entry.isRemoved:
		requireAbsentName(m, strings.TrimSuffix(path, "/"))
	case n.entry.isStored():
		m.AddCondition(n.entry.makeCondition(path))
	case n.entry.hasContentAtMarkerPath:
		m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: path})
	default:
		m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: path})
		requireNoOtherType(m, strings.TrimSuffix(path, "/"), "/")
	}
}

// commitInDirectories is commitOperation for a change of names in directories. It returns errOutdatedNode if something else has taken
// the path of one. A new name restores a directory that was removed, without its marker.
func (f *fileSystem) commitInDirectories(
	ctx context.Context, directories []*node, weight int64, build func(*engine.Mutation), apply func(*history.Result),
) error {
	for range maxDirectoryAttempts {
		var required []*node
		var conditions []history.Condition
		err := f.commitOperation(ctx, directories[0].volume, weight, func(m *engine.Mutation) {
			required = nil
			for _, directory := range slices.Compact(slices.Clone(directories)) {
				required = append(required, directory.listIdentifyingDirectories()...)
			}
			leaseCount := len(m.Operation.Conditions)
			for _, n := range required {
				n.requireSameDirectory(m)
			}
			conditions = m.Operation.Conditions[leaseCount:]
			build(m)
		}, func(result *history.Result) {
			for _, n := range required {
				if n.entry.version < result.Version && n.entry.isRemoved {
					n.entry, n.unmarkedVersion = f.makeImplicitDirectory(n.getPath()), result.Version
				}
				n.entry.version = max(n.entry.version, result.Version)
			}
			apply(result)
		})
		if !slices.Contains(conditions, findFailedCondition(err)) {
			return err
		}
		for _, directory := range directories {
			if err := f.confirmDirectory(ctx, directory, currentVersion); err != nil {
				return err
			}
		}
	}
	return errOutdatedNode
}

// commitNewFile is commitOperation for the save that gives n its name. The kernel cannot repeat a close, and the save replaces nothing
// unseen, so it goes into whichever directory has the path by now. It returns errHiddenPath if no mount would show it there.
func (f *fileSystem) commitNewFile(ctx context.Context, n *node, build func(*engine.Mutation), apply func(*history.Result)) error {
	var parent *node
	f.runLocked(func() { parent = n.parent })
	err := f.commitInDirectories(ctx, []*node{parent}, sharedWeight, build, apply)
	if !errors.Is(err, errOutdatedNode) {
		return err
	}
	var conditions []history.Condition
	err = f.commitOperation(ctx, n.volume, sharedWeight, func(m *engine.Mutation) {
		leaseCount := len(m.Operation.Conditions)
		for directory := parent; !directory.isVolumeRoot(); directory = directory.parent {
			requireNoOtherType(m, strings.TrimSuffix(directory.getPath(), "/"), "/")
		}
		conditions = m.Operation.Conditions[leaseCount:]
		build(m)
	}, apply)
	if slices.Contains(conditions, findFailedCondition(err)) {
		return errHiddenPath
	}
	return err
}
