package api

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The catalog name of a data allocation has its owner's ID. So every copy of the catalog, on a node or in a backup, records the owner.
// ValidateAllocationName refuses such a name.
const dataNamePrefix = "data@"

// PlanSpreadingEndpoint lists the data allocations of an owner, and adds those that it needs. It serves the nodes of the owner's group.
var PlanSpreadingEndpoint = Endpoint[history.PlanRequest, history.Plan]{Path: "/v1/allocations/plan", IsWrite: true}

// PlanLocationsEndpoint is PlanSpreadingEndpoint below cluster version 5, where no blob is relocated.
var PlanLocationsEndpoint = Endpoint[history.PlanRequest, []history.Location]{Path: "/v1/allocations/locations", IsWrite: true}

// PlanLocations returns the plan for an owner.
func (c *Client) PlanLocations(ctx context.Context, request history.PlanRequest) (history.Plan, error) {
	if c.GetMap().ClusterVersion >= 5 {
		return dereference(call(ctx, c.transport, PlanSpreadingEndpoint, &request))
	}
	request = history.PlanRequest{Owner: request.Owner, Placement: request.Placement}
	locations, err := dereference(call(ctx, c.transport, PlanLocationsEndpoint, &request))
	return history.Plan{Locations: locations}, err
}

// MakeDataNamePrefix returns the prefix of the names of the owner's data allocations.
func MakeDataNamePrefix(owner cluster.AllocationID) string {
	return dataNamePrefix + owner.String() + "@"
}

// MakeDataName returns the catalog name of the data allocation id.
func MakeDataName(owner, id cluster.AllocationID) string {
	return MakeDataNamePrefix(owner) + id.String()
}

// IsDataName reports whether name is reserved for data allocations.
func IsDataName(name string) bool { return strings.HasPrefix(name, dataNamePrefix) }

// FindOwner reports whether the entry is a data allocation.
func (a *Allocation) FindOwner() (owner cluster.AllocationID, isFound bool) {
	if !IsDataName(a.Name) {
		return owner, false
	}
	owner, err := scanAllocationID(a.Name[len(dataNamePrefix):])
	return owner, err == nil && a.Name == MakeDataName(owner, a.ID)
}

// scanAllocationID parses the start of text.
func scanAllocationID(text string) (id cluster.AllocationID, err error) {
	_, err = fmt.Sscanf(text, "%d.%d.%d", &id.Group, &id.CreationEpoch, &id.Serial)
	return id, err
}

// LostBlobs names blobs of Owner that a data allocation cannot rebuild, by their paths there.
type LostBlobs struct {
	Owner cluster.AllocationID `json:"owner"`
	Paths []string             `json:"paths"`
	// Locations has the data allocations that have lost every blob.
	Locations []cluster.AllocationID `json:"locations,omitempty"`
	// Stripes narrows the loss of some of Paths. The other blobs count as lost entirely.
	Stripes []LostStripes `json:"stripes,omitempty"`
}

// LostStripes has the stripes in [First, End) of the blob with Path.
type LostStripes struct {
	Allocation cluster.AllocationID `json:"allocation"`
	Path       string               `json:"path"`
	First      uint32               `json:"first"`
	End        uint32               `json:"end"`
}

// LostBlobSearchTimeout is how long a node awaits its search for LostBlobs, before it answers with the result of the previous one.
const LostBlobSearchTimeout = 1500 * time.Millisecond
