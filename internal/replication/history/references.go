package history

import (
	"bytes"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// ReferenceKind says what refers to blobs.
type ReferenceKind uint8

// The kinds of reference.
const (
	ReferenceCurrent ReferenceKind = iota
	ReferencePart
	ReferenceSuperseded
)

// Reference is a stored file: a current one, a part of an upload, or an earlier version.
type Reference struct {
	Kind ReferenceKind
	// Key is valid for one step of the iteration.
	Key []byte
	// Extents has those of local blobs, and RemoteExtents those in data allocations. Size also includes the holes.
	Extents, RemoteExtents []Extent
	Size                   int64
	// Version is that of the write.
	Version uint64
}

// GetPath returns the path of the file, or that of the upload.
func (r *Reference) GetPath() string {
	switch r.Kind {
	case ReferencePart:
		return parseEscapedPath(r.Key, cluster.UniqueKeyLength+numberKeyLength)
	case ReferenceSuperseded:
		return parseEscapedPath(r.Key, versionKeyLength)
	default:
		return string(r.Key[kv.PrefixLength:])
	}
}

// ScanReferences iterates over the references of an allocation. start is nil, or the Key of the one to begin with.
func ScanReferences(reader kv.Reader, allocation cluster.AllocationID, start []byte) iter.Seq[Reference] {
	keys := keyBuilder{allocation}
	// A blob passes through the kinds in this order, so a scan in several steps does not miss it.
	kinds := []ReferenceKind{ReferencePart, ReferenceCurrent, ReferenceSuperseded}
	prefixes := [][]byte{keys.makeEscapedPrefix(kv.SpaceUpload, tagPart, ""), keys.makeFileKey(""), keys.makeOldFilePrefix("")}
	return func(yield func(Reference) bool) {
		hasCopies := mayHaveCopies(reader, keys)
		first := slices.IndexFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(start, prefix) })
		for kind := max(first, 0); kind < len(prefixes); kind++ {
			lower := prefixes[kind]
			if kind == first {
				lower = start
			}
			for key, value := range kv.ScanRange(reader, lower, kv.GetPrefixEnd(prefixes[kind])) {
				file := decodeFile(value)
				if hasCopies {
					resolveCopies(reader, keys, file)
				}
				reference := Reference{Kind: kinds[kind], Key: key, Size: file.Size, Version: file.Version}
				reference.Extents, reference.RemoteExtents = splitExtents(file.Extents)
				if !yield(reference) {
					return
				}
			}
		}
	}
}

// HasReference reports whether the Reference with key exists and refers to blob.
func HasReference(reader kv.Reader, key []byte, blob Blob) bool {
	return slices.ContainsFunc(LoadExtents(reader, key), func(extent Extent) bool { return extent.Blob == blob })
}

// LoadExtents returns all extents of the Reference with key, or nil if it does not exist.
func LoadExtents(reader kv.Reader, key []byte) []Extent {
	if file := decodeFile(reader.Get(key)); file != nil {
		return resolveCopies(reader, keyBuilder{cluster.ParseAllocationKey(key[1:])}, file).Extents
	}
	return nil
}

// GetSupersededExtents returns the local extents of the file that write retains as an earlier version, or nil for any other write.
// They name a relocated blob, and not its copy.
func GetSupersededExtents(write kv.Mutation) []Extent {
	if write.Value == nil || kv.Space(write.Key[0]) != kv.SpaceOld || write.Key[kv.PrefixLength] != tagOldFile {
		return nil
	}
	local, _ := splitExtents(decodeFile(write.Value).Extents)
	return local
}

// splitExtents omits the holes, and reuses the memory of extents.
func splitExtents(extents []Extent) (local, remote []Extent) {
	local = extents[:0]
	for _, extent := range extents {
		if extent.Blob.IsRemote() {
			remote = append(remote, extent)
		} else if !extent.IsHole() {
			local = append(local, extent)
		}
	}
	return local, remote
}

// IsBlobShared reports whether more than one extent refers to blob, or to the original of which it is the copy.
func IsBlobShared(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	record := loadBlobRecord(reader, allocation, blob)
	if !record.original.IsZero() {
		record = loadBlobRecord(reader, allocation, record.original)
	}
	return record.referenceCount > 1
}

// HasRecordedReferences reports whether the fragments of a staged or shared blob are in use.
// An inline blob with one reference has no record.
func HasRecordedReferences(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	return loadBlobRecord(reader, allocation, blob).hasFragments()
}

// loadBlobRecord returns the zero value for a blob without a record.
func loadBlobRecord(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) (record blobRecord) {
	if value := reader.Get(keyBuilder{allocation}.makeBlobKey(blob)); value != nil {
		decodeStored(value, &record)
	}
	return record
}
