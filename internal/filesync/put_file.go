package filesync

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// putSingleFile replaces the stored file, whichever side has changed. If a working copy pairs the two, it updates that record.
func (s putSession) putSingleFile(ctx context.Context, local, remotePath string, isStream bool) (result client.WriteResult, err error) {
	resolved, resolveErr := filepath.EvalSymlinks(local)
	s.selectEntry(cmp.Or(resolved, local), remotePath)
	s.Policy.Force = true
	store := func() (err error) {
		result, err = s.storeFile(ctx, local, isStream)
		return err
	}
	if isStream || resolveErr != nil { // /dev/fd/N can name a deleted file.
		err = store()
	} else {
		err = s.useRecord(ctx, store)
	}
	return result, err
}

func (s putSession) storeFile(ctx context.Context, local string, isStream bool) (client.WriteResult, error) {
	file, err := s.scanFile(ctx, local, isStream)
	if err != nil {
		return client.WriteResult{}, err
	}
	content := s.options.Input
	if content == nil {
		opened, err := localfs.OpenContent(local, 0)
		if err != nil {
			return client.WriteResult{}, err
		}
		defer opened.Close()
		content = opened
	}
	ctx = s.options.BeginTree()
	s.Allocation = s.Allocation.WithStartTime(s.options.StartedAt)
	upload := apply.Upload{Transfer: &s.Transfer}
	return upload.StoreContent(ctx, file, content, s.options.Condition, s.options.BeginFile(content, isStream))
}

// scanFile also reads the stored file, whose attributes the upload keeps.
func (s putSession) scanFile(ctx context.Context, local string, isStream bool) (*plan.File, error) {
	file := &plan.File{Name: s.LocalName}
	if info, err := s.Allocation.Stat(ctx, s.Prefix+s.StoredName); err == nil {
		if file.Stored = s.NewStoredFile(&info).Stored; !file.Stored.Mode.IsRegular() {
			file.Stored.Attributes = nil
		}
	} else if !storedtree.IsMissingFile(err) {
		return nil, err
	} else if err := s.checkNewFile(ctx, s.Prefix+s.StoredName); err != nil {
		return nil, err
	}
	if isStream {
		return file, nil
	}
	info, err := os.Stat(local)
	if err != nil {
		return nil, err
	}
	if file.Local = localfs.NewLocal(info); s.Record == nil {
		return file, nil
	}
	return file, s.attachEntry(ctx, file)
}

// checkNewFile keeps a file from giving its name a second file type. Outside a working copy it may lie below a file, as in S3.
func (s putSession) checkNewFile(ctx context.Context, remotePath string) error {
	paths, err := storedtree.FindStoredForms(ctx, s.Allocation, remotePath)
	switch index := slices.IndexFunc(paths, func(path string) bool { return path != remotePath }); {
	case err != nil:
		return err
	case index >= 0:
		fileType := "a symbolic link"
		if storedtree.IsDirectoryPath(paths[index]) {
			fileType = "a directory"
		}
		return fmt.Errorf("%w: %s is %s; delete it, or give the file another name",
			client.ErrConflict, storedtree.FormatPath(s.Allocation, remotePath), fileType)
	case s.Record != nil && s.Record.IsWorkingCopy():
		return storedtree.CheckNoFileHasName(ctx, s.Allocation, nil, plan.GetParentName(remotePath))
	default:
		return nil
	}
}
