package api

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Endpoint is one call of the API: a POST of a JSON Request, answered by a JSON
// Reply with status 200, or else by an Error. Every call is idempotent, so a
// client may repeat it on another controller.
type Endpoint[Request, Reply any] struct {
	Path string
	// IsWrite calls change the stored state.
	IsWrite bool
	// Wait is how long a controller may hold the request before it answers.
	Wait time.Duration
	// IsBackground calls are made by every client and awaited by none, so each failed attempt waits within MapDelta.ReconnectPeriod.
	IsBackground bool
}

// The calls of version 1 of the API.
var (
	JoinEndpoint               = Endpoint[JoinRequest, JoinReply]{Path: "/v1/join", IsWrite: true}
	ConfirmCertificateEndpoint = Endpoint[Empty, Empty]{Path: "/v1/certificate/confirm"}
	RegisterNodeEndpoint       = Endpoint[NodeRegistration, RegistrationReply]{Path: "/v1/nodes/register", IsWrite: true}
	ReportPositionEndpoint     = Endpoint[DiskPosition, Empty]{Path: "/v1/nodes/position", IsWrite: true}
	SubmitReportEndpoint       = Endpoint[ReportSubmission, Empty]{Path: "/v1/nodes/report"}
	RegisterGatewayEndpoint    = Endpoint[GatewayRegistration, Empty]{Path: "/v1/gateways/register", IsWrite: true}
	GetMapEndpoint             = Endpoint[MapRequest, MapDelta]{Path: "/v1/map/get"}
	WatchMapEndpoint           = Endpoint[MapRequest, MapDelta]{Path: "/v1/map/watch", Wait: 30 * time.Second, IsBackground: true}
	HeartbeatEndpoint          = Endpoint[MapRequest, MapDelta]{Path: "/v1/map/heartbeat", Wait: 3 * time.Second}
	CreateAllocationEndpoint   = Endpoint[AllocationCreation, Allocation]{Path: "/v1/allocations/create", IsWrite: true}
	ResolveEndpoint            = Endpoint[string, Allocation]{Path: "/v1/allocations/resolve"}
	ListAllocationsEndpoint    = Endpoint[AllocationQuery, Page[Allocation]]{Path: "/v1/allocations/list"}
	DeleteAllocationEndpoint   = Endpoint[cluster.AllocationID, Empty]{Path: "/v1/allocations/delete", IsWrite: true}
	CreateKeyEndpoint          = Endpoint[KeyCreation, Key]{Path: "/v1/keys/create", IsWrite: true}
	GetKeyEndpoint             = Endpoint[string, Key]{Path: "/v1/keys/get"}
	ListKeysEndpoint           = Endpoint[KeyQuery, Page[Key]]{Path: "/v1/keys/list"}
	UpdateGrantsEndpoint       = Endpoint[GrantUpdate, Key]{Path: "/v1/keys/grants", IsWrite: true}
	GetKeyNameEndpoint         = Endpoint[string, string]{Path: "/v1/keys/name"}
	RevokeKeyEndpoint          = Endpoint[string, Empty]{Path: "/v1/keys/revoke", IsWrite: true}
	ListNodesEndpoint          = Endpoint[Empty, []NodeInfo]{Path: "/v1/nodes/list"}
	DrainNodeEndpoint          = Endpoint[DrainRequest, Empty]{Path: "/v1/nodes/drain", IsWrite: true}
	RemoveNodeEndpoint         = Endpoint[RemovalRequest, Empty]{Path: "/v1/nodes/remove", IsWrite: true, Wait: 3 * time.Second}
	StatusEndpoint             = Endpoint[Empty, Status]{Path: "/v1/status", Wait: 3 * time.Second}
)

// Empty is a request or reply without content.
type Empty struct{}

// JoinRequest asks for a certificate. A known name keeps its ID, and its earlier certificate becomes invalid.
type JoinRequest struct {
	Secret    security.Secret `json:"secret"`
	Role      security.Role   `json:"role"`
	Name      string          `json:"name"`
	PublicKey []byte          `json:"public_key"`
	// StoreOwnerIDs, unless it is empty, must include the ID of Name. The first one owns the data directory's active store.
	StoreOwnerIDs []uint32 `json:"store_owner_ids,omitempty"`
}

// JoinReply has two certificates in PEM format.
type JoinReply struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
}

