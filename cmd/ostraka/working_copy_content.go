package main

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// parallelReadCount is the number of files that are hashed at a time. Each download among them holds stream buffers.
const parallelReadCount = 8

// readUncertainFiles provides the digests and comparisons that the policy asks for.
func (w *workingCopy) readUncertainFiles(ctx context.Context, files []*workingcopy.File) error {
	readers, readCtx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelReadCount)
	for _, file := range files {
		if readCtx.Err() != nil {
			break
		}
		if w.policy.NeedsHistory(file) || w.policy.NeedsDigest(file) || w.policy.NeedsComparison(file) {
			readers.Go(func() error { return w.readUncertainFile(readCtx, file) })
		}
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// readUncertainFile leaves the facts about an unreadable file unknown. The policy then assumes an edit.
func (w *workingCopy) readUncertainFile(ctx context.Context, file *workingcopy.File) error {
	if w.policy.NeedsHistory(file) {
		var err error
		if file.HasIntermediateEdit, err = w.findIntermediateEdit(ctx, file); err != nil {
			return err
		}
	}
	if w.policy.NeedsDigest(file) {
		w.hashLocalFile(file, io.Discard)
	}
	if !w.policy.NeedsComparison(file) {
		return nil
	}
	var isEqual bool
	if isMD5 := !strings.Contains(file.Stored.ETag, "-"); isMD5 {
		hash := md5.New()
		isEqual = w.hashLocalFile(file, hash) && hex.EncodeToString(hash.Sum(nil)) == file.Stored.ETag
	} else if file.Local.Digest != (workingcopy.Digest{}) || w.hashLocalFile(file, io.Discard) {
		digest, err := w.hashStoredFile(ctx, file.Stored)
		if err != nil {
			return err
		}
		isEqual = digest == file.Local.Digest
	}
	file.Comparison = workingcopy.ContentDifferent
	if isEqual {
		file.Comparison = workingcopy.ContentEqual
	}
	return nil
}

// findIntermediateEdit follows the versions of the stored file back to its Base.
func (w *workingCopy) findIntermediateEdit(ctx context.Context, file *workingcopy.File) (bool, error) {
	for version := file.Stored.Version; version > file.Base.Version; {
		earlier, err := w.allocation.AtVersion(version-1).Stat(ctx, file.Stored.Path)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPermission) {
			// The history ends at a deletion, the retention or the grant. A file from before the last write can be a download too.
			return file.Local == nil || file.Base.MayBeOutdated || file.Local.ChangeTime < file.Stored.WriteTime, nil
		}
		if err != nil || earlier.ETag != file.Base.ETag || decodeMetadata(&earlier).Mode != file.Base.StoredMode {
			return true, err
		}
		version = earlier.Version
	}
	return false, nil
}

// hashLocalFile sets file.Local.Digest, copies the content to output, and reports whether it could read it.
func (w *workingCopy) hashLocalFile(file *workingcopy.File, output io.Writer) bool {
	content, err := w.openLocalContent(file)
	if err != nil {
		return false
	}
	defer content.Close()
	if opened, isFile := content.(*os.File); isFile {
		workingcopy.FlushMappedWrites(opened)
	}
	hash := xxh3.New()
	if _, err := io.Copy(io.MultiWriter(hash, output), content); err != nil {
		return false
	}
	file.Local.Digest = hash.Sum128().Bytes()
	return true
}

// openLocalContent returns what the allocation stores for file: its bytes, the target of a link, or nothing for a directory.
func (w *workingCopy) openLocalContent(file *workingcopy.File) (io.ReadCloser, error) {
	switch file.Type {
	case fs.ModeDir:
		return io.NopCloser(strings.NewReader("")), nil
	case fs.ModeSymlink:
		target, err := os.Readlink(w.getLocalPath(file.Name))
		return io.NopCloser(strings.NewReader(target)), err
	default:
		return os.Open(w.getLocalPath(file.Name))
	}
}

// hashStoredFile returns the zero Digest if the path no longer has the listed version.
func (w *workingCopy) hashStoredFile(ctx context.Context, stored *workingcopy.Stored) (workingcopy.Digest, error) {
	content, err := w.allocation.Open(ctx, stored.Path)
	if isMissingFile(err) {
		return workingcopy.Digest{}, nil
	}
	if err != nil {
		return workingcopy.Digest{}, err
	}
	defer io.Closer(content).Close()
	if content.GetInfo().Version != stored.Version {
		return workingcopy.Digest{}, nil
	}
	hash := xxh3.New()
	_, err = content.WriteTo(hash)
	return hash.Sum128().Bytes(), err
}
