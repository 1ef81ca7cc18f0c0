package scrub

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

var positionKey = append([]byte{byte(kv.SpaceNode)}, "scrub-position"...)

// referencePage has the references of an allocation whose keys are in [start, end). An empty bound is the allocation's own.
type referencePage struct{ start, end []byte }

// storedPosition extends scrubState. It has its own key, because release 0.2.0 may still continue the pass, and then leaves it stale.
type storedPosition struct {
	// These fields equal those of the scrubState that the others belong to.
	serial     uint64
	period     int64
	allocation cluster.AllocationID

	page         referencePage
	scanProgress []byte
}

// Code implements codec.Value.
func (p *storedPosition) Code(c *codec.Codec) {
	codec.Uint(c, &p.serial)
	codec.Int(c, &p.period)
	p.allocation.Code(c)
	c.Bytes(&p.page.start)
	c.Bytes(&p.page.end)
	c.Bytes(&p.scanProgress)
}

// makePositionMutation deletes the position once the pass has ended.
func (s *scrubState) makePositionMutation() kv.Mutation {
	if !s.IsRunning {
		return kv.Mutation{Key: positionKey}
	}
	position := storedPosition{serial: s.Serial, period: s.period, allocation: s.cursor.allocation, page: s.page}
	if s.scan != nil {
		position.scanProgress = s.scan.EncodeProgress()
	}
	return kv.Mutation{Key: positionKey, Value: codec.Encode(&position)}
}

// loadPosition begins the scan of the segments again if the position is absent or stale.
func (s *scrubState) loadPosition(store kv.Store) {
	var position storedPosition
	if codec.Decode(store.Get(positionKey), &position) != nil || position.serial != s.Serial || position.period != s.period {
		position = storedPosition{}
	}
	if position.allocation == s.cursor.allocation {
		// Deletions may since have made room in a full page, for references whose blobs precede the cursor.
		if s.page.start = position.page.start; len(position.page.end) > 0 {
			s.beginPage(s.page.start)
		}
	}
	s.openScan(store, position.scanProgress)
}

func (s *scrubState) openScan(store kv.Store, progress []byte) {
	if scanner, hasSegments := store.(kv.SegmentScanner); hasSegments {
		s.scan = scanner.OpenSegmentScan(progress)
	}
}