// DiskPosition is a synced log position, and the run of the node that reached it.
type DiskPosition struct {
	// DiskID is drawn at random when a store is created. It is 0 for a store from before format 3.
	DiskID uint64 `json:"disk_id,omitempty"`
	// Incarnation is random, and drawn anew for each start.
	Incarnation uint64 `json:"incarnation"`
	Position    uint64 `json:"position"`
	// Serial is the controllers' change serial at the registration. It orders the incarnations of one node.
	Serial uint64 `json:"serial,omitempty"`
	// IsFirstDisk means that no registration of the node has had an empty or old disk since its first. Only the controllers set it.
	IsFirstDisk bool `json:"is_first_disk,omitempty"`
	// LostStateSerial is the Serial of the node's last registration with lost state, or 0.
	LostStateSerial uint64 `json:"lost_state_serial,omitempty"`
	// RefutedIncarnation, unless it is 0, registered on an old state, and is not the latest whatever its Serial.
	RefutedIncarnation uint64 `json:"refuted_incarnation,omitempty"`
}

// StartupProof is a node's claim that its disk is current.
type StartupProof struct {
	// Previous is the last confirmed incarnation on the disk, or 0 on an empty disk.
	Previous uint64 `json:"previous"`
	// DiskPosition has the new incarnation, and the position at which the previous one ended.
	DiskPosition
}

// NodeRegistration starts an incarnation of a node.
type NodeRegistration struct {
	Address       string        `json:"address"`
	FailureDomain string        `json:"failure_domain"`
	CapacityBytes int64         `json:"capacity_bytes"`
	Proof         StartupProof  `json:"proof"`
	RunID         cluster.RunID `json:"run_id"`
	// Position is that of the last map that the disk has recorded.
	Position HistoryPosition `json:"position"`
}

// RegistrationReply is the verdict on a StartupProof.
type RegistrationReply struct {
	// LostState means that the node's slots were given new epochs.
	LostState bool `json:"lost_state"`
}

// GatewayRegistration publishes a gateway's forwarding address.
type GatewayRegistration struct {
	Address string `json:"address"`
}

// ReportSubmission answers a ReportRequest.
type ReportSubmission struct {
	Incarnation uint64     `json:"incarnation"`
	Round       uint64     `json:"round"`
	Report      NodeReport `json:"report"`
}

// MapRequest asks for the changes after Revision.
type MapRequest struct {
	Revision int64 `json:"revision"`
	// Branch and ChangeSerial are those of the delta that gave Revision.
	Branch       uint64 `json:"branch,omitempty"`
	ChangeSerial uint64 `json:"change_serial,omitempty"`
	// NeedsFullMap is set by a process that has a position, and no map or a partial one. It also clears the caches, unless HasCaches is set.
	NeedsFullMap bool `json:"needs_full_map,omitempty"`
	HasCaches    bool `json:"has_caches,omitempty"`
	// Subscription is nil for a node, and for a process that follows the whole map.
	Subscription *Subscription `json:"subscription,omitempty"`
	// Incarnation is set by a node that has registered. ReportRound, the last round received, is set in its heartbeat.
	Incarnation uint64 `json:"incarnation,omitempty"`
	ReportRound uint64 `json:"report_round,omitempty"`
	// DiskDigest is the HashDisks of the last NodeDelta.Disks. It is set in a node's heartbeat.
	DiskDigest uint64 `json:"disk_digest,omitempty"`
	// IsLowOnSpace is set by a node that refuses writes that add data.
	IsLowOnSpace bool `json:"is_low_on_space,omitempty"`
	// Space is set by a node once it has opened its store.
	Space *SpaceReport `json:"space,omitempty"`
	// IsDiskHung is set by a node whose disk has stopped completing writes.
	IsDiskHung bool `json:"is_disk_hung,omitempty"`
	// Latencies is set in the heartbeat of a process that was not idle.
	Latencies map[string]latency.Rates `json:"latencies,omitempty"`
	// Client is set by the client of an access key.
	Client *ClientReport `json:"client,omitempty"`
	// GatewayReport is set in a gateway's heartbeat.
	GatewayReport *GatewayReport `json:"gateway_report,omitempty"`
}

// GetPosition returns the state of the controllers that the client has seen.
func (r *MapRequest) GetPosition() HistoryPosition {
	return HistoryPosition{r.Branch, r.Revision, r.ChangeSerial}
}

// SetPosition is the inverse of GetPosition.
func (r *MapRequest) SetPosition(position HistoryPosition) {
	r.Branch, r.Revision, r.ChangeSerial = position.Branch, position.Revision, position.ChangeSerial
}

