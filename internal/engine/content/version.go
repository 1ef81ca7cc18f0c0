// Package content gives random access to files: stored versions with their cache, and drafts with unsaved changes.
package content

import (
	"context"
	"crypto/md5"
	"iter"
	"sort"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Source fetches the blobs of a Version.
type Source struct {
	Cache      *Cache
	Allocation cluster.AllocationID
	// Download returns the bytes of extent in a new buffer. It has its own timeout, because several readers share its result.
	// sequence, unless empty, contains extent and the bytes that are expected to be read with it.
	Download func(extent, sequence history.Extent) ([]byte, error)
	// Window, unless nil, measures the downloads and paces the read-ahead.
	Window *transfer.Window
	// Timeout is Store.Timeout. A call that has waited for less repeats a failed transfer, which may have begun long before it.
	Timeout time.Duration
}

// Version is the immutable content of a stored file. It is safe for concurrent use.
type Version struct {
	source Source
	// parts are contiguous from offset 0, and correspond to the stored extents.
	parts []part
	size  int64
	// md5Sum is that of the whole content, or zero if it is unknown.
	md5Sum [md5.Size]byte
}

// part is an extent at an offset of its file.
type part struct {
	offset int64
	extent history.Extent
	// data, unless nil, has the part's bytes. The extent then has only a length.
	data []byte
}

// NewVersion returns the content that extents concatenate to.
func NewVersion(source Source, extents []history.Extent) *Version {
	v := &Version{source: source, parts: make([]part, 0, len(extents))}
	for _, extent := range extents {
		v.appendPart(part{extent: extent})
	}
	return v
}

// NewFileVersion returns the content of file. A draft that equals it keeps its MD5.
func NewFileVersion(source Source, file *history.File) *Version {
	v := NewVersion(source, file.Extents)
	if file.ETag.PartCount == 0 {
		v.md5Sum = file.ETag.MD5
	}
	return v
}

func makeMemoryPart(data []byte) part {
	return part{extent: history.Extent{Length: int64(len(data))}, data: data}
}

func (v *Version) appendPart(added part) {
	added.offset = v.size
	v.parts, v.size = append(v.parts, added), v.size+added.extent.Length
}

// GetSize returns the length of the content.
func (v *Version) GetSize() int64 { return v.size }

// GetMemorySize returns the number of bytes that the version keeps outside the cache.
// They are those of its own inline saves, whose blob IDs a writer does not learn.
func (v *Version) GetMemorySize() (size int) {
	for i := range v.parts {
		size += len(v.parts[i].data)
	}
	return size
}

// findPart returns the index of the part that has offset, or len(v.parts).
func (v *Version) findPart(offset int64) int {
	return sort.Search(len(v.parts), func(i int) bool { return v.parts[i].offset+v.parts[i].extent.Length > offset })
}

// scanParts yields the parts that overlap [start, end), clipped to that range.
func (v *Version) scanParts(start, end int64) iter.Seq[part] {
	return func(yield func(part) bool) {
		for _, clipped := range v.parts[v.findPart(start):] {
			skipped := max(start-clipped.offset, 0)
			clipped.offset += skipped
			clipped.extent.Offset += skipped
			clipped.extent.Length = min(clipped.extent.Length-skipped, end-clipped.offset)
			if clipped.extent.Length <= 0 {
				return
			}
			if clipped.data != nil {
				clipped.data = clipped.data[skipped:][:clipped.extent.Length]
			}
			if !yield(clipped) {
				return
			}
		}
	}
}

// ReadAt fills output, which must end within the content.
func (v *Version) ReadAt(ctx context.Context, output []byte, offset int64) error {
	end := offset + int64(len(output))
	if v.findPart(offset) != v.findPart(end-1) {
		v.Prefetch(offset, end)
	}
	for read := range v.scanParts(offset, end) {
		target := output[read.offset-offset:][:read.extent.Length]
		switch {
		case read.data != nil:
			copy(target, read.data)
		case read.extent.IsHole():
			clear(target)
		default:
			if err := v.source.Cache.readExtent(ctx, &v.source, read.extent, target); err != nil {
				return err
			}
		}
	}
	return nil
}

// Prefetch starts to fetch the bytes of [start, end) that the cache lacks. The range may exceed the content.
func (v *Version) Prefetch(start, end int64) {
	for fetched := range v.scanParts(start, end) {
		if fetched.data == nil && !fetched.extent.IsHole() {
			v.source.Cache.requestBlocks(&v.source, fetched.extent, fetched.extent)
		}
	}
}

// prefetchStripe starts to fetch from offset to the end of its stripe or part, and returns that end.
// The reader is expected to read everything from sequenceStart on. offset must lie within the content.
func (v *Version) prefetchStripe(offset, sequenceStart int64) (end int64) {
	whole := v.parts[v.findPart(offset)]
	if whole.data != nil || whole.extent.IsHole() {
		return whole.offset + whole.extent.Length
	}
	clipExtent := func(start int64) history.Extent {
		skipped := max(start-whole.offset, 0)
		return history.Extent{Blob: whole.extent.Blob, Offset: whole.extent.Offset + skipped, Length: whole.extent.Length - skipped}
	}
	fetched := clipExtent(offset)
	fetched.Length = min(fetched.Length, erasure.StripeSize-fetched.Offset%erasure.StripeSize)
	v.source.Cache.requestBlocks(&v.source, fetched, clipExtent(min(sequenceStart, offset)))
	return offset + fetched.Length
}
