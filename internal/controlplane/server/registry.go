package server

import (
	"cmp"
	"context"
	"math"
	"net"
	"regexp"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// labelPattern keeps process names and failure domains printable.
var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/-]{0,252}$`)

func validateLabel(field, value string) error {
	if !labelPattern.MatchString(value) {
		return api.NewError(api.ErrInvalidArgument, "%s %.80q must match %s", field, value, labelPattern)
	}
	return nil
}

func validateAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return api.NewError(api.ErrInvalidArgument, "advertise address %.80q must be a host:port that other machines can dial", address)
	}
	return nil
}

func (c *controller) registerNode(ctx context.Context, from caller, request *api.NodeRegistration) (*api.RegistrationReply, error) {
	if err := validateRegistration(request); err != nil {
		return nil, err
	}
	if err := c.admitPosition(ctx, from, request.Position); err != nil {
		return nil, err
	}
	node := cluster.Node{
		ID: cluster.NodeID(from.ID), Name: from.Name, Address: request.Address, Incarnation: request.Proof.Incarnation,
		FailureDomain: request.FailureDomain, CapacityBytes: request.CapacityBytes, Up: true, Build: from.build,
	}
	isNew := readState(c.mirror, func(s *state) bool { return s.nodes[node.ID] == nil })
	if isNew {
		if err := c.checkJoinHasWitnesses(ctx, node.Name); err != nil {
			c.refusals.recordResult(node.ID, err)
			return nil, err
		}
	}
	isRunning := c.findRunningPeers(ctx, node.ID, request.Proof)
	reply, err := writeWithReply(ctx, c.writer, func(t *transaction) (api.RegistrationReply, error) {
		if err := t.checkJoined(from.Peer); err != nil {
			return api.RegistrationReply{}, err
		}
		if err := t.checkDiskMayBeAbandoned(node, request.Proof, &c.abandonedDisks); err != nil {
			return api.RegistrationReply{}, err
		}
		lostState, err := t.startIncarnation(node, request.Proof, isRunning)
		if err == nil {
			c.liveness.recordHeartbeat(ctx, getProcess(from))
			c.repairing.addNode(node.ID)
		}
		return api.RegistrationReply{LostState: lostState}, err
	})
	c.refusals.recordResult(node.ID, err)
	if err == nil && reply.LostState {
		c.logger.Warn("node returned with an empty or old disk, and rejoins its groups", "node", node.Name)
	}
	if err == nil && isNew {
		c.runWitnessRound(ctx, &c.witnessRounds.all, math.MaxInt)
	}
	return reply, err
}

func validateRegistration(request *api.NodeRegistration) error {
	if request.CapacityBytes <= 0 || request.Proof.Incarnation == 0 {
		return api.NewError(api.ErrInvalidArgument, "capacity %d and incarnation %d must be positive",
			request.CapacityBytes, request.Proof.Incarnation)
	}
	if err := validateLabel("failure domain", request.FailureDomain); err != nil {
		return err
	}
	return validateAddress(request.Address)
}

// hasLostState takes the disk's record. After a recovery, that is the latest that the node or any of its peers has witnessed.
func hasLostState(recorded *api.DiskPosition, proof api.StartupProof) bool {
	if recorded == nil {
		return false
	}
	isSameDisk := recorded.Incarnation == proof.Previous || recorded.Incarnation == proof.Incarnation
	return !isSameDisk || proof.Position < recorded.Position
}

// findRunningPeers asks the peers of a node with lost state for a report, which includes a sync.
// A heartbeat is no proof: its lease outlasts a power cut, and it continues on a hung disk.
func (c *controller) findRunningPeers(ctx context.Context, id cluster.NodeID, proof api.StartupProof) func(cluster.NodeID) bool {
	reports := c.reports.collectReports(ctx, readState(c.mirror, func(s *state) map[cluster.NodeID]*api.ReportRequest {
		if !hasLostState(s.disks[id], proof) {
			return nil
		}
		requests := map[cluster.NodeID]*api.ReportRequest{}
		for _, group := range s.groupsByNode[id] {
			for _, member := range group.Members {
				if member.Node != id && c.liveness.isConnected(member.Node) {
					requests[member.Node] = &api.ReportRequest{IsRepairOnly: true}
				}
			}
		}
		return requests
	})).reports
	return func(peer cluster.NodeID) bool { return reports[peer].NodeReport != nil }
}

// startIncarnation judges the proof. New epochs are committed together with the
// incarnation, so no crash can leave lost state recorded as current without them.
func (t *transaction) startIncarnation(
	node cluster.Node, proof api.StartupProof, isRunning func(cluster.NodeID) bool,
) (lostState bool, err error) {
	if t.isRemoved(node.ID) {
		return false, newRemovedError(security.RoleNode, node.Name)
	}
	if err := t.checkDiskCanBeJudged(node.ID); err != nil {
		return false, err
	}
	if err := checkClusterVersion("node "+node.Name, node.Build, t.header.ClusterVersion); err != nil {
		return false, err
	}
	stored := t.nodes.get(node.ID)
	if stored != nil {
		node.State = stored.State
	}
	recorded := t.disks.get(node.ID)
	lostState = hasLostState(recorded, proof)
	proof.IsFirstDisk = (stored == nil && proof.Previous == 0) || (recorded != nil && recorded.IsFirstDisk && !lostState)
	if lostState {
		// Two machines that were given one name must not take turns resetting its slots.
		if stored.Up && stored.Address != node.Address {
			return false, api.NewError(api.ErrUnavailable, "node %q is running at %s with another disk", node.Name, stored.Address)
		}
		if err := t.checkGroupsAreConfirmed(node.ID); err != nil {
			return false, err
		}
		if err := cmp.Or(t.checkVoteIsDispensable(node, isRunning), t.checkGroupsAreKnown(node)); err != nil {
			return false, err
		}
		t.raiseEpochs(node.ID, readmitNode)
	} else if stored != nil && stored.Address != node.Address {
		t.raiseEpochs(node.ID, (*cluster.Group).FenceProcess)
	}
	t.keepProvisionalProof(node.ID, proof)
	t.putNode(node)
	proof.Serial, t.header.ChangeSerial = t.getChangeSerial(), t.getChangeSerial()
	proof.LostStateSerial = t.getLostStateSerial(node.ID)
	if lostState {
		proof.LostStateSerial = proof.Serial
	}
	t.disks.put(node.ID, proof.DiskPosition)
	return lostState, nil
}

func (t *transaction) getLostStateSerial(id cluster.NodeID) uint64 {
	return cmp.Or(t.disks.get(id), &api.DiskPosition{}).LostStateSerial
}

// checkVoteIsDispensable makes a node with lost state wait until DataCount other members of each of its groups run and vote.
// Five voters can admit nobody, and a registration makes the node's previous disk old, although that may merely be unmounted.
// A member that is down does not count, because its disk may be lost.
func (t *transaction) checkVoteIsDispensable(node cluster.Node, isRunning func(cluster.NodeID) bool) error {
	for group := range t.groups.scan(t.base.groupsByNode[node.ID]) {
		nonVoting := t.getNonVotingSlots(group)
		slot, isMember := group.FindSlot(node.ID)
		isLossAccepted := nonVoting.Count() > maxReplacedCount
		isKnownEmpty := !t.header.IsIncomplete && !t.hasAllocations(group.ID)
		if !isMember || nonVoting.Has(slot) || isLossAccepted || isKnownEmpty {
			continue
		}
		voterCount := 0
		for other := range (cluster.AllSlots &^ nonVoting).All() {
			if other != slot && isRunning(group.Members[other].Node) {
				voterCount++
			}
		}
		if voterCount < cluster.DataCount {
			return api.NewError(api.ErrUnavailable,
				"node %q has an empty or old disk, and %d other members of group %d do not vote yet. Start those that are down, and "+
					"check that the disks are mounted; if 5 are lost, accept the loss with `ostraka nodes remove --force`",
				node.Name, cluster.MemberCount-1-voterCount, group.ID)
		}
	}
	return nil
}

// checkGroupsAreKnown makes a node with lost state wait while it may vote in a group that checkVoteIsDispensable cannot see.
func (t *transaction) checkGroupsAreKnown(node cluster.Node) error {
	if !t.header.IsIncomplete || t.header.HasAllGroups {
		return nil
	}
	return newUnknownGroupError(node.Name)
}

func newUnknownGroupError(name string) error {
	return api.NewError(api.ErrUnavailable,
		"node %q has an empty or old disk, and may be in a group that only unheard nodes know. Check that the disks are mounted, and "+
			"start the nodes that are down; to give up the previous disks, run `ostraka cluster finish-recovery --force`", name)
}

func (c *controller) recordPosition(ctx context.Context, from caller, request *api.DiskPosition) (*api.Empty, error) {
	id := cluster.NodeID(from.ID)
	return &api.Empty{}, c.writer.writeDeferred(ctx, func(t *transaction) error {
		recorded := t.disks.get(id)
		if err := checkIncarnation(from, recorded, request.Incarnation); err != nil {
			return err
		}
		if request.Position > recorded.Position {
			advanced := *recorded
			advanced.Position = request.Position
			t.disks.put(id, advanced)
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
	return c.mirror.verify(ctx, func(s *state) error { return checkIncarnation(from, s.disks[cluster.NodeID(from.ID)], incarnation) })
}
