package filesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// getEntryLocation returns the Location that pairs the file or link local with remotePath.
func (s *session) getEntryLocation(local, remotePath string) record.Location {
	entry := *s
	entry.selectEntry(local, remotePath)
	return entry.getLocation()
}

// isLinkEntry reports whether a command on local and remotePath transfers or replaces a symbolic link itself, instead of following it.
// It does if the name is a link on both sides, or on one side of a working copy.
func (s *session) isLinkEntry(ctx context.Context, local, remotePath string) (bool, error) {
	if filepath.Base(local) != path.Base(remotePath) || storedtree.IsDirectoryPath(remotePath) {
		return false, nil
	}
	isLocalLink := localfs.IsSymbolicLink(local)
	isWorkingCopy, err := s.getEntryLocation(local, remotePath).IsWorkingCopy()
	if !isLocalLink && !isWorkingCopy && !errors.Is(err, client.ErrUnavailable) {
		return false, nil // The transfer reports the cause of any other error.
	}
	if err != nil {
		return false, err
	}
	isStoredFile, isStoredLink, err := storedtree.FindEntryTypes(ctx, s.Allocation, remotePath)
	target, statErr := os.Stat(local)
	switch {
	case err != nil, !isLocalLink && !isStoredLink:
		return false, err
	case isLocalLink && isStoredLink && !isStoredFile:
		return true, nil
	case statErr == nil && target.IsDir() && (!isLocalLink || !isStoredFile):
		return false, nil
	default:
		return isWorkingCopy, nil
	}
}

// isRecordedLink reports whether local is a symbolic link with a Base in a working copy of a directory above remotePath.
func (s *session) isRecordedLink(local, remotePath string) (bool, error) {
	if !localfs.IsSymbolicLink(local) {
		return false, nil
	}
	location := s.getEntryLocation(local, remotePath)
	location.GetIdentity = s.getIdentity
	return location.HasLinkBase()
}

// isDeletedLink reports whether a working copy has recorded the symbolic link local as remotePath, where nothing is stored now.
func (s *session) isDeletedLink(ctx context.Context, local, remotePath string) (bool, error) {
	isRecorded, err := s.isRecordedLink(local, remotePath)
	if isRecorded {
		isRecorded, err = s.getEntryLocation(local, remotePath).IsWorkingCopy()
	}
	if !isRecorded {
		return false, err
	}
	paths, err := storedtree.FindStoredForms(ctx, s.Allocation, remotePath)
	return len(paths) == 0, err
}

// followNamedLink resolves local, as cp does. It returns a working copy's link to a file itself, whose target may have an unsaved edit.
func (s *session) followNamedLink(local, remotePath string) (string, error) {
	if info, err := os.Stat(local); err == nil && !info.IsDir() {
		if isRecorded, err := s.isRecordedLink(local, remotePath); isRecorded || err != nil {
			return local, err
		}
	}
	resolved, err := filepath.EvalSymlinks(local)
	if err != nil && localfs.IsSymbolicLink(local) {
		return "", fmt.Errorf("%s is a dangling symbolic link: %w", local, err)
	}
	return cmp.Or(resolved, local), nil
}
