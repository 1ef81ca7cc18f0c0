package scan

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// parallelReadCount is the number of files that are hashed at a time. Each download among them holds stream buffers.
const parallelReadCount = 8

// ReadDigests sets Local.Digest of each selected file. That of an unreadable file stays unknown, so it counts as edited.
func ReadDigests(ctx context.Context, files []*plan.File, isSelected func(*plan.File) bool) error {
	return readFiles(ctx, files, isSelected, func(_ context.Context, file *plan.File) error {
		hashLocalFile(file)
		return nil
	})
}

// CompareContents provides the digests and comparisons that policy asks for.
func (p *Pair) CompareContents(ctx context.Context, files []*plan.File, policy plan.Policy) error {
	isUncertain := func(file *plan.File) bool { return policy.NeedsDigest(file) || policy.NeedsComparison(file) }
	return readFiles(ctx, files, isUncertain, func(ctx context.Context, file *plan.File) error {
		if policy.NeedsDigest(file) {
			hashLocalFile(file)
		}
		if !policy.NeedsComparison(file) {
			return nil
		}
		isEqual, err := p.hasEqualContent(ctx, file)
		if file.Comparison = plan.ContentDifferent; isEqual {
			file.Comparison = plan.ContentEqual
		}
		if policy.IsUpload && policy.Force && isContentUnavailable(err) {
			return nil // The upload replaces it.
		}
		return err
	})
}

// PlanUnreadableFiles downloads the stored content that a forced upload would keep, and plans a transfer if that is unavailable.
// Both sides have the same content then, so a passing fault costs only a version.
func (p *Pair) PlanUnreadableFiles(ctx context.Context, files []*plan.File) error {
	return readFiles(ctx, files, (*plan.File).KeepsStoredContent, func(ctx context.Context, file *plan.File) error {
		_, err := p.computeStoredDigest(ctx, file.Stored)
		if !isContentUnavailable(err) {
			return err
		}
		file.Action, file.IsStoredUnreadable = plan.Transfer, true
		return nil
	})
}

func isContentUnavailable(err error) bool {
	return errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOverloaded)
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

// hasEqualContent downloads the stored file unless its digest or a different MD5 decides.
func (p *Pair) hasEqualContent(ctx context.Context, file *plan.File) (bool, error) {
	stored, md5Hash := file.Stored, md5.New()
	isOnePiece := !strings.Contains(stored.ETag, "-")
	md5Input := io.Discard
	if isOnePiece && stored.Digest == "" {
		md5Input = md5Hash
	}
	digest := computeLocalDigest(file, md5Input)
	switch {
	case digest == "":
		return false, nil
	case digest == stored.Digest:
		return true, nil
	case isOnePiece && (stored.Digest != "" || hex.EncodeToString(md5Hash.Sum(nil)) != stored.ETag):
		return false, nil
	}
	storedDigest, err := p.computeStoredDigest(ctx, stored)
	return digest == storedDigest, err
}

func hashLocalFile(file *plan.File) {
	file.Local.Digest = localfs.HashContent(file.LocalPath, file.Type)
}

// computeLocalDigest also sets file.Local.Digest, and copies the content to output. It returns "" for an unreadable file.
func computeLocalDigest(file *plan.File, output io.Writer) string {
	file.Local.Digest = plan.Digest{}
	content, err := localfs.OpenContent(file.LocalPath, file.Type)
	if err != nil {
		return ""
	}
	defer content.Close()
	hash := xxh3.New()
	digest, err := engine.ComputeDigest(io.TeeReader(content, io.MultiWriter(hash, output)))
	if err == nil {
		file.Local.Digest = hash.Sum128().Bytes()
	}
	return digest
}

// computeStoredDigest returns "" if the path no longer has the listed version.
func (p *Pair) computeStoredDigest(ctx context.Context, stored *plan.Stored) (string, error) {
	content, err := p.Allocation.Open(ctx, stored.Path)
	if storedtree.IsMissingFile(err) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	defer io.Closer(content).Close()
	if content.GetInfo().Version != stored.Version {
		return "", nil
	}
	return engine.ComputeDigest(content)
}
