package api

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// The calls that back up the controllers, and that recover their state from the nodes.
var (
	BackupEndpoint          = Endpoint[Empty, []byte]{Path: "/v1/cluster/backup", Wait: 30 * time.Second}
	SubmitRecordsEndpoint   = Endpoint[RecordSubmission, MapDelta]{Path: "/v1/recovery/records", IsWrite: true, Wait: 3 * time.Second}
	SubmitCatalogEndpoint   = Endpoint[[]CatalogEntry, Empty]{Path: "/v1/recovery/catalog", IsWrite: true, Wait: 3 * time.Second}
	ListCatalogEndpoint     = Endpoint[CatalogQuery, Page[CatalogEntry]]{Path: "/v1/groups/catalog"}
	LookUpGroupEndpoint     = Endpoint[GroupQuery, GroupVerdict]{Path: "/v1/groups/get"}
	DiscardGroupEndpoint    = Endpoint[DiscardRequest, Empty]{Path: "/v1/groups/discard", IsWrite: true}
	AdoptAllocationEndpoint = Endpoint[AllocationAdoption, Empty]{Path: "/v1/allocations/adopt", IsWrite: true}
)

// HistoryPosition identifies one state of the controllers. Counters alone cannot, because
// controllers that return with an old state count through the same values again.
type HistoryPosition struct {
	// Branch is drawn at random by each leader at its first write. It is 0 in the history of release 0.1.0.
	Branch   uint64 `json:"branch,omitempty"`
	Revision int64  `json:"revision"`
	// ChangeSerial counts the changes other than disk positions. It leaps at a recovery, whereas Revision may fall.
	ChangeSerial uint64 `json:"change_serial,omitempty"`
}

// PositionHeader has the HistoryPosition of the caller's map in each request, as JSON. No answer then comes from an earlier state.
const PositionHeader = "Ostraka-Position"

// Counters has the last values that the controllers have issued.
type Counters struct {
	Node    cluster.NodeID    `json:"node"`
	Gateway cluster.GatewayID `json:"gateway"`
	Group   cluster.GroupID   `json:"group"`
	Scrub   uint64            `json:"scrub"`
	// NodeCount includes the removed nodes. It tells controllers without a state how many nodes to wait for.
	NodeCount int `json:"node_count,omitempty"`
	// GroupCount includes the deleted groups. It tells a recovery that it lacks a group of which this node is no member.
	GroupCount int `json:"group_count,omitempty"`
}

// NodeDelta is the part of a MapDelta that only a node gets, for its RecoveryRecord.
type NodeDelta struct {
	// Origin is drawn at random when controllers start without any state. It is 0 if those were of release 0.1.0.
	Origin   uint64   `json:"origin,omitempty"`
	Counters Counters `json:"counters"`
	// Disks has the recorded disk of each node in the map.
	Disks map[cluster.NodeID]DiskPosition `json:"disks"`
	// DiskPositions replaces Disks if those match MapRequest.DiskDigest. It is in order of node ID.
	DiskPositions []uint64 `json:"disk_positions,omitempty"`
	// CatalogDigests has, for each group in the map, the XOR of the fingerprints of its CatalogEntry values.
	CatalogDigests map[cluster.GroupID]uint64 `json:"catalog_digests"`
	// ShardDigest is the XOR of ShardDigests, which only the reply to an incomplete RecordSubmission has.
	ShardDigest  uint64       `json:"shard_digest,omitempty"`
	ShardDigests ShardDigests `json:"shard_digests,omitempty"`
	// UngroupedNodes has the nodes that have ever been drained, and are in no group. No map has them.
	UngroupedNodes []*cluster.Node `json:"ungrouped_nodes,omitempty"`
	// RevokedKeys adds to those of earlier deltas.
	RevokedKeys []string `json:"revoked_keys,omitempty"`
	// ReductionCounts adds to those of earlier deltas: see Revocations.
	ReductionCounts map[string]uint64 `json:"reduction_counts,omitempty"`
}

// RecordSubmission gives the controllers what a node has seen of their state.
type RecordSubmission struct {
	RecoveryRecord
	// Running is set by a node that has registered, and whose disk is therefore current.
	Running *DiskPosition `json:"running,omitempty"`
	// ControllerCount is the number of addresses that the node is configured with.
	ControllerCount int `json:"controller_count"`
	// DiskID is that of DiskPosition.
	DiskID uint64 `json:"disk_id,omitempty"`
	// IsEmptyDisk means that the node has forgotten whatever it had seen.
	IsEmptyDisk bool `json:"is_empty_disk,omitempty"`
	// CatalogGroups has the groups of its catalog entries. Those include the replicas of release 0.1.0, which have no record in Topology.
	CatalogGroups []cluster.GroupID `json:"catalog_groups,omitempty"`
	// IsComplete means that the node has also submitted its catalog entries. Only then is the reply a map.
	// Otherwise it has only the digests of NodeDelta.
	IsComplete bool `json:"is_complete,omitempty"`
}

