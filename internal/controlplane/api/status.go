package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ReportRequest is one round of a health check. The first takes a baseline of the
// node's groups. A second follows for the groups that were being written.
type ReportRequest struct {
	Round uint64 `json:"round"`
	// Groups selects the groups of a first round. Nil selects all.
	Groups []cluster.GroupID `json:"groups,omitempty"`
	// IsRepairOnly asks for no group.
	IsRepairOnly bool `json:"is_repair_only,omitempty"`
	// IncludesTails asks a first round for GroupReport.TailDigest.
	IncludesTails bool `json:"includes_tails,omitempty"`
	// SyncsRecords makes the node write its RecoveryRecord before the sync of the report.
	SyncsRecords bool `json:"syncs_records,omitempty"`
	// DeletedGroup, unless it is 0, adds the deletion of that group, with DeletedLineage, to the record that SyncsRecords writes.
	DeletedGroup   cluster.GroupID `json:"deleted_group,omitempty"`
	DeletedLineage uint64          `json:"deleted_lineage,omitempty"`
	// CatalogEntry makes the node store and sync it, and asks for nothing else.
	CatalogEntry *CatalogEntry `json:"catalog_entry,omitempty"`
	// UsageGroups asks for NodeReport.Usage of these groups, and for nothing else.
	UsageGroups []cluster.GroupID `json:"usage_groups,omitempty"`
	// LostBlobs asks for the UnrebuildableFiles and Losses that these blobs cause in their owners, and for nothing else.
	LostBlobs []LostBlobs `json:"lost_blobs,omitempty"`
	// DismissedStripes ends the repair of these stripes, which no file covers, and asks for nothing else.
	DismissedStripes []LostStripes `json:"dismissed_stripes,omitempty"`
	// Traffic starts a measurement, or asks for NodeReport.Traffic, and for nothing else.
	Traffic *TrafficRequest `json:"traffic,omitempty"`
	// BaselineRound is the first round, if this is the second.
	BaselineRound uint64 `json:"baseline_round,omitempty"`
	// Targets has the highest version of each allocation that any member listed as active.
	Targets map[cluster.GroupID]Versions `json:"targets,omitempty"`
	// ProbeTimeout, unless it is 0, asks for the result of Client.ProbeNodes with ProbeTargets.
	ProbeTimeout time.Duration    `json:"probe_timeout,omitempty"`
	ProbeTargets []cluster.NodeID `json:"probe_targets,omitempty"`
}

// IncludesGroup reports whether a first round selects the group.
func (r *ReportRequest) IncludesGroup(id cluster.GroupID) bool {
	return !r.IsRepairOnly && (r.Groups == nil || slices.Contains(r.Groups, id))
}

// Versions maps the serials of allocations to versions.
type Versions = map[uint64]uint64

// GroupReport is one member's state in one group, at its baseline. In a second
// round, Digest and the counts leave out the targets that the member has reached.
type GroupReport struct {
	Group cluster.GroupID `json:"group"`
	Epoch cluster.Epoch   `json:"epoch"`
	// Digest combines the allocation ID and committed head of every replica with
	// a committed version above 0. Members with equal histories have equal digests.
	Digest uint64 `json:"digest,omitempty"`
	// TailDigest combines the last tentative write of each replica. It is 0 unless the member votes on every
	// allocation, and has synced every fragment of its tails. It holds whatever Unverified and Lagging are.
	TailDigest uint64 `json:"tail_digest,omitempty"`
	// Allocations counts the replicas in Digest.
	Allocations int `json:"allocations,omitempty"`
	// Lagging counts the allocations in which the member knows that it is behind, or still joining.
	Lagging int `json:"lagging,omitempty"`
	// Joining counts those among them on which it may not vote yet.
	Joining int `json:"joining,omitempty"`
	// Tentative counts the allocations with a tentative tail, or a commit that is not flushed.
	Tentative        int `json:"tentative,omitempty"`
	MissingFragments int `json:"missing_fragments,omitempty"`
	// Unverified is set while the counts may be too low, as during a scan after a start.
	Unverified bool `json:"unverified,omitempty"`
	// IsVolatile means that the member would lose data if it stopped, because files of its store are missing.
	IsVolatile bool `json:"volatile,omitempty"`
	// Active has the last version at the baseline, tentative or committed: of the recently
	// changed allocations in a first round, and of the targets in a second.
	Active Versions `json:"active,omitempty"`
	// Reached has, for each target, a version that the member has committed with every fragment.
	Reached Versions `json:"reached,omitempty"`
	// Expiring has the committed version of each allocation that lacks only fragments of lost earlier versions of files.
	// ExpiringFragments is their part of MissingFragments.
	Expiring          Versions `json:"expiring,omitempty"`
	ExpiringFragments int      `json:"expiring_fragments,omitempty"`
	// IncompleteStaging has the members that lack stripes of a running upload, as its uploader has told this member.
	IncompleteStaging cluster.SlotSet `json:"incomplete_staging,omitempty"`
	// Copy is set by the incoming node.
	Copy CopyReport `json:"copy,omitzero"`
}

