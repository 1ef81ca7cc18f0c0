package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// inspectTimeout is the time after which a silent member counts as down.
const inspectTimeout = 2 * time.Second

// The values of MemberReport.State.
const (
	memberVoting  = "voting"
	memberJoining = "joining"
	memberDown    = "down"
)

// Inspection is each member's own account of an allocation, by slot.
type Inspection struct {
	Members []MemberReport `json:"members"`
	// DataGroups has the other groups that store content of the allocation.
	DataGroups []DataGroupReport `json:"data_groups,omitempty"`
}

// DataGroupReport is each member's account of an allocation's content in another group. Versions count the changes of that content.
type DataGroupReport struct {
	Group   uint32         `json:"group"`
	Members []MemberReport `json:"members"`
}

// MemberReport describes one member's replica.
type MemberReport struct {
	Node string `json:"node"`
	// State is "voting", "joining" or "down".
	State string `json:"state"`
	// Version and HistoryHash are those of the committed history.
	Version          uint64 `json:"version"`
	HistoryHash      string `json:"history_hash"`
	TentativeBatches uint64 `json:"tentative_batches"`
	MissingFragments uint64 `json:"missing_fragments"`
	// Error says why a member is down.
	Error string `json:"error,omitempty"`
}

// Inspect asks each member directly. It changes nothing, and needs no quorum.
func (a *Allocation) Inspect(ctx context.Context) (Inspection, error) {
	inspected, err := a.inspectAllGroups(ctx)
	return inspected.Inspection, a.wrapError("inspect", "", err)
}

// inspectAllGroups is inspectMembers with the data groups.
func (a *Allocation) inspectAllGroups(ctx context.Context) (inspectedGroup, error) {
	inspected, err := a.inspectMembers(ctx)
	var inspections errgroup.Group
	if len(inspected.locations) > 0 {
		inspected.DataGroups = make([]DataGroupReport, len(inspected.locations))
	}
	for index, location := range inspected.locations {
		inspections.Go(func() error {
			if err := a.getEngine().GetControl().LoadGroupOf(ctx, location.ID); err != nil {
				return err
			}
			data, err := a.inspectGroup(ctx, location.ID)
			inspected.DataGroups[index] = DataGroupReport{Group: uint32(location.ID.Group), Members: data.Members}
			return err
		})
	}
	err = cmp.Or(err, inspections.Wait())
	return inspected, err
}

type memberReply struct {
	slot  int
	reply wire.InspectReply
	err   error
}

// inspectedGroup is an Inspection with the allocation and the group that it describes.
type inspectedGroup struct {
	Inspection
	id    cluster.AllocationID
	group *cluster.Group
	// locations is the longest list that a member has reported.
	locations []history.Location
}

func (a *Allocation) inspectMembers(ctx context.Context) (inspectedGroup, error) {
	id, err := a.getHandle().ResolveID(ctx, AccessRead)
	if err != nil {
		return inspectedGroup{}, err
	}
	return a.inspectGroup(ctx, id)
}

func (a *Allocation) inspectGroup(ctx context.Context, id cluster.AllocationID) (inspectedGroup, error) {
	group := a.getEngine().GetControl().GetGroup(id.Group)
	if group == nil {
		return inspectedGroup{}, fmt.Errorf("%w: the cluster map lacks group %d", ErrUnavailable, id.Group)
	}
	clusterMap := a.getEngine().GetControl().GetMap()
	members := make([]MemberReport, cluster.MemberCount)
	for slot, member := range group.Members {
		node := cmp.Or(clusterMap.Nodes[member.Node], &cluster.Node{Name: fmt.Sprintf("node ID %d", member.Node)})
		members[slot] = MemberReport{Node: node.Name, State: memberDown, Error: fmt.Sprintf("no reply within %v", inspectTimeout)}
	}
	inspected := inspectedGroup{Inspection: Inspection{Members: members}, id: id, group: group}
	if err := inspected.collectReports(ctx, a.askMembers(group, id)); err != nil {
		return inspectedGroup{}, err
	}
	return inspected, nil
}

// isLost reports whether the allocation can never commit again: a removed
// node does not return, and admitting a joining member needs DataCount votes.
func (a *Allocation) isLost(ctx context.Context, id cluster.AllocationID) bool {
	clusterMap := a.getEngine().GetControl().GetMap()
	lacksVoters := func(group *cluster.Group, joining cluster.SlotSet) bool {
		voting := cluster.AllSlots &^ joining
		for slot, member := range group.Members {
			if clusterMap.IsRemoved(member.Node) {
				voting.Remove(cluster.Slot(slot))
			}
		}
		return voting.Count() < cluster.DataCount
	}
	// The map has every member that may be joining. An inspection waits for the silent ones, which would delay an ordinary refusal.
	if group := clusterMap.Groups[id.Group]; group == nil || !lacksVoters(group, group.Joining) {
		return false
	}
	inspection, err := a.inspectGroup(ctx, id)
	var joining cluster.SlotSet
	for slot, member := range inspection.Members {
		if member.State == memberJoining {
			joining.Add(cluster.Slot(slot))
		}
	}
	return err == nil && lacksVoters(inspection.group, joining)
}

// askMembers returns a channel that receives one reply or error for each member.
func (a *Allocation) askMembers(group *cluster.Group, id cluster.AllocationID) <-chan *memberReply {
	replies := make(chan *memberReply, cluster.MemberCount)
	for slot, member := range group.Members {
		received, request := &memberReply{slot: slot}, &wire.Inspect{Allocation: id}
		a.getEngine().GetNodePool().Call(member.Node, wire.ClassForeground, request, &received.reply, func(err error) {
			received.err = wire.GetReplyError(received.reply.Status, err)
			replies <- received
		})
	}
	return replies
}

func (g *inspectedGroup) collectReports(ctx context.Context, replies <-chan *memberReply) error {
	members, timeout, deniedCount := g.Members, time.After(inspectTimeout), 0
	for range members {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return nil
		case received := <-replies:
			if errors.Is(received.err, wire.ErrPermission) {
				deniedCount++
				if deniedCount > cluster.MemberCount-cluster.DataCount {
					return received.err
				}
			}
			members[received.slot] = makeMemberReport(members[received.slot].Node, received)
			if received.err == nil && len(received.reply.Locations) > len(g.locations) {
				g.locations = received.reply.Locations
			}
		}
	}
	return nil
}

func makeMemberReport(node string, received *memberReply) MemberReport {
	if received.err != nil {
		return MemberReport{Node: node, State: memberDown, Error: received.err.Error()}
	}
	reply, state := &received.reply, memberJoining
	if reply.Voting {
		state = memberVoting
	}
	return MemberReport{
		Node: node, State: state, Version: reply.Committed.Version, HistoryHash: reply.Committed.Hash.String(),
		TentativeBatches: reply.TentativeBatches, MissingFragments: reply.MissingFragments,
	}
}
