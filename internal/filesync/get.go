package filesync

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/scan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// GetOptions are the parameters of Get.
type GetOptions struct {
	Options
	// SelectVersion, unless nil, returns an earlier version to read. One file or link of it counts as a local edit.
	SelectVersion func(context.Context, *client.Allocation) (uint64, error)
	// StartedAt is when the command began.
	StartedAt time.Time
	// WriteStream, unless nil, receives a single file, because the local path is a device or a pipe.
	WriteStream func(*client.File) error
}

// GetResult has Summary for a transfer of a tree or a link, also after an error, and otherwise File.
type GetResult struct {
	Summary *apply.Summary
	File    client.FileInfo
}

type getSession struct {
	*session
	options *GetOptions
	result  GetResult
}

// Get fetches the file, link or directory remotePath to local. A local directory gets the name of a file appended.
func Get(ctx context.Context, allocation *client.Allocation, remotePath, local string, options GetOptions) (GetResult, error) {
	s := &getSession{session: newSession(ctx, allocation, &options.Options, false), options: &options}
	if options.SelectVersion != nil {
		version, err := options.SelectVersion(ctx, allocation)
		if err != nil {
			return s.result, err
		}
		s.Allocation, s.Group.Summary.Version = allocation.AtVersion(version), version
	}
	get := s.getEntry
	if options.IsRecursive {
		get = s.getRecursively
	}
	err := get(ctx, remotePath, local)
	return s.result, err
}

// getEntry replaces one local file or link, whichever side has changed.
func (s *getSession) getEntry(ctx context.Context, remotePath, local string) error {
	// Following a working copy's link would overwrite another of its files.
	name := strings.TrimSuffix(remotePath, posixattr.LinkSuffix)
	for _, target := range slices.Compact([]string{local, resolveLocalTarget(local, name)}) {
		if isLink, err := s.isLinkEntry(ctx, target, name); err != nil {
			return err
		} else if isLink {
			s.Policy.Force = true
			s.selectEntry(target, name)
			return s.getTree(ctx)
		}
	}
	return s.getSingleFile(ctx, remotePath, local)
}

func (s *getSession) getRecursively(ctx context.Context, remotePath, local string) error {
	isDirectory, err := storedtree.HasDirectoryOrRoot(ctx, s.Allocation, remotePath)
	if err != nil {
		return err
	}
	if !isDirectory && strings.HasSuffix(remotePath, posixattr.LinkSuffix) {
		if info, err := s.Allocation.Stat(ctx, remotePath); err == nil {
			remotePath = storedtree.GetLocalName(remotePath, storedtree.DecodeMetadata(&info))
		}
	}
	var replacesLink bool
	isLocalLink := localfs.IsSymbolicLink(local)
	if !isDirectory && isLocalLink {
		if replacesLink, err = s.isLinkEntry(ctx, local, remotePath); err != nil {
			return err
		}
	}
	isFile, isLink, err := storedtree.FindEntryTypes(ctx, s.Allocation, remotePath)
	switch {
	case err != nil:
		return err
	case isDirectory:
		if s.Directory, s.Prefix = local, storedtree.MakePrefix(remotePath); isFile {
			s.Group.SkipEntry(remotePath, scan.DirectoryNameReason)
		}
	case !isFile && !isLink:
		return fmt.Errorf("%s: %w", storedtree.FormatPath(s.Allocation, remotePath), client.ErrNotFound)
	case s.options.WriteStream != nil && s.options.IsDryRun:
		return UsageError{fmt.Errorf("%s is not a file or a directory, which --dry-run needs", local)}
	case s.options.WriteStream != nil:
		return s.getSingleFile(ctx, remotePath, local)
	case replacesLink, isLink && isLocalLink && filepath.Base(local) == path.Base(remotePath):
		s.selectEntry(local, remotePath)
	default:
		if isFile && isLocalLink {
			if local, err = s.followNamedLink(local, remotePath); err != nil {
				return err
			}
		}
		s.selectEntry(resolveLocalTarget(local, remotePath), remotePath)
	}
	return s.getTree(ctx)
}