// KindEarlierVersion is the UnrebuildableFile.Kind of content that only the history retains.
const KindEarlierVersion = "earlier version"

// KindSnapshotFile is the UnrebuildableFile.Kind of an earlier version that a snapshot keeps from expiring.
const KindSnapshotFile = "snapshot file"

// NodeReport is a node's answer to a status request.
type NodeReport struct {
	// Groups has an entry for each group of which the node is a member or the incoming node. A group without one is not healthy.
	Groups             []GroupReport       `json:"groups"`
	Repair             RepairReport        `json:"repair,omitzero"`
	Scrub              ScrubReport         `json:"scrub,omitzero"`
	UnrebuildableFiles []UnrebuildableFile `json:"unrebuildable_files,omitempty"`
	UsedBytes          int64               `json:"used_bytes"`
	CapacityBytes      int64               `json:"capacity_bytes,omitempty"`
	AvailableBytes     int64               `json:"available_bytes,omitempty"`
	// Filesystem is equal on the nodes that share a filesystem, and so its FilesystemFreeBytes. It is empty if that is unknown.
	Filesystem          string `json:"filesystem,omitempty"`
	FilesystemFreeBytes int64  `json:"filesystem_free_bytes,omitempty"`
	// Losses has an entry for each allocation with a lost file, also if UnrebuildableFiles omits it.
	Losses []AllocationLosses `json:"losses,omitempty"`
	// TimerDelay is the median lateness of the node's recent timers. It is 0 on a node that has not written recently.
	TimerDelay time.Duration `json:"timer_delay,omitempty"`
	// ReadTime is the mean disk time of the node's recent uncached reads of fragments, without their wait.
	ReadTime time.Duration `json:"read_time,omitempty"`
	// LossRate is the share of data segments that the node's median busy connection has sent again. It is nil without recent traffic.
	LossRate *float64 `json:"loss_rate,omitempty"`
	// IsLowOnSpace means that the node refuses writes that add data.
	IsLowOnSpace bool `json:"is_low_on_space,omitempty"`
	// Probes covers some of the nodes with which this one shares a group.
	Probes []Probe `json:"probes,omitempty"`
	// UnknownGroups has the groups whose data the node keeps, because nothing shows it to be dispensable.
	UnknownGroups []cluster.GroupID `json:"unknown_groups,omitempty"`
	// Usage answers ReportRequest.UsageGroups.
	Usage map[cluster.GroupID]GroupUsage `json:"usage,omitempty"`
	// Findings has what only this node can know, such as the state of its disk.
	Findings []Finding `json:"findings,omitempty"`
	// LostStripes has every range of each blob that it names.
	LostStripes []LostStripes `json:"lost_stripes,omitempty"`
	// UncoveredPaths answers LostBlobs with the blobs that files refer to, but only outside their lost stripes.
	UncoveredPaths []string `json:"uncovered_paths,omitempty"`
	// UnusedLocations has the LostBlobs.Locations that no file refers to.
	UnusedLocations []cluster.AllocationID `json:"unused_locations,omitempty"`
	// Traffic is nil unless the process has made the measurement of ReportRequest.Traffic.
	Traffic []TrafficRow `json:"traffic,omitzero"`
	// LacksCatalogEntry means that the node could not sync ReportRequest.CatalogEntry.
	LacksCatalogEntry bool `json:"lacks_catalog_entry,omitempty"`
}

// LossCounts counts the files that cannot be rebuilt. LostFiles covers current files and parts of uploads.
type LossCounts struct {
	LostFiles           int `json:"lost_files"`
	LostEarlierVersions int `json:"lost_earlier_versions"`
}

// AllocationLosses is what one member knows to be lost in an allocation.
type AllocationLosses struct {
	Allocation cluster.AllocationID `json:"allocation"`
	LossCounts
}

// Health summarizes a cluster.
type Health string

const (
	// HealthHealthy means that every process is up, that every allocation accepts saves, and that all 10
	// members of every group have every write that was acknowledged before the request, with every fragment.
	HealthHealthy Health = "healthy"
	// HealthDegraded means that no allocation is known to refuse saves, but that redundancy is reduced, a file is lost,
	// or the evidence suffices for neither of the other values.
	HealthDegraded Health = "degraded"
	// HealthUnavailable means that some allocation refuses saves, or that no gateway serves S3.
	HealthUnavailable Health = "unavailable"
)

