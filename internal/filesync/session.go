// Package filesync transfers files and trees between a local filesystem and an allocation, for put, get and cp.
//
// A transfer of a tree has four stages, each with its package: scan reads both sides, plan decides on each file,
// apply makes the changes, and record keeps the result for the next command.
package filesync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/scan"
)

// UsageError is a combination of arguments that a command refuses.
type UsageError struct{ error }

// Options are the parameters that Put and Get have in common.
type Options struct {
	// Policy is used only with IsRecursive. Put and Get set its direction.
	plan.Policy
	IsRecursive, IsDryRun bool
	// OmitsRecord transfers a tree that is no working copy, and does not make it one.
	OmitsRecord bool
	Progress    apply.Progress
}

// session is one Put or Get.
type session struct {
	apply.Transfer
	options     *Options
	getIdentity func() (string, error)
}

func newSession(ctx context.Context, allocation *client.Allocation, options *Options, isUpload bool) *session {
	s := &session{options: options, getIdentity: sync.OnceValues(func() (string, error) { return allocation.GetIdentity(ctx) })}
	s.Allocation, s.Policy, s.Group = allocation, options.Policy, apply.NewGroup(options.Progress)
	s.Policy.IsUpload, s.Group.Summary.IsDryRun = isUpload, options.IsDryRun
	return s
}

// selectEntry limits the session to one file or symbolic link, which the record of its parent directory decides.
func (s *session) selectEntry(local, remotePath string) {
	s.Directory, s.LocalName = splitLocalPath(local)
	s.Prefix, s.StoredName = path.Split(remotePath)
}

// splitLocalPath does not clean the directory, because "link/.." is not ".".
func splitLocalPath(local string) (directory, name string) {
	directory, name = filepath.Split(local)
	return cmp.Or(directory, "."), name
}

func (s *session) getLocation() record.Location {
	location := record.Location{GetIdentity: s.getIdentity, Prefix: s.Prefix, Directory: s.Directory, Name: s.LocalName}
	if s.LocalName != s.StoredName { // The record of the parent directories pairs only equal names.
		location.GetIdentity = func() (string, error) {
			identity, err := s.getIdentity()
			return identity + "/" + s.StoredName, err
		}
	}
	return location
}

// useRecord calls use while s.Record is open.
func (s *session) useRecord(ctx context.Context, use func() error) (err error) {
	options := record.Options{Mode: record.Create, PrintMessage: s.options.Progress.PrintMessage}
	switch {
	case s.options.IsDryRun || s.options.OmitsRecord:
		options.Mode = record.ReadOnly
	case !s.options.IsRecursive:
		options.Mode = record.UseExisting
	case s.Policy.IsUpload:
		options.Mode = record.CreateIfPossible
	}
	if s.Record, err = record.Open(ctx, s.getLocation(), options); err != nil {
		return err
	}
	defer s.Record.Close()
	return use()
}

// scanUnderLocks repeats scanFiles until it has begun under the lock of each record that it meets.
func (s *session) scanUnderLocks(ctx context.Context, scanFiles func() (*scan.Result, error)) (scanned *scan.Result, err error) {
	for hasLocked := true; hasLocked; {
		if scanned, err = scanFiles(); err != nil {
			return nil, err
		}
		if hasLocked, err = s.Record.OpenInnerStores(ctx, scanned.Files); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(scanned.Skipped)) {
		s.Group.SkipEntry(name, scanned.Skipped[name])
	}
	return scanned, nil
}

// attachEntries gives the scanned files their entries, and brings the record up to date with what has happened since the last command.
// It returns the files on which the command decides, sorted so that a directory precedes its content.
func (s *session) attachEntries(ctx context.Context, scanned *scan.Result, comparesContents bool) ([]*plan.File, error) {
	files := scanned.Files
	unscanned, others, err := s.Record.AttachEntries(ctx, files)
	if err != nil {
		return nil, err
	}
	if s.options.OmitsRecord && s.Record.IsWorkingCopy() {
		return nil, UsageError{fmt.Errorf("--no-record does not apply to %s, because the record of a working copy must have every transfer",
			s.Directory)}
	}
	s.Record.ShrinkTrash(0)
	s.resolveIntents(slices.Concat(files, unscanned), scanned)
	for _, file := range unscanned {
		isStoredAbsent := !scanned.IsOmitted(file.Name)
		if isStoredAbsent && file.Local == nil {
			file.DeleteBase(false)
		}
		if isStoredAbsent && file.Base != nil && s.Policy.Delete && !s.Policy.IsUpload {
			files = append(files, file)
		} else {
			others = append(others, file)
		}
	}
	all := slices.Concat(files, others)
	if comparesContents {
		err = s.CompareContents(ctx, files, s.Policy)
	}
	// Unlike that of a download, this policy does not read a file because it is absent from the allocation.
	if err = cmp.Or(err, scan.ReadDigests(ctx, all, plan.Policy{IsUpload: true}.NeedsDigest)); err != nil {
		return nil, err
	}
	plan.MarkBackups(all)
	for _, file := range all {
		s.Record.UpdateEntry(file)
	}
	slices.SortFunc(files, func(a, b *plan.File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

// attachEntry is attachEntries for a command that transfers file without a plan.
func (s *session) attachEntry(ctx context.Context, file *plan.File) error {
	_, err := s.attachEntries(ctx, &scan.Result{Files: []*plan.File{file}, Omitted: map[string]bool{"": true}}, false)
	return err
}

// resolveIntents also removes the temporary files of killed downloads.
func (s *session) resolveIntents(files []*plan.File, scanned *scan.Result) {
	abandoned := map[string][]string{}
	for index, file := range files {
		if file.Intent.IsDownload && !s.options.IsDryRun {
			for ancestor := range plan.IterateParents(file.Name + "/") { // A type change stages the file beside one of them.
				directory, name := path.Split(s.GetLocalPath(ancestor))
				abandoned[directory] = append(abandoned[directory], name)
			}
		}
		if scanned.IsDestinationEmpty {
			file.Entry = plan.Entry{} // The tree was deleted or moved as a whole, so this command starts a new one.
		} else if index < len(scanned.Files) || !scanned.IsOmitted(file.Name) {
			file.ResolveIntent()
		}
	}
	for directory, names := range abandoned {
		localfs.RemoveTemporaries(directory, names)
	}
}

// planFiles returns the files of the command with their actions.
func (s *session) planFiles(ctx context.Context, scanned *scan.Result) ([]*plan.File, error) {
	// A missing slash must not let one file replace a directory that the record does not show as unchanged.
	if s.LocalName != "" && slices.ContainsFunc(scanned.Files, func(file *plan.File) bool { return strings.Contains(file.Name, "/") }) {
		s.Policy.Force = false
	}
	s.Policy.Checksum = s.Policy.Checksum || localfs.IsInMemory(s.Directory)
	files, err := s.attachEntries(ctx, scanned, true)
	if err != nil {
		return nil, err
	}
	if err := s.CompareContents(ctx, files, s.Policy); err != nil { // A file of a backup can need a comparison now.
		return nil, err
	}
	s.Policy.PlanTree(files)
	return files, nil
}
