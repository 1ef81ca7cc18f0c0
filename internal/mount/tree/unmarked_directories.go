//go:build linux

package tree

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Nothing at its path tells a directory without a marker from the next such one. Its files do, because a rename moves all of them:
// it is the same directory if one has stayed, or if the history shows that each has ended in another way.

const (
	// witnessCount is the number of files among which one that has stayed is sought.
	witnessCount = 32
	// The search follows up to maxWitnessChanges files to their ends, and then reads up to maxScannedBatches of the log.
	maxWitnessChanges, maxScannedBatches = 8, 10_000
)

var errLongHistory = errors.New("the history is too long to search")

// ConfirmUnmarkedDirectories is ConfirmDirectory for those directories that identify n, and were found without a marker.
// It precedes each use of a stored name in n.
func (n *Node) ConfirmUnmarkedDirectories(ctx context.Context, minVersion uint64) error {
	return n.CheckUnmarkedDirectories(ctx, minVersion, false)
}

// CheckUnmarkedDirectories with isCreation accepts a directory in which this mount knows a file. A save that was open during
// the rename restores the directory, and the later creations of its program must continue there.
func (n *Node) CheckUnmarkedDirectories(ctx context.Context, minVersion uint64, isCreation bool) error {
	var checks errgroup.Group
	n.tree.runLocked(func() {
		for _, ancestor := range n.ListIdentifyingDirectories() {
			if ancestor.identity == identityLost {
				checks.Go(func() error { return ErrOutdatedNode })
			} else if ancestor.unmarkedVersion != 0 && ancestor.unmarkedVersion < minVersion {
				checks.Go(func() error { return ancestor.confirmUnmarkedDirectory(ctx, isCreation) })
			}
		}
	})
	return checks.Wait()
}

func (n *Node) confirmUnmarkedDirectory(ctx context.Context, isCreation bool) error {
	search := renameSearch{volume: n.volume}
	if err := n.volume.PathLock.Acquire(ctx, SharedWeight); err != nil {
		return err
	}
	defer n.volume.PathLock.Release(SharedWeight)
	n.tree.runLocked(func() {
		search.path, search.knownVersion = n.GetPath(), n.unmarkedVersion
		// This mount's own rename of an ancestor has rewritten all files.
		for _, renamed := range n.volume.directoryRenames {
			if strings.HasPrefix(search.path, renamed.Target) {
				search.knownVersion = max(search.knownVersion, renamed.Version)
			}
		}
	})
	current, err := search.listFiles(ctx, CurrentVersion)
	// An absent directory is no error, and a later file needs the search from the same version.
	if err != nil || len(current.Entries) == 0 {
		return err
	}
	isKnown := func(listed history.Entry) bool {
		return n.hasDescendant(listed.Path[len(search.path):], listed.File.ID)
	}
	var isAccepted bool
	if n.tree.runLocked(func() { isAccepted = isCreation && slices.ContainsFunc(current.Entries, isKnown) }); isAccepted {
		return nil
	}
	isRenamed, err := search.findRename(ctx, current)
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	// Without the history, only a file that this mount knows can show that the directory has stayed.
	if errors.Is(err, engine.ErrVersionPruned) || errors.Is(err, engine.ErrPermission) || errors.Is(err, errLongHistory) {
		if err = nil; !slices.ContainsFunc(current.Entries, isKnown) {
			n.identity = max(n.identity, identityUncertain)
		}
	}
	switch {
	case err != nil || n.unmarkedVersion == 0:
		return err
	case isRenamed:
		return n.markRenamedAway()
	case n.Entry.IsStored() && n.Entry.FileVersion <= current.Version:
		n.unmarkedVersion = 0
	default:
		n.unmarkedVersion = max(n.unmarkedVersion, current.Version)
	}
	return nil
}

// markRenamedAway returns ErrOutdatedNode, after which a call by path gets another node. The caller holds the mutex.
func (n *Node) markRenamedAway() error {
	n.identity, n.Entry.hasSuccessor = identityLost, true
	n.DetachFromParent()
	return ErrOutdatedNode
}