// MapDelta brings a client's map and caches from the requested revision to Revision.
type MapDelta struct {
	Revision     int64  `json:"revision"`
	Branch       uint64 `json:"branch,omitempty"`
	ChangeSerial uint64 `json:"change_serial"`
	// Replaces is the requested position, if this delta applies to a client at that position even though it may not follow it.
	Replaces *HistoryPosition `json:"replaces,omitempty"`
	// IsRecovering means that the controllers may lack groups or epochs, so the client keeps any later ones that it has.
	IsRecovering bool `json:"is_recovering,omitempty"`
	// ForNode is set in each delta for a node.
	ForNode *NodeDelta `json:"for_node,omitempty"`
	// IsSubscribed means that the delta is for the request's Subscription. A controller of release 0.2.0 ignores that.
	IsSubscribed bool `json:"is_subscribed,omitempty"`
	// ReconnectPeriod is the time over which the controller's clients must spread their long polls after a failure.
	ReconnectPeriod time.Duration `json:"reconnect_period,omitempty"`
	// IsCrowded means that the controller has too few descriptors to hold the poll. The client disconnects until its next one.
	IsCrowded bool `json:"is_crowded,omitempty"`
	// IsFull means that Nodes and Groups replace the client's, and do not add to them.
	IsFull   bool              `json:"is_full,omitempty"`
	Nodes    []*cluster.Node   `json:"nodes,omitempty"`
	Groups   []*cluster.Group  `json:"groups,omitempty"`
	Gateways []cluster.Gateway `json:"gateways,omitempty"`
	// ReplacedKeys adds to cluster.Map.ReplacedKeys.
	ReplacedKeys [][]byte `json:"replaced_keys,omitempty"`
	// ClusterVersion is 0 if it has not changed.
	ClusterVersion wire.Version `json:"cluster_version,omitempty"`
	// Maintenance is nil if it has not changed.
	Maintenance *cluster.Maintenance `json:"maintenance,omitempty"`
	// ClearCaches replaces the two lists below when the controller no longer has them in full.
	ClearCaches        bool     `json:"clear_caches,omitempty"`
	DeletedAllocations []string `json:"deleted_allocations,omitempty"`
	ChangedKeys        []string `json:"changed_keys,omitempty"`
	// HasRenames means that a recovery or an adoption has given an allocation another name.
	HasRenames bool `json:"has_renames,omitempty"`
	// ReportRequests is in order of round.
	ReportRequests []*ReportRequest `json:"report_requests,omitempty"`
}

// GetPosition returns the state of the controllers that the delta describes.
func (d *MapDelta) GetPosition() HistoryPosition {
	return HistoryPosition{d.Branch, d.Revision, d.ChangeSerial}
}

// HasMapChanges reports whether the delta changes a client's cluster.Map.
func (d *MapDelta) HasMapChanges() bool {
	return d.IsFull || d.ClusterVersion != 0 || d.Maintenance != nil || len(d.Nodes)+len(d.Groups)+len(d.Gateways)+len(d.ReplacedKeys) > 0
}

// IsEmpty reports whether the delta only advances the revision.
func (d *MapDelta) IsEmpty() bool {
	return !d.HasMapChanges() && !d.ClearCaches && !d.HasRenames && len(d.DeletedAllocations)+len(d.ChangedKeys)+len(d.ReportRequests) == 0
}

// AllocationCreation adds a name to the catalog.
type AllocationCreation struct {
	Name string `json:"name"`
	// RequestID tells a repeated request from another client's.
	RequestID uint64 `json:"request_id"`
}

// KeyCreation stores a key. The caller generates it, which makes the call idempotent.
type KeyCreation struct {
	security.AccessKey
	KeyOptions
	Versions GrantVersions `json:"versions,omitempty"`
}

// GrantVersions maps the name of an allocation to the Grant.OldestVersion of a new grant on it.
// A pattern is in the map, with any value, if all allocations that matched it before the request are.
type GrantVersions = map[string]uint64

// GrantUpdate changes one key or role. It keeps the grants on other targets.
type GrantUpdate struct {
	KeyID    string            `json:"access_key"`
	Grants   map[string]Access `json:"grants"`
	Versions GrantVersions     `json:"versions,omitempty"`
	// History, unless it is nil, sets Key.History.
	History *bool `json:"history,omitempty"`
	// ExpiresAt, unless it is nil, sets Key.ExpiresAt.
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
	// AddedRoles and RemovedRoles have names or IDs.
	AddedRoles   []string `json:"added_roles,omitempty"`
	RemovedRoles []string `json:"removed_roles,omitempty"`
}