// Status is the state of the cluster, from reports that nodes gathered after it was requested.
type Status struct {
	Health Health `json:"health"`
	// NodesUp counts the nodes that reported in time.
	NodesUp     int `json:"nodes_up"`
	NodesTotal  int `json:"nodes_total"`
	Allocations int `json:"allocations"`
	// LaggingAllocations is a lower bound, and is above 0 whenever reporting members differ.
	LaggingAllocations   int `json:"lagging_allocations"`
	MissingFragments     int `json:"missing_fragments"`
	TentativeAllocations int `json:"tentative_allocations"`
	// UnavailableAllocations counts the allocations with fewer than 7 members that are up and reachable.
	UnavailableAllocations int   `json:"unavailable_allocations"`
	Groups                 int   `json:"groups"`
	GatewaysUp             int   `json:"gateways_up"`
	GatewaysTotal          int   `json:"gateways_total"`
	UsedBytes              int64 `json:"used_bytes"`
	// CapacityBytes is UsedBytes plus what the nodes that reported can still write. A shared filesystem counts once.
	CapacityBytes int64 `json:"capacity_bytes"`
	// The LossCounts are lower bounds, because each member knows only of the files of which it lacks a fragment.
	LossCounts
	// MaxMembersPerDomain is the most members that a group loses with one failure domain.
	MaxMembersPerDomain int `json:"max_members_per_domain"`
	// TolerableLosses is a lower bound on the further nodes that any allocation can lose and stay readable.
	TolerableLosses int `json:"tolerable_losses"`
	// TolerableWriteLosses is the same for staying writable.
	TolerableWriteLosses int `json:"tolerable_write_losses"`
	// WorstDomain is the failure domain whose loss would now cost the most. It is zero if none would cost anything.
	WorstDomain DomainCost `json:"worst_domain,omitzero"`
	// DownNodes did not report.
	DownNodes []string `json:"down_nodes,omitempty"`
	// SlowNodes reported, run their timers or read their disks far later than the others.
	// One that is connected and did not report is in both lists.
	SlowNodes []string `json:"slow_nodes,omitempty"`
	// MovingGroups counts the groups with a slot that is being copied to another node, or whose former member still has it.
	MovingGroups int `json:"moving_groups"`
	// UnrebuildableFiles names up to 100 files for each node.
	UnrebuildableFiles []UnrebuildableFile `json:"unrebuildable_files,omitempty"`
	IsRepairPaused     bool                `json:"repair_paused,omitempty"`
	// Causes has the text of the Findings that are not notices.
	Causes []string `json:"causes,omitempty"`
	// Findings has up to MaxListedFindings of each kind and severity, the most severe first. It includes the notices.
	Findings      []Finding          `json:"findings,omitempty"`
	FindingCounts []FindingCount     `json:"finding_counts,omitempty"`
	Controllers   []ControllerStatus `json:"controllers"`
	// ClusterVersion is that of cluster.Map. Builds is in ascending order of version, and includes the nodes and gateways that are down.
	ClusterVersion wire.Version `json:"cluster_version"`
	Builds         []BuildCount `json:"builds"`
}

// DomainCost is an upper bound on what the loss of all nodes of a failure domain would cost.
type DomainCost struct {
	Name                  string `json:"name"`
	UnwritableAllocations int    `json:"unwritable_allocations"`
	UnreadableAllocations int    `json:"unreadable_allocations"`
}

const healthPollInterval = 200 * time.Millisecond

// GetStatus asks every node for a new report. It needs an admin key.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return call(ctx, c.transport, StatusEndpoint, &Empty{})
}

// waitForRepair postpones a health check that could not be healthy yet.
// It leaves half of the time until the deadline of ctx for that health check.
func (c *Client) waitForRepair(ctx context.Context) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	_ = send(ctx, c.transport, WaitForRepairEndpoint, &Empty{}) // GetStatus reports any lasting error.
}

// WaitUntilHealthy polls GetStatus. When ctx ends first, it returns the last
// status, or nil if there is none, and an error that wraps ctx.Err().
func (c *Client) WaitUntilHealthy(ctx context.Context) (*Status, error) {
	var last *Status
	for {
		c.waitForRepair(ctx)
		status, err := c.GetStatus(ctx)
		switch {
		case err == nil && status.Health == HealthHealthy:
			return status, nil
		case err == nil:
			last = status
		case ctx.Err() == nil && !isRetryable(err):
			return last, err
		}
		if !wait.Sleep(ctx, healthPollInterval) {
			return last, fmt.Errorf("cluster did not become healthy: %w", ctx.Err())
		}
	}
}
