//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxDirectoryAttempts bounds the commits of one change whose directories keep getting new markers.
const maxDirectoryAttempts = 16

var errHiddenPath = fmt.Errorf("%w: a file or a link has taken the name of a directory in the path", engine.ErrConditionFailed)

// commitInDirectories is commitOperation for a change of names in directories. It returns ErrOutdatedNode if something else has taken
// the path of one. A new name restores a directory that was removed, without its marker.
func (f *fileSystem) commitInDirectories(
	ctx context.Context, directories []*node, weight int64, build func(*engine.Mutation), apply func(*history.Result),
) error {
	for range maxDirectoryAttempts {
		var required []*tree.Node
		var conditions []history.Condition
		err := f.commitOperation(ctx, directories[0].volume, weight, func(m *engine.Mutation) {
			required = nil
			for _, directory := range slices.Compact(slices.Clone(directories)) {
				required = append(required, directory.ListIdentifyingDirectories()...)
			}
			leaseCount := len(m.Operation.Conditions)
			for _, n := range required {
				n.RequireSameDirectory(m)
			}
			conditions = m.Operation.Conditions[leaseCount:]
			build(m)
		}, func(result *history.Result) {
			for _, n := range required {
				n.ConfirmAt(result.Version)
			}
			apply(result)
		})
		if !slices.Contains(conditions, tree.FindFailedCondition(err)) {
			return err
		}
		for _, directory := range directories {
			if err := directory.ConfirmDirectory(ctx, tree.CurrentVersion); err != nil {
				return err
			}
		}
	}
	return tree.ErrOutdatedNode
}

// commitNewFile is commitOperation for the save that gives n its name. The kernel cannot repeat a close, and the save replaces nothing
// unseen, so it goes into whichever directory has the path by now. It returns errHiddenPath if no mount would show it there.
func (f *fileSystem) commitNewFile(ctx context.Context, n *node, build func(*engine.Mutation), apply func(*history.Result)) error {
	var parent *node
	f.runLocked(func() { parent = n.getParent() })
	err := f.commitInDirectories(ctx, []*node{parent}, tree.SharedWeight, build, apply)
	if !errors.Is(err, tree.ErrOutdatedNode) {
		return err
	}
	var conditions []history.Condition
	err = f.commitOperation(ctx, n.volume, tree.SharedWeight, func(m *engine.Mutation) {
		leaseCount := len(m.Operation.Conditions)
		for directory := parent; !directory.IsVolumeRoot(); directory = directory.getParent() {
			tree.RequireNoOtherType(m, strings.TrimSuffix(directory.GetPath(), "/"), "/")
		}
		conditions = m.Operation.Conditions[leaseCount:]
		build(m)
	}, apply)
	if slices.Contains(conditions, tree.FindFailedCondition(err)) {
		return errHiddenPath
	}
	return err
}
