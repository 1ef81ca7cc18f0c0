package scrub

import (
	"bytes"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// A rename, copy or restore can put a blob behind the cursor, and a prune can then remove the reference ahead of it.
// So after a prune, the scan of an allocation ends with the references that were written since it began, listed at one instant.

var scrubStartKey = append([]byte{byte(kv.SpaceNode)}, "scrub/start"...)

// scrubStart is a replica's committed state when its scan began.
type scrubStart struct {
	allocation       cluster.AllocationID
	version, horizon uint64
}

// Code implements codec.Value.
func (s *scrubStart) Code(c *codec.Codec) {
	s.allocation.Code(c)
	codec.Uint(c, &s.version)
	codec.Uint(c, &s.horizon)
}

// scrubRecheck has the references that remain. cursor is within the first.
type scrubRecheck struct {
	references []history.Reference
	cursor     scrubCursor
}

// loadReplicaState returns the zero state while the replica installs a state transfer.
func (s *scrubStep) loadReplicaState() (state history.State) {
	for allocation, header := range replica.ScanReplicasFrom(s.view, s.cursor.allocation) {
		if allocation == s.cursor.allocation && !header.Installing {
			state = header.State
		}
		break
	}
	return state
}

func (s *scrubStep) recordStart() {
	state := s.loadReplicaState()
	s.start, s.recheck = scrubStart{s.cursor.allocation, state.Head.Version, state.Horizon}, nil
	if state.PendingChunks > 0 {
		s.start.horizon--
	}
}

// recheckNewReferences reports whether it has checked the last.
func (s *scrubStep) recheckNewReferences() bool {
	if s.recheck == nil {
		s.recheck = &scrubRecheck{references: s.listNewReferences()}
	}
	for r := s.recheck; len(r.references) > 0; r.references, r.cursor = r.references[1:], (scrubCursor{}) {
		r.cursor.key = r.references[0].Key
		if !s.scrubExtents(&r.cursor, r.references[0].Extents) {
			return false
		}
	}
	s.recheck = nil
	return true
}

func (s *scrubStep) listNewReferences() (references []history.Reference) {
	if s.loadReplicaState().Horizon == s.start.horizon {
		return nil
	}
	for reference := range history.ScanReferences(s.view, s.cursor.allocation, nil) {
		if reference.Version > s.start.version {
			reference.Key = bytes.Clone(reference.Key)
			references = append(references, reference)
		}
	}
	return references
}