// CatalogEntry is an allocation or its tombstone. Only a deleted one, or one whose name the node never learned, has no Name.
type CatalogEntry struct {
	Allocation
	IsDeleted bool `json:"deleted,omitempty"`
	// NameSerial is the ChangeSerial of the last adoption that decided on this allocation's name, or 0. The highest prevails.
	NameSerial uint64 `json:"name_serial,omitempty"`
	// OverruledName is the name that this allocation claimed until an admin adopted another claimant.
	OverruledName string `json:"overruled_name,omitempty"`
}

// GetFingerprint returns the entry's part of a catalog digest.
func (e *CatalogEntry) GetFingerprint() uint64 {
	// The seed 0 gives the hash of earlier releases.
	return xxh3.HashSeed(append(e.ID.AppendKey(nil), e.Name...), e.NameSerial)
}

// Supersedes reports whether a deletion or an adoption has changed other into e.
func (e *CatalogEntry) Supersedes(other *CatalogEntry) bool {
	return !other.IsDeleted && (e.IsDeleted || e.NameSerial > other.NameSerial)
}

const provisionalPrefix = "recovered-"

// MakeProvisionalName returns the name of a recovered allocation whose own name is unknown or taken.
func MakeProvisionalName(id cluster.AllocationID) string { return provisionalPrefix + id.String() }

// HasProvisionalName reports whether an admin has yet to name or delete the allocation.
func (a *Allocation) HasProvisionalName() bool {
	return strings.HasPrefix(a.Name, provisionalPrefix) && a.Name == MakeProvisionalName(a.ID)
}

// CatalogQuery selects a page of one group's CatalogEntry values, in order of ID.
type CatalogQuery struct {
	Group cluster.GroupID `json:"group"`
	After string          `json:"after,omitempty"`
}

// GroupQuery asks about a group that is not in the node's map.
type GroupQuery struct {
	Group    cluster.GroupID `json:"group"`
	Position HistoryPosition `json:"position"`
	// Lineage is that of the node's record of the group, or nil if it has none.
	Lineage *uint64 `json:"lineage,omitempty"`
}

// GroupVerdict answers a GroupQuery. It is zero if the controllers have never known the group.
type GroupVerdict struct {
	IsDeleted bool           `json:"deleted,omitempty"`
	Group     *cluster.Group `json:"group,omitempty"`
	// DeletedLineage is the lineage of a deleted group.
	DeletedLineage uint64 `json:"deleted_lineage,omitempty"`
	// Nodes has the entries of the group's nodes.
	Nodes []*cluster.Node `json:"nodes,omitempty"`
	// IsDiscarded means that an admin has given up this node's data of the group.
	IsDiscarded bool `json:"discarded,omitempty"`
	// DeletedAllocations has the group's tombstones.
	DeletedAllocations []cluster.AllocationID `json:"deleted_allocations,omitempty"`
}

// PermitsErasure reports whether the verdict proves that the group does not need the node's replicas.
func (v *GroupVerdict) PermitsErasure(node cluster.NodeID) bool {
	return v.IsDeleted || v.IsDiscarded || (v.Group != nil && !slices.Contains(v.Group.GetNodes(), node))
}

// DiscardRequest names the nodes that may erase their data of Group.
type DiscardRequest struct {
	Group cluster.GroupID `json:"group"`
	Nodes []string        `json:"nodes"`
}

// AllocationAdoption replaces a provisional name.
type AllocationAdoption struct {
	ProvisionalName string `json:"provisional_name"`
	Name            string `json:"name"`
}

// FetchBackup returns the content of a backup file. This and the next two methods need an admin key.
func (c *Client) FetchBackup(ctx context.Context) ([]byte, error) {
	return dereference(call(ctx, c.transport, BackupEndpoint, &Empty{}))
}

// AdoptAllocation gives a recovered allocation a name.
func (c *Client) AdoptAllocation(ctx context.Context, adoption AllocationAdoption) error {
	defer c.allocations.invalidate(adoption.ProvisionalName, adoption.Name)
	return send(ctx, c.transport, AdoptAllocationEndpoint, &adoption)
}

// DiscardGroup lets nodes erase the data that they report as that of an unknown group.
func (c *Client) DiscardGroup(ctx context.Context, request DiscardRequest) error {
	return send(ctx, c.transport, DiscardGroupEndpoint, &request)
}
