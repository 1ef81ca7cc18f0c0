package controller

import (
	"context"
	"crypto/ed25519"
	"iter"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/security"
)

// labelPattern keeps process names and failure domains printable.
var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/-]{0,252}$`)

func validateLabel(field, value string) error {
	if !labelPattern.MatchString(value) {
		return control.NewError(control.ErrInvalidArgument, "%s %.80q must match %s", field, value, labelPattern)
	}
	return nil
}

func validateAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return control.NewError(control.ErrInvalidArgument, "advertise address %.80q must be a host:port that other machines can dial", address)
	}
	return nil
}

func (c *controller) joinCluster(ctx context.Context, _ caller, request *control.JoinRequest) (*control.JoinReply, error) {
	if request.Role != security.RoleNode && request.Role != security.RoleGateway {
		return nil, control.NewError(control.ErrPermission, "role %.40q cannot join", request.Role)
	}
	// A gateway may read the secret of every access key, so a node's token must not admit one.
	if !request.Secret.Equals(c.secrets.GetJoinToken(request.Role).Secret) {
		return nil, control.NewError(control.ErrPermission, "join token is wrong: a %s needs the %s file", request.Role, security.GetJoinTokenFileName(request.Role))
	}
	if len(request.PublicKey) != ed25519.PublicKeySize {
		return nil, control.NewError(control.ErrInvalidArgument, "public key has %d bytes, expected %d", len(request.PublicKey), ed25519.PublicKeySize)
	}
	if err := validateLabel("name", request.Name); err != nil {
		return nil, err
	}
	id, err := writeWithReply(ctx, c.writer, func(t *transaction) (uint32, error) { return t.assignID(request.Role, request.Name), nil })
	if err != nil {
		return nil, err
	}
	c.logger.Info("issuing a certificate", "role", request.Role, "name", request.Name, "id", *id)
	certificate, err := c.secrets.Authority.IssueCertificate(request.Role, *id, request.Name, request.PublicKey)
	return &control.JoinReply{Authority: c.secrets.Authority.GetCertificatePEM(), Certificate: certificate}, err
}

func formatNameKey(role security.Role, name string) string { return string(role) + "/" + name }

// scanJoined iterates over the names that have obtained a certificate for role, each with its latest ID.
// A certificate grants access even if its holder never registers.
func (s *state) scanJoined(role security.Role) iter.Seq2[string, uint32] {
	return func(yield func(string, uint32) bool) {
		for key, id := range s.ids {
			if name, hasRole := strings.CutPrefix(key, formatNameKey(role, "")); hasRole && !yield(name, *id) {
				return
			}
		}
	}
}

func (t *transaction) isRevoked(role security.Role, id uint32) bool {
	if role == security.RoleNode {
		return t.isRemoved(cluster.NodeID(id))
	}
	return isGatewayRemoved(t.gateways.get(cluster.GatewayID(id)))
}

// assignID gives the name of a removed process a new ID, so that its old certificates stay invalid.
func (t *transaction) assignID(role security.Role, name string) (id uint32) {
	if stored := t.ids.get(formatNameKey(role, name)); stored != nil && !t.isRevoked(role, *stored) {
		return *stored
	}
	if role == security.RoleNode {
		t.header.LastNodeID++
		id = uint32(t.header.LastNodeID)
	} else {
		t.header.LastGatewayID++
		id = uint32(t.header.LastGatewayID)
	}
	t.ids.put(formatNameKey(role, name), id)
	return id
}

// checkJoined refuses a certificate from an earlier state of the controllers, whose ID may now be another's.
func (t *transaction) checkJoined(peer security.Peer) error {
	if id := t.ids.get(formatNameKey(peer.Role, peer.Name)); id == nil || *id != peer.ID {
		return control.NewError(control.ErrPermission, "controllers have no record of %s with ID %d; their data directories may have been lost", peer, peer.ID)
	}
	return nil
}

func (c *controller) registerGateway(ctx context.Context, from caller, request *control.GatewayRegistration) (*control.Empty, error) {
	if err := validateAddress(request.Address); err != nil {
		return nil, err
	}
	c.liveness.recordHeartbeat(getProcess(from))
	gateway := cluster.Gateway{ID: cluster.GatewayID(from.ID), Name: from.Name, Address: request.Address, Up: true}
	return &control.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		if err := t.checkJoined(from.Peer); err != nil {
			return err
		}
		if t.isRevoked(from.Role, from.ID) {
			return newRemovedError(from.Role, from.Name)
		}
		t.gateways.put(gateway.ID, gateway)
		return nil
	})
}

func (c *controller) registerNode(ctx context.Context, from caller, request *control.NodeRegistration) (*control.RegistrationReply, error) {
	if err := validateRegistration(request); err != nil {
		return nil, err
	}
	node := cluster.Node{
		ID: cluster.NodeID(from.ID), Name: from.Name, Address: request.Address,
		FailureDomain: request.FailureDomain, CapacityBytes: request.CapacityBytes, Up: true,
	}
	reply, err := writeWithReply(ctx, c.writer, func(t *transaction) (control.RegistrationReply, error) {
		if err := t.checkJoined(from.Peer); err != nil {
			return control.RegistrationReply{}, err
		}
		lostState, err := t.startIncarnation(node, request.Proof)
		if err == nil {
			c.liveness.recordHeartbeat(getProcess(from))
		}
		return control.RegistrationReply{LostState: lostState}, err
	})
	if err == nil && reply.LostState {
		c.logger.Warn("node returned with an empty or old disk, and rejoins its groups", "node", node.Name)
	}
	return reply, err
}

func validateRegistration(request *control.NodeRegistration) error {
	if request.CapacityBytes <= 0 || request.Proof.Incarnation == 0 {
		return control.NewError(control.ErrInvalidArgument, "capacity %d and incarnation %d must be positive", request.CapacityBytes, request.Proof.Incarnation)
	}
	if err := validateLabel("failure domain", request.FailureDomain); err != nil {
		return err
	}
	return validateAddress(request.Address)
}

// startIncarnation judges the proof. New epochs are committed together with the
// incarnation, so no crash can leave lost state recorded as current without them.
func (t *transaction) startIncarnation(node cluster.Node, proof control.StartupProof) (lostState bool, err error) {
	if t.isRemoved(node.ID) {
		return false, newRemovedError(security.RoleNode, node.Name)
	}
	if recorded := t.disks.get(node.ID); recorded == nil && proof.Previous != 0 {
		// The node would take the absence of its groups from the map as permission to erase them.
		return false, control.NewError(control.ErrPermission, "controllers have no record of the disk of node %q; their data directories may have been lost", node.Name)
	} else if recorded != nil {
		node.State = t.nodes.get(node.ID).State
		isSameDisk := recorded.Incarnation == proof.Previous || recorded.Incarnation == proof.Incarnation
		lostState = !isSameDisk || proof.Position < recorded.Position
	}
	if lostState {
		// Two machines that were given one name must not take turns resetting its slots.
		if running := t.nodes.get(node.ID); running.Up && running.Address != node.Address {
			return false, control.NewError(control.ErrUnavailable, "node %q is running at %s with another disk", node.Name, running.Address)
		}
		if err := t.checkVoteIsDispensable(node); err != nil {
			return false, err
		}
		t.raiseJoinEpochs(node.ID)
	}
	t.putNode(node)
	t.disks.put(node.ID, proof.DiskPosition)
	return lostState, nil
}

// checkVoteIsDispensable makes a node with lost state wait while it would be the fifth non-voting member of a group.
// Five voters can admit nobody, and a registration makes the node's previous disk old, although that may merely be unmounted.
// A group with more non-voting members is one whose loss an operator has accepted.
func (t *transaction) checkVoteIsDispensable(node cluster.Node) error {
	for group := range t.groups.scan(t.base.groupsByNode[node.ID]) {
		nonVoting := group.Joining
		for slot, member := range group.Members {
			if t.isRemoved(member.Node) {
				nonVoting.Add(cluster.Slot(slot))
			}
		}
		slot, isMember := group.FindSlot(node.ID)
		if isMember && !nonVoting.Has(slot) && nonVoting.Count() == maxReplacedCount && t.base.countAllocations(group.ID) > 0 {
			return control.NewError(control.ErrUnavailable,
				"node %q has an empty or old disk, and %d other members of group %d do not vote yet. Check that its disk is mounted; if that is lost too, accept the loss with `ostraka nodes remove --force`",
				node.Name, maxReplacedCount, group.ID)
		}
	}
	return nil
}

// raiseJoinEpochs makes the node a joining member of each of its groups.
func (t *transaction) raiseJoinEpochs(id cluster.NodeID) {
	for _, group := range slices.Collect(t.groups.scan(t.base.groupsByNode[id])) {
		if slot, isMember := group.FindSlot(id); isMember {
			raised := *group
			admitMember(&raised, cluster.SlotHolder{Node: id, Slot: slot})
			t.groups.put(raised.ID, raised)
		}
	}
}

func (c *controller) recordPosition(ctx context.Context, from caller, request *control.DiskPosition) (*control.Empty, error) {
	id := cluster.NodeID(from.ID)
	return &control.Empty{}, c.writer.writeDeferred(ctx, func(t *transaction) error {
		recorded := t.disks.get(id)
		if err := checkIncarnation(from, recorded, request.Incarnation); err != nil {
			return err
		}
		if request.Position > recorded.Position {
			t.disks.put(id, *request)
		}
		return nil
	})
}

func checkIncarnation(from caller, recorded *control.DiskPosition, incarnation uint64) error {
	if recorded == nil || recorded.Incarnation != incarnation {
		return control.NewError(control.ErrSuperseded, "incarnation %x of %s is not the registered one", incarnation, from.Peer)
	}
	return nil
}

// verifyIncarnation synchronizes the mirror before it fails, because ErrSuperseded stops the node.
func (c *controller) verifyIncarnation(ctx context.Context, from caller, incarnation uint64) error {
	check := func(s *state) error { return checkIncarnation(from, s.disks[cluster.NodeID(from.ID)], incarnation) }
	if readState(c.mirror, check) == nil {
		return nil
	}
	if err := c.mirror.synchronize(ctx); err != nil {
		return err
	}
	return readState(c.mirror, check)
}
