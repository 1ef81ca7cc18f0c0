package scan

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"io"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// parallelReadCount is the number of files that are hashed at a time. Each download among them holds stream buffers.
const parallelReadCount = 8

// ReadDigests sets Local.Digest of each selected file. That of an unreadable file stays unknown, so it counts as edited.
func ReadDigests(ctx context.Context, files []*plan.File, isSelected func(*plan.File) bool) error {
	return readFiles(ctx, files, isSelected, func(_ context.Context, file *plan.File) error {
		hashLocalFile(file, io.Discard)
		return nil
	})
}

// CompareContents provides the digests and comparisons that policy asks for.
func (p *Pair) CompareContents(ctx context.Context, files []*plan.File, policy plan.Policy) error {
	isUncertain := func(file *plan.File) bool { return policy.NeedsDigest(file) || policy.NeedsComparison(file) }
	return readFiles(ctx, files, isUncertain, func(ctx context.Context, file *plan.File) error {
		if policy.NeedsDigest(file) {
			hashLocalFile(file, io.Discard)
		}
		if !policy.NeedsComparison(file) {
			return nil
		}
		isEqual, err := p.hasEqualContent(ctx, file)
		if file.Comparison = plan.ContentDifferent; isEqual {
			file.Comparison = plan.ContentEqual
		}
		return err
	})
}

func readFiles(
	ctx context.Context, files []*plan.File, isSelected func(*plan.File) bool, read func(context.Context, *plan.File) error,
) error {
	readers, readCtx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelReadCount)
	for _, file := range files {
		if readCtx.Err() == nil && isSelected(file) {
			readers.Go(func() error { return read(readCtx, file) })
		}
	}
	return cmp.Or(readers.Wait(), ctx.Err())
}

func (p *Pair) hasEqualContent(ctx context.Context, file *plan.File) (bool, error) {
	if isMD5 := !strings.Contains(file.Stored.ETag, "-"); isMD5 {
		hash := md5.New()
		return hashLocalFile(file, hash) && hex.EncodeToString(hash.Sum(nil)) == file.Stored.ETag, nil
	}
	if file.Local.Digest == (plan.Digest{}) && !hashLocalFile(file, io.Discard) {
		return false, nil
	}
	digest, err := p.hashStoredFile(ctx, file.Stored)
	return digest == file.Local.Digest, err
}

// hashLocalFile sets file.Local.Digest, copies the content to output, and reports whether it could read it.
func hashLocalFile(file *plan.File, output io.Writer) bool {
	file.Local.Digest = localfs.HashContent(file.LocalPath, file.Type, output)
	return file.Local.Digest != plan.Digest{}
}

// hashStoredFile returns the zero Digest if the path no longer has the listed version.
func (p *Pair) hashStoredFile(ctx context.Context, stored *plan.Stored) (plan.Digest, error) {
	content, err := p.Allocation.Open(ctx, stored.Path)
	if storedtree.IsMissingFile(err) {
		return plan.Digest{}, nil
	}
	if err != nil {
		return plan.Digest{}, err
	}
	defer io.Closer(content).Close()
	if content.GetInfo().Version != stored.Version {
		return plan.Digest{}, nil
	}
	hash := xxh3.New()
	_, err = content.WriteTo(hash)
	return hash.Sum128().Bytes(), err
}
