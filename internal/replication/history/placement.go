package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Placement says whether an allocation stores new blobs in data allocations. Values never change.
type Placement uint8

// The placements.
const (
	// PlacementDefault acts as PlacementAuto from cluster version 5, and below it as PlacementSingle.
	PlacementDefault Placement = iota
	PlacementSingle
	// PlacementAuto spreads once the allocation is large for a member.
	PlacementAuto
	PlacementSpread
)

var placementNames = []string{PlacementSingle: "single", PlacementAuto: "auto", PlacementSpread: "spread"}

// MaySpread reports whether new blobs may go to data allocations.
func (p Placement) MaySpread() bool { return p != PlacementSingle }

func (p Placement) String() string {
	if int(p) >= len(placementNames) {
		return fmt.Sprintf("placement %d", uint8(p))
	}
	return placementNames[cmp.Or(p, PlacementAuto)]
}

// MarshalText implements encoding.TextMarshaler.
func (p Placement) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Placement) UnmarshalText(text []byte) error {
	index := slices.Index(placementNames, string(text))
	if index <= 0 {
		return fmt.Errorf("placement %.40q is none of auto, spread and single", text)
	}
	*p = Placement(index)
	return nil
}

// validate refuses PlacementDefault. p may be nil.
func (p *Placement) validate() error {
	if p != nil && (*p == PlacementDefault || *p > PlacementSpread) {
		return fmt.Errorf("placement %d is none of auto, spread and single", uint8(*p))
	}
	return nil
}

// Location is a data allocation, as its owner records it.
type Location struct {
	ID cluster.AllocationID `json:"id"`
	// Weight is its relative share of new blobs. With 0 it only keeps those that it has.
	Weight uint8 `json:"weight"`
}

// Code implements codec.Value.
func (l *Location) Code(c *codec.Codec) {
	l.ID.Code(c)
	codec.Uint(c, &l.Weight)
}

// MinSpreadSize is the size of the smallest blob that leaves its owner's group, which it does while that is short of space.
// The records of a smaller one would take much of the space that it frees.
const MinSpreadSize = 16 << 10

// PlanRequest describes an owner to the controllers, which choose its locations.
type PlanRequest struct {
	Owner cluster.AllocationID `json:"owner"`
	// Unless Placement may spread, the request changes nothing, and each weight of the plan is 0.
	Placement Placement `json:"placement"`
	// LocalBytes and RemoteBytes count the content in the owner's group and in its locations.
	LocalBytes  int64 `json:"local_bytes,omitempty"`
	RemoteBytes int64 `json:"remote_bytes,omitempty"`
}

// Plan answers a PlanRequest.
type Plan struct {
	// Locations has all data allocations of the owner that are in the catalog.
	Locations []Location `json:"locations"`
	// IsShortOfSpace means that new blobs from MinSpreadSize should go to Locations too.
	IsShortOfSpace bool `json:"is_short_of_space,omitempty"`
	// OutgoingBytes of content should leave the owner's group, or ReturningBytes should return to it.
	OutgoingBytes  int64 `json:"outgoing_bytes,omitempty"`
	ReturningBytes int64 `json:"returning_bytes,omitempty"`
	// TargetBytes of content take half of the free space of the location with the highest weight.
	TargetBytes int64 `json:"target_bytes,omitempty"`
}

// ListLocations returns the owner's data allocations.
func ListLocations(reader kv.Reader, owner cluster.AllocationID) (locations []Location) {
	for key, value := range kv.ScanPrefix(reader, keyBuilder{owner}.makeSpreadPrefix(tagLocation)) {
		locations = append(locations, Location{ID: cluster.ParseAllocationKey(key[kv.PrefixLength+1:]), Weight: value[0]})
	}
	return locations
}

// listOpenLocations answers Query.WithLocations.
func (q *queryContext) listOpenLocations() []Location {
	if !q.query.WithLocations || q.state.Spread.LocationCount == 0 || !q.state.Settings.Placement.MaySpread() {
		return nil
	}
	return slices.DeleteFunc(ListLocations(q.reader, q.keys.allocation), func(location Location) bool { return location.Weight == 0 })
}

// HidesHistoryFrom reports whether a sender with that Rights.OldestVersion may see no file and no committed batch.
// Those of a data allocation would reveal the blob IDs of the owner's earlier versions.
func (s *State) HidesHistoryFrom(oldestVersion uint64) bool {
	return oldestVersion > 0 && s.IsDataAllocation()
}
