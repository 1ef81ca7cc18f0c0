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
	// PlacementDefault acts as PlacementAuto.
	PlacementDefault Placement = iota
	PlacementSingle
	// PlacementAuto spreads once the allocation is large for a member, keeps its members busy, or finds them full.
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

// validate accepts a nil p.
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

const (
	// MinSpreadSize is the least content that writers send to a data allocation, which they do while the owner is short of room.
	MinSpreadSize = 16 << 10
	// largeShare is the share of a member's capacity from which an allocation with PlacementAuto spreads.
	largeShare = 0.02
)

// PlanRequest describes an owner to the controllers, which choose its locations.
type PlanRequest struct {
	Owner     cluster.AllocationID `json:"owner"`
	Placement Placement            `json:"placement"`
	// LocalBytes and RemoteBytes count the content in its own group and in its locations.
	LocalBytes  int64 `json:"local_bytes,omitempty"`
	RemoteBytes int64 `json:"remote_bytes,omitempty"`
	IsBusy      bool  `json:"is_busy,omitempty"`
}

// IsLarge reports whether the size of the owner calls for spreading, on a member with capacityBytes.
func (r *PlanRequest) IsLarge(capacityBytes int64) bool {
	return float64(r.LocalBytes+r.RemoteBytes)/cluster.DataCount >= largeShare*float64(capacityBytes)
}

// Plan answers a PlanRequest.
type Plan struct {
	// Locations has all data allocations of the owner that are in the catalog.
	Locations     []Location `json:"locations"`
	IsShortOfRoom bool       `json:"is_short_of_room,omitempty"`
	// OutgoingBytes of content should leave the owner's group, or ReturningBytes should return to it.
	OutgoingBytes  int64 `json:"outgoing_bytes,omitempty"`
	ReturningBytes int64 `json:"returning_bytes,omitempty"`
	// RoomBytes of content fit easily in the location with the highest weight.
	RoomBytes int64 `json:"room_bytes,omitempty"`
}

// ListLocations returns the owner's data allocations.
func ListLocations(reader kv.Reader, owner cluster.AllocationID) (locations []Location) {
	for key, value := range kv.ScanPrefix(reader, keyBuilder{owner}.makeSpreadPrefix(tagLocation)) {
		locations = append(locations, Location{ID: cluster.ParseAllocationKey(key[kv.PrefixLength+1:]), Weight: value[0]})
	}
	return locations
}

func (s *State) mayHaveOpenLocations() bool {
	return s.Spread.LocationCount > 0 && s.Settings.Placement.MaySpread()
}

func (s *State) isShortOfRoom() bool { return s.Spread.IsShortOfRoom && s.mayHaveOpenLocations() }

// AddsLocalData is AddsData without the changes whose content is all in data allocations.
func (o *Operation) AddsLocalData() bool {
	for index := range o.Changes {
		change := &o.Changes[index]
		staged := change.Content.Staged
		isRemote := len(staged) > 0 && !slices.ContainsFunc(staged, func(blob Blob) bool { return !blob.IsRemote() })
		if change.Kind.isValid() && changeKinds[change.Kind].addsData && !isRemote {
			return true
		}
	}
	return false
}

// listLocations answers Query.WithLocations.
func (q *queryContext) listLocations() []Location {
	if !q.query.WithLocations || q.state.Spread.LocationCount == 0 {
		return nil
	}
	locations := ListLocations(q.reader, q.keys.allocation)
	if !q.state.mayHaveOpenLocations() {
		for index := range locations {
			locations[index].Weight = 0
		}
	}
	return locations
}

// HidesHistoryFrom reports whether a sender with that Rights.OldestVersion may see no file and no committed batch.
// Those of a data allocation would reveal the blob IDs of the owner's earlier versions.
func (s *State) HidesHistoryFrom(oldestVersion uint64) bool {
	return oldestVersion > 0 && s.IsDataAllocation()
}