// RefuseUncertainRemoval precedes the removal of a name that this mount has not created.
// A directory that may be another one serves only the other calls.
func (n *Node) RefuseUncertainRemoval() (err error) {
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	for _, ancestor := range n.ListIdentifyingDirectories() {
		if ancestor.identity != identityConfirmed {
			err = ancestor.markRenamedAway()
		}
	}
	return err
}

// hasDescendant reports whether the node at path below n has fileID. The caller holds the mutex.
func (n *Node) hasDescendant(path string, fileID uint64) bool {
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		if n = n.Children[name]; n == nil {
			return false
		}
	}
	return n.Entry.FileID == fileID
}

// FindLastFileVersion returns a version from which on a listing has had the same entries. A prefix has none of its own.
func FindLastFileVersion(answer *history.Answer) (version uint64) {
	for i := range answer.Entries {
		if answer.Entries[i].IsPrefix {
			return answer.Version
		}
		version = max(version, answer.Entries[i].File.Version)
	}
	return version
}

// renameSearch looks for a rename, above knownVersion, of the directory that then had path.
type renameSearch struct {
	volume       *Volume
	path         string
	knownVersion uint64
}

// readAt takes CurrentVersion or a number.
func (s *renameSearch) readAt(ctx context.Context, query history.Query, version uint64) (*history.Answer, error) {
	if version != CurrentVersion {
		query.AtVersion, query.Version = true, version
	}
	result, err := s.volume.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
	return result.Answer, err
}

func (s *renameSearch) listFiles(ctx context.Context, version uint64) (*history.Answer, error) {
	return s.readAt(ctx, history.Query{Kind: history.QueryList, Path: s.path, Limit: witnessCount, WithoutAttributes: true}, version)
}

// findRename takes the result of listFiles for the current version.
func (s *renameSearch) findRename(ctx context.Context, current *history.Answer) (isRenamed bool, _ error) {
	for range maxWitnessChanges {
		isUnchanged := func(listed history.Entry) bool { return listed.File.Version <= s.knownVersion }
		if s.knownVersion >= current.Version || slices.ContainsFunc(current.Entries, isUnchanged) {
			return false, nil
		}
		// A directory that has lost its last file is restored by the next one.
		known, err := s.listFiles(ctx, s.knownVersion)
		if err != nil || len(known.Entries) == 0 {
			return false, err
		}
		// In a numbered sequence, the last file tends to stay longest.
		endVersion, err := s.findEnd(ctx, &known.Entries[len(known.Entries)-1], current.Version)
		if err != nil || endVersion == 0 {
			return false, err
		}
		if isRenamed, err := s.scanLog(ctx, endVersion, endVersion); isRenamed || err != nil {
			return isRenamed, err
		}
		s.knownVersion = endVersion
	}
	if current.Version-s.knownVersion > maxScannedBatches {
		return false, errLongHistory
	}
	return s.scanLog(ctx, s.knownVersion+1, current.Version)
}

// findEnd returns a version at which witness has left its path, or 0 if it is there at lastVersion.
func (s *renameSearch) findEnd(ctx context.Context, witness *history.Entry, lastVersion uint64) (endVersion uint64, _ error) {
	query := history.Query{Kind: history.QueryFile, Path: witness.Path, HasRange: true}
	for presentVersion, version := s.knownVersion, lastVersion; version > presentVersion; version = (presentVersion + endVersion) / 2 {
		answer, err := s.readAt(ctx, query, version)
		if err != nil {
			return 0, err
		}
		if answer.File != nil && answer.File.ID == witness.File.ID {
			presentVersion = version
		} else {
			endVersion = version
		}
	}
	return endVersion, nil
}

// scanLog reports whether a batch from firstVersion to lastVersion has renamed the directory or an ancestor.
func (s *renameSearch) scanLog(ctx context.Context, firstVersion, lastVersion uint64) (isRenamed bool, _ error) {
	isRename := func(change history.Change) bool {
		return change.Kind == history.ChangeRenamePrefix && strings.HasPrefix(s.path, change.Source)
	}
	return s.volume.scanLog(ctx, s.path, firstVersion, lastVersion, isRename)
}