// resolveLocalTarget appends the name of remotePath to a local directory.
func resolveLocalTarget(local, remotePath string) string {
	if info, err := os.Stat(local); strings.HasSuffix(local, "/") || (err == nil && info.IsDir()) {
		return strings.TrimSuffix(local, "/") + "/" + path.Base(remotePath)
	}
	return local
}

// getTree fetches the selected directory or entry.
func (s *getSession) getTree(ctx context.Context) error {
	s.result.Summary = &s.Group.Summary
	return s.useRecord(ctx, func() error {
		files, err := s.planDownload(ctx)
		if err != nil {
			return err
		}
		download := s.newDownload()
		if !download.IsLocalEdit {
			s.adoptFiles(files)
		}
		s.reportPlan(files)
		return download.FetchFiles(ctx, files, s.options.IsDryRun)
	})
}

func (s *getSession) newDownload() *apply.Download {
	isLocalEdit := s.options.SelectVersion != nil && s.LocalName != ""
	return &apply.Download{Transfer: &s.Transfer, IsLocalEdit: isLocalEdit, StartedAt: s.options.StartedAt}
}

func (s *getSession) planDownload(ctx context.Context) ([]*plan.File, error) {
	current := s.Allocation
	scanned, err := s.scanUnderLocks(ctx, func() (*scan.Result, error) {
		// The version is read under the locks. An earlier one could be older than the Bases of a command that held one.
		if s.options.SelectVersion == nil {
			version, err := current.GetVersion(ctx)
			if err != nil {
				return nil, err
			}
			s.Allocation, s.Group.Summary.Version = current.AtVersion(version), version
		}
		return s.FindDownloads(ctx)
	})
	if err != nil {
		return nil, err
	}
	hasStoredContent := false
	for _, file := range scanned.Files {
		if file.Name == "" && file.Stored != nil && s.Record.HasCreatedRoot {
			file.Local = nil // It gets the stored permissions.
		}
		hasStoredContent = hasStoredContent || (file.Name != "" && file.Stored != nil)
	}
	files, err := s.planFiles(ctx, scanned)
	if err != nil || !s.Policy.Delete {
		return files, err
	}
	plan.KeepStoredDirectories(files)
	plan.KeepOtherSpellings(files)
	if !hasStoredContent && !s.Policy.Force && slices.ContainsFunc(files, (*plan.File).IsDeletion) {
		return nil, UsageError{fmt.Errorf("%s is empty; --delete needs --force to delete the whole tree",
			storedtree.FormatPath(s.Allocation, s.Prefix))}
	}
	return files, nil
}

// getSingleFile updates the record of a working copy that pairs the two files.
func (s *getSession) getSingleFile(ctx context.Context, remotePath, local string) error {
	if s.options.WriteStream != nil {
		return s.useStoredFile(ctx, remotePath, s.options.WriteStream)
	}
	local, err := s.followNamedLink(local, remotePath)
	if err != nil {
		return err
	}
	s.selectEntry(resolveLocalTarget(local, remotePath), remotePath)
	s.Policy.Force = true
	return s.useRecord(ctx, func() error {
		return s.useStoredFile(ctx, remotePath, func(content *client.File) error {
			file := &plan.File{Name: s.LocalName, Stored: s.NewStoredFile(&s.result.File).Stored}
			if previous, _ := localfs.StatFile(s.GetLocalPath(file.Name)); previous != nil && previous.Mode.IsRegular() {
				file.Local = previous
			}
			if err := s.attachEntry(ctx, file); err != nil {
				return err
			}
			return s.newDownload().FetchContent(ctx, file, content)
		})
	})
}

func (s *getSession) useStoredFile(ctx context.Context, remotePath string, use func(*client.File) error) error {
	content, err := s.Allocation.Open(ctx, remotePath)
	if err != nil {
		return storedtree.ExplainMissingFile(ctx, s.Allocation, remotePath, err, "use -r")
	}
	defer io.Closer(content).Close()
	s.result.File = content.GetInfo()
	return use(content)
}
