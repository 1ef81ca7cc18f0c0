package history

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// maxSampledReferences bounds a blobSample to 16 MiB.
const maxSampledReferences = 1 << 20

// blobSample finds the blobs with several references, which only a set of all can. Above maxSampledReferences, it covers a part that
// its seed selects. That still detects a lost range of records, and the comparison of keys between members detects a single one.
type blobSample struct {
	seed uint64
	// The sample has the blobs whose hash has no bit of mask.
	mask  uint64
	blobs []cluster.UniqueID
}

func (s *blobSample) hasBlob(blob cluster.UniqueID) bool {
	var key [cluster.UniqueKeyLength]byte
	return s.mask == 0 || xxh3.HashSeed(blob.AppendKey(key[:0]), s.seed)&s.mask == 0
}

func (s *blobSample) addReference(blob cluster.UniqueID) {
	for len(s.blobs) == maxSampledReferences {
		s.mask = s.mask<<1 | 1
		s.blobs = slices.DeleteFunc(s.blobs, func(sampled cluster.UniqueID) bool { return !s.hasBlob(sampled) })
	}
	if s.hasBlob(blob) {
		s.blobs = append(s.blobs, blob)
	}
}

// countRepetitions counts the references to each sampled blob after its first.
func (s *blobSample) countRepetitions() int64 {
	slices.SortFunc(s.blobs, cluster.UniqueID.Compare)
	return int64(len(s.blobs) - len(slices.Compact(s.blobs)))
}
