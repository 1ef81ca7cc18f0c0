package filesync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/scan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// PutOptions are the parameters of Put.
type PutOptions struct {
	Options
	IsAtomic  bool
	Condition client.Condition
	// StartedAt is when the command began. A write to one of its paths since then is a conflict, also with Force.
	StartedAt time.Time
	// Input, unless nil, is stored in place of the local path.
	Input io.Reader
	// BeginTree precedes a transfer that must clean up after an interruption, and returns the context for it.
	BeginTree func() context.Context
	// BeginFile precedes the upload of a single file or stream. beforeCommit runs at the end of its content.
	// A stream is not committed if the context has ended by its return.
	BeginFile func(content io.Reader, isStream bool) (beforeCommit func())
}

// PutResult has Summary for a transfer of a tree or a link, also after an error, and otherwise File.
type PutResult struct {
	Summary *apply.Summary
	Path    string
	File    client.WriteResult
}

type putSession struct {
	*session
	options *PutOptions
}

// Put stores the file, link or directory local at remotePath. A remotePath that is a directory gets the name of a file appended.
func Put(ctx context.Context, allocation *client.Allocation, local, remotePath string, options PutOptions) (PutResult, error) {
	s := putSession{newSession(ctx, allocation, &options.Options, true), &options}
	result := PutResult{Path: remotePath}
	if storedtree.IsDirectoryPath(remotePath) {
		if options.Input != nil {
			return result, UsageError{errors.New("standard input has no name; give the remote path as ALLOCATION/PATH")}
		}
		result.Path += filepath.Base(local)
	}
	fileType, err := s.findSourceType(ctx, local, result.Path)
	switch {
	case err != nil:
		return result, err
	case fileType.IsDir() && !options.IsRecursive:
		return result, UsageError{fmt.Errorf("%s is a directory; use -r", local)}
	case fileType.IsDir():
		s.Directory, s.Prefix = local, storedtree.MakePrefix(remotePath)
	case fileType == fs.ModeSymlink && options.Condition.IfVersion != 0:
		return result, UsageError{fmt.Errorf("--if-version does not apply to %s, which is a symbolic link on one side", local)}
	case fileType == fs.ModeSymlink:
		if s.selectEntry(local, result.Path); !options.IsRecursive {
			s.Policy.Force = !options.Condition.IfAbsent
		}
	case fileType.IsRegular() && options.IsRecursive:
		if local, err = filepath.EvalSymlinks(local); err != nil {
			return result, err
		}
		s.selectEntry(local, result.Path)
	case options.IsDryRun:
		return result, UsageError{fmt.Errorf("%s is not a file or a directory, which --dry-run needs", local)}
	default:
		result.File, err = s.putSingleFile(ctx, local, result.Path, !fileType.IsRegular())
		return result, err
	}
	if s.Policy.Force && !options.IsDryRun {
		// A forced write has no condition, so its conflict check must begin with the command, and not at its turn.
		if s.Allocation, err = allocation.WithStartTime(options.StartedAt).BeginWrite(ctx); err != nil {
			return result, err
		}
	}
	if err := storedtree.CheckNoFileHasName(ctx, s.Allocation, nil, s.Prefix); err != nil {
		return result, err
	}
	ctx, result.Summary = options.BeginTree(), &s.Group.Summary
	return result, s.useRecord(ctx, func() error { return s.putTree(ctx) })
}

// findSourceType returns fs.ModeSymlink for isLinkEntry if remotePath is a stored link, and for isDeletedLink.
// Otherwise it follows a link that the user names.
func (s putSession) findSourceType(ctx context.Context, local, remotePath string) (fs.FileMode, error) {
	if s.options.Input != nil {
		return fs.ModeNamedPipe, nil
	}
	isLink, err := s.isLinkEntry(ctx, local, remotePath)
	if isLink {
		_, isLink, err = storedtree.FindEntryTypes(ctx, s.Allocation, remotePath)
	}
	if err == nil && !isLink {
		isLink, err = s.isDeletedLink(ctx, local, remotePath)
	}
	if err != nil || isLink {
		return fs.ModeSymlink, err
	}
	info, err := os.Stat(local)
	if err != nil {
		return 0, err
	}
	return info.Mode().Type(), nil
}

func (s putSession) putTree(ctx context.Context) error {
	scanned, err := s.scanUnderLocks(ctx, func() (*scan.Result, error) { return s.FindUploads(ctx, s.Policy.Delete) })
	if err != nil {
		return err
	}
	files, err := s.planUpload(ctx, scanned)
	if err != nil {
		return err
	}
	if err := s.checkDeletions(files); err != nil {
		return err
	}
	upload := apply.Upload{Transfer: &s.Transfer, IsAtomic: s.options.IsAtomic, IfAbsent: s.options.Condition.IfAbsent}
	upload.HasUnreadableNewDirectory = slices.ContainsFunc(scanned.UnreadableDirectories, func(name string) bool {
		return path.Base(name) != "lost+found" && !s.Record.HasDirectory(name)
	})
	return upload.StoreFiles(ctx, files, s.options.IsDryRun)
}

func (s putSession) planUpload(ctx context.Context, scanned *scan.Result) ([]*plan.File, error) {
	if !s.options.Condition.IfAbsent {
		files, err := s.planFiles(ctx, scanned)
		if err == nil && s.Policy.Force && s.options.Checksum { // Policy.Checksum can be set without the flag.
			err = s.PlanUnreadableFiles(ctx, files)
		}
		if err == nil {
			s.adoptFiles(files)
			s.reportPlan(files)
		}
		return files, err
	}
	files, err := s.attachEntries(ctx, scanned, false)
	s.Policy.PlanIfAbsent(files)
	for _, file := range files {
		if file.Action == plan.Conflict {
			s.Group.ReportConflict(s.GetLocalPath(file.Name), "--if-absent is set, and it exists in the allocation")
		}
	}
	return files, err
}

// checkDeletions refuses what must not begin.
func (s putSession) checkDeletions(files []*plan.File) error {
	hasLocalContent := slices.ContainsFunc(files, func(file *plan.File) bool { return file.Local != nil && file.Name != "" })
	isStoredOnly := func(file *plan.File) bool { return file.Local == nil }
	deletesContent := func(file *plan.File) bool { return file.IsDeletion() && file.Type != fs.ModeSymlink }
	switch {
	case s.LocalName != "" && slices.ContainsFunc(files, deletesContent):
		// No flag lets a put of one file or link delete a stored file or directory.
		return fmt.Errorf("%w: %s has another file type than %s; delete it, or run put -r on the parent directory",
			client.ErrConflict, storedtree.FormatPath(s.Allocation, s.Prefix+s.StoredName), s.GetLocalPath(s.LocalName))
	case !hasLocalContent && s.Policy.Delete && !s.Policy.Force && slices.ContainsFunc(files, isStoredOnly):
		return UsageError{fmt.Errorf(
			"%s is empty, as the mount point of a missing disk would be; --delete needs --force to delete the whole tree", s.Directory)}
	default:
		return nil
	}
}
