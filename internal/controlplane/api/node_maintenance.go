package api

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// MinCompleteMembers is what each group must keep while nodes are stopped on purpose. Writes then survive one further failure.
	MinCompleteMembers = cluster.WriteQuorum + 1
	// MaxMaintenancePeriod bounds the effect of a mistyped or forgotten period.
	MaxMaintenancePeriod = 7 * 24 * time.Hour
)

// The calls for planned stops of nodes.
var (
	CheckStopEndpoint      = Endpoint[NodeSelection, StopCheck]{Path: "/v1/nodes/check-stop", Wait: 3 * time.Second}
	SetMaintenanceEndpoint = Endpoint[MaintenanceRequest, NodeMaintenance]{Path: "/v1/nodes/maintenance", IsWrite: true, Wait: 3 * time.Second}
)

// NodeSelection selects the named nodes, and all of a failure domain.
type NodeSelection struct {
	FailureDomain string   `json:"failure_domain,omitempty"`
	Names         []string `json:"nodes,omitempty"`
}

// MaintenanceRequest suspends the replacement of nodes for Period from now. A Period of 0 ends their maintenance.
type MaintenanceRequest struct {
	NodeSelection
	Period time.Duration `json:"period"`
}

// NodeMaintenance is the result of a MaintenanceRequest. Until is zero after an end.
type NodeMaintenance struct {
	Nodes []string  `json:"nodes"`
	Until time.Time `json:"until,omitzero"`
}

// StopCheck says whether each group keeps MinCompleteMembers without Nodes, and without those in maintenance.
type StopCheck struct {
	Nodes  []string `json:"nodes"`
	IsSafe bool     `json:"ok_to_stop"`
	// UnsafeGroups has up to MaxListedFindings of UnsafeGroupCount, with the fewest members first.
	UnsafeGroupCount int           `json:"unsafe_group_count"`
	UnsafeGroups     []UnsafeGroup `json:"unsafe_groups,omitempty"`
}

// UnsafeGroup is a group that would have too few complete members.
type UnsafeGroup struct {
	Group          cluster.GroupID `json:"group"`
	RemainingCount int             `json:"remaining_members"`
	// Selected names its members that would stop. Incomplete names the others that are down, behind or in maintenance.
	Selected   []string `json:"selected"`
	Incomplete []string `json:"incomplete,omitempty"`
}

// DescribeUnsafeStop requires a check that has failed.
func DescribeUnsafeStop(check *StopCheck) string {
	worst := check.UnsafeGroups[0]
	description := fmt.Sprintf("%s would have fewer than %d complete members; group %d would have %d without %s",
		FormatCount(check.UnsafeGroupCount, "group"), MinCompleteMembers, worst.Group, worst.RemainingCount, FormatNames(worst.Selected))
	if len(worst.Incomplete) > 0 {
		description += ", because these are down, behind or in maintenance: " + FormatNames(worst.Incomplete)
	}
	return description
}

// CheckStop asks the members of the nodes' groups. It changes nothing. This and SetMaintenance need an admin key.
func (c *Client) CheckStop(ctx context.Context, selection NodeSelection) (*StopCheck, error) {
	return call(ctx, c.transport, CheckStopEndpoint, &selection)
}

// SetMaintenance returns ErrInvalidArgument for a positive period if CheckStop would fail.
func (c *Client) SetMaintenance(ctx context.Context, request MaintenanceRequest) (*NodeMaintenance, error) {
	return call(ctx, c.transport, SetMaintenanceEndpoint, &request)
}
