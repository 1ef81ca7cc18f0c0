package server

import (
	"cmp"
	"context"
	"math"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) registerNode(ctx context.Context, from caller, request *api.NodeRegistration) (*api.RegistrationReply, error) {
	if err := validateRegistration(request); err != nil {
		return nil, err
	}
	if err := c.admitNodeCall(ctx, recovery.DescribeRegistration(cluster.NodeID(from.ID), request), request.Position); err != nil {
		return nil, err
	}
	node := cluster.Node{
		ID: cluster.NodeID(from.ID), Name: from.Name, Address: request.Address, Incarnation: request.Proof.Incarnation,
		FailureDomain: request.FailureDomain, CapacityBytes: request.CapacityBytes, Up: true, Build: from.build, RunID: request.RunID,
	}
	isNew := etcdmember.ReadState(c.mirror, func(s *state.State) bool { return s.Nodes[node.ID] == nil })
	if isNew {
		if err := c.checkJoinHasRecorders(ctx, node.Name); err != nil {
			c.health.Refusals.RecordResult(node.ID, err)
			return nil, err
		}
	}
	isRunning := c.findRunningPeers(ctx, node.ID, request.Proof)
	isPresent, endAddressChange := c.beginAddressChange(ctx, node)
	reply, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.RegistrationReply, error) {
		if err := cmp.Or(checkJoined(t, from.Peer), membership.CheckAddressChange(t, node, isPresent)); err != nil {
			return api.RegistrationReply{}, err
		}
		lostState, err := membership.StartIncarnation(t, node, request.Proof, isRunning)
		if err == nil {
			c.health.Liveness.RecordHeartbeat(getProcess(from), getConnection(ctx).remoteAddress)
			c.health.Repairing.AddNode(node.ID)
		}
		return api.RegistrationReply{LostState: lostState}, err
	})
	endAddressChange()
	c.health.Refusals.RecordResult(node.ID, err)
	if err == nil && reply.LostState {
		c.logger.Warn("node returned with an empty or old disk, and rejoins its groups", "node", node.Name)
	}
	if err == nil && isNew {
		c.runSyncRound(ctx, &c.syncRounds.all, math.MaxInt)
	}
	return reply, err
}

func validateRegistration(request *api.NodeRegistration) error {
	if request.CapacityBytes <= 0 || request.Proof.Incarnation == 0 {
		return api.NewError(api.ErrInvalidArgument, "capacity %d and incarnation %d must be positive",
			request.CapacityBytes, request.Proof.Incarnation)
	}
	if err := state.ValidateLabel("failure domain", request.FailureDomain); err != nil {
		return err
	}
	return state.ValidateAddress(request.Address)
}

// findRunningPeers asks the peers of a node with lost state for a report, which includes a sync.
// A heartbeat is no proof: its lease outlasts a power cut, and it continues on a hung disk.
func (c *controller) findRunningPeers(ctx context.Context, id cluster.NodeID, proof api.StartupProof) func(cluster.NodeID) bool {
	reports := c.health.Reports.CollectReports(ctx, etcdmember.ReadState(c.mirror, func(s *state.State) map[cluster.NodeID]*api.ReportRequest {
		if !recovery.HasLostState(s.Disks[id], proof) {
			return nil
		}
		requests := map[cluster.NodeID]*api.ReportRequest{}
		for _, group := range s.GroupsByNode[id] {
			for _, member := range group.Members {
				if member.Node != id && c.health.Liveness.IsConnected(member.Node) {
					requests[member.Node] = &api.ReportRequest{IsRepairOnly: true}
				}
			}
		}
		return requests
	})).Reports
	return func(peer cluster.NodeID) bool { return reports[peer].NodeReport != nil }
}

func (c *controller) recordPosition(ctx context.Context, from caller, request *api.DiskPosition) (*api.Empty, error) {
	id := cluster.NodeID(from.ID)
	return &api.Empty{}, c.writer.WriteDeferred(ctx, func(t *state.Transaction) error {
		recorded := t.Disks.Get(id)
		if err := checkIncarnation(from, recorded, request.Incarnation); err != nil {
			return err
		}
		if request.Position > recorded.Position {
			advanced := *recorded
			advanced.Position = request.Position
			t.Disks.Put(id, advanced)
		}
		return nil
	})
}

func checkIncarnation(from caller, recorded *api.DiskPosition, incarnation uint64) error {
	if recorded == nil || recorded.Incarnation != incarnation {
		return api.NewError(api.ErrSuperseded, "incarnation %x of %s is not the registered one: another process has registered with its name",
			incarnation, from.Peer)
	}
	return nil
}

func (c *controller) verifyIncarnation(ctx context.Context, from caller, incarnation uint64) error {
	return c.mirror.Verify(ctx, func(s *state.State) error {
		return checkIncarnation(from, s.Disks[cluster.NodeID(from.ID)], incarnation)
	})
}
