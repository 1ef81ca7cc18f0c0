//go:build linux

package pinned

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// aliasLocation is that of no stored blob, so a writer cannot choose the cache key of another file.
var aliasLocation = cluster.AllocationID{Group: math.MaxUint32, Serial: math.MaxUint64}

// OpenContent returns the content of a file or a link. For a large file from a listing, it reads the extents.
func (v *View) OpenContent(ctx context.Context, entry *Entry) (*content.Version, error) {
	file := &entry.File
	switch {
	case file.Extents != nil || file.Size == 0:
	case file.Size <= erasure.InlineLimit:
		return v.openSmallFile(entry), nil
	default:
		result, err := v.readFile(ctx, entry, false)
		if err != nil {
			return nil, err
		}
		file = result.Answer.File
	}
	return content.NewVersion(v.makeSource(entry), file.Extents), nil
}

func (v *View) openSmallFile(entry *Entry) *content.Version {
	source := v.makeSource(entry)
	source.Download = func(extent, _ history.Extent) ([]byte, error) {
		data, err := v.readSmallFile(entry)
		if err != nil {
			return nil, err
		}
		return data[extent.Offset:][:extent.Length], nil
	}
	return content.NewVersion(source, []history.Extent{{Blob: makeAliasBlob(entry), Length: entry.File.Size}})
}

// makeAliasBlob names a small file's content by what a listing has: its path, and the version, time and digests of its last change.
// The content cache then serves it without the read of its extents, also after a restart, and in each version that has the file.
func makeAliasBlob(entry *Entry) history.Blob {
	digest := sha256.Sum256(codec.Encode(&entry.Entry))
	id := cluster.UniqueID{Origin: binary.LittleEndian.Uint64(digest[:]), Sequence: binary.LittleEndian.Uint64(digest[8:])}
	return history.Blob{ID: id, Size: entry.File.Size, Location: aliasLocation}
}

func (v *View) makeSource(entry *Entry) content.Source {
	return v.store.MakeSource(engine.ReadFile{Path: entry.Path, ContentVersion: entry.File.ContentVersion, Version: v.version})
}

func (v *View) readFile(ctx context.Context, entry *Entry, withData bool) (engine.ReadResult, error) {
	query := history.Query{Kind: history.QueryFile, Path: entry.Path}
	result, err := v.readQuorum(ctx, &v.store, coordinator.ReadOptions{Query: query, WithData: withData})
	if err == nil && (result.Answer.File == nil || result.Answer.File.Size != entry.File.Size) {
		err = fmt.Errorf("path %q of version %d differs from its listing", entry.Path, v.version)
	}
	return result, err
}

// readSmallFile takes one round for a file that is one inline blob.
func (v *View) readSmallFile(entry *Entry) ([]byte, error) {
	result, err := v.readFile(v.store.Lifetime, entry, true)
	if err != nil || int64(len(result.Data)) == entry.File.Size {
		return result.Data, err
	}
	data := make([]byte, entry.File.Size)
	return data, content.NewVersion(v.makeSource(entry), result.Answer.File.Extents).ReadAt(v.store.Lifetime, data, 0)
}
