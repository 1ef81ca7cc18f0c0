package server

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) joinCluster(ctx context.Context, from caller, request *api.JoinRequest) (*api.JoinReply, error) {
	if request.Role != security.RoleNode && request.Role != security.RoleGateway {
		return nil, api.NewError(api.ErrPermission, "role %.40q cannot join", request.Role)
	}
	// A gateway may read the secret of every access key, so a node's token must not admit one.
	if !request.Secret.Equals(c.secrets.GetJoinToken(request.Role).Secret) {
		return nil, api.NewError(api.ErrPermission, "join token is wrong: a %s needs the %s file",
			request.Role, security.GetJoinTokenFileName(request.Role))
	}
	if len(request.PublicKey) != ed25519.PublicKeySize {
		return nil, api.NewError(api.ErrInvalidArgument, "public key has %d bytes, expected %d", len(request.PublicKey), ed25519.PublicKeySize)
	}
	if err := state.ValidateLabel("name", request.Name); err != nil {
		return nil, err
	}
	// A node that has lost its disk has no position to show. It counts all the same, or five of them would keep each other out.
	known := etcdmember.ReadState(c.mirror, func(s *state.State) *state.NameRecord {
		return s.Names[state.FormatNameKey(security.RoleNode, request.Name)]
	})
	if request.Role == security.RoleNode && known != nil {
		if _, err := c.addVerifier(ctx, recovery.Call{Node: cluster.NodeID(known.ID)}); err != nil {
			return nil, err
		}
	}
	if err := c.checkBuildMayStart(from, state.ProcessName{Role: request.Role, Name: request.Name}); err != nil {
		return nil, err
	}
	id, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (uint32, error) { return c.recordJoin(t, request) })
	if err != nil {
		return nil, err
	}
	c.logger.Info("issuing a certificate", "role", request.Role, "name", request.Name, "id", *id)
	certificate, err := c.secrets.Authority.IssueCertificate(request.Role, *id, request.Name, request.PublicKey)
	return &api.JoinReply{Authority: c.secrets.Authority.GetCertificatePEM(), Certificate: certificate}, err
}

// recordJoin binds the name to the request's public key, and returns its ID.
func (c *controller) recordJoin(t *state.Transaction, request *api.JoinRequest) (uint32, error) {
	// A node with its own store needs a certificate to be heard at all, as after a start on an unmounted directory.
	if err := recovery.ReplaceCertificate.CheckTransaction(t); err != nil && !hasOwnStore(t, request) {
		return 0, err
	}
	if err := checkStoreOwner(t, request); err != nil {
		return 0, err
	}
	key := state.FormatNameKey(request.Role, request.Name)
	record := state.NameRecord{PublicKey: request.PublicKey}
	if stored := t.Names.Get(key); stored != nil {
		switch {
		case bytes.Equal(stored.PublicKey, request.PublicKey):
			return stored.ID, nil
		case t.Base.ReplacedKeys[string(request.PublicKey)]:
			return 0, state.NewReplacedError(request.Role, request.Name)
		case t.IsRevoked(request.Role, stored.ID):
			// The name gets a new ID, so that the removed one stays invalid.
			record.ReplacedKeys = stored.ReplacedKeys
		case c.isRunning(t, state.Process{Role: request.Role, ID: stored.ID}):
			return 0, api.NewError(api.ErrUnavailable, "%s %q is running with another certificate", request.Role, request.Name)
		case stored.PublicKey == nil:
			// A recovery has learned the name from the node's peers.
			record.ID, record.ReplacedKeys = stored.ID, stored.ReplacedKeys
		default:
			record.ID, record.ReplacedKeys = stored.ID, append(slices.Clip(stored.ReplacedKeys), stored.PublicKey)
		}
	}
	if record.ID == 0 {
		if err := recovery.AssumeAbsence.CheckTransaction(t); err != nil {
			return 0, err
		}
		record.ID = t.AssignID(request.Role)
	}
	t.Names.Put(key, record)
	return record.ID, nil
}

// isRunning is false as soon as the process's heartbeat has lost its connection.
func (c *controller) isRunning(t *state.Transaction, p state.Process) bool {
	node, gateway := t.Nodes.Get(cluster.NodeID(p.ID)), t.Gateways.Get(cluster.GatewayID(p.ID))
	wasUp := (p.Role == security.RoleNode && node != nil && node.Up) || (p.Role == security.RoleGateway && gateway != nil && gateway.Up)
	return c.health.Liveness.IsUp(p, wasUp, time.Now().Add(health.DisconnectTimeout))
}

// confirmCertificate also refuses a certificate that a recovery did not list as replaced, so that its holder obtains a new one.
// A state that may be old does not judge: its nodes must be heard before any of them can join.
func (c *controller) confirmCertificate(_ context.Context, from caller, _ *api.Empty) (*api.Empty, error) {
	if err := c.checkBuildMayStart(from, state.ProcessName{Role: from.Role, Name: from.Name}); err != nil {
		return nil, err
	}
	isReplaced := etcdmember.ReadState(c.mirror, func(s *state.State) bool {
		return recovery.ReplaceCertificate.IsPermitted(s) &&
			errors.Is(recovery.AdoptCertificate(state.NewTransaction(s, nil), from.Peer), api.ErrCertificateReplaced)
	})
	if isReplaced {
		return nil, state.NewReplacedError(from.Role, from.Name)
	}
	return &api.Empty{}, nil
}

// checkJoined accepts a certificate that the state has no record of only once the nodes have had their say on who holds its name and ID.
func checkJoined(t *state.Transaction, peer security.Peer) error {
	record := t.Names.Get(state.FormatNameKey(peer.Role, peer.Name))
	if record != nil && record.ID == peer.ID && bytes.Equal(record.PublicKey, peer.PublicKey[:]) {
		return nil
	}
	if len(t.Base.Nodes) == 0 {
		return api.NewError(api.ErrUnavailable, "the controllers have no record of %s or of any node, and wait for a node that has its data",
			peer)
	}
	operation := recovery.AssumeAbsence
	if record != nil && record.ID == peer.ID && record.PublicKey == nil {
		// The nodes have supplied the name and its ID, so only a revocation can stand against the certificate.
		operation = recovery.UseKeys
	}
	if err := operation.CheckTransaction(t); err != nil {
		return err
	}
	return recovery.AdoptCertificate(t, peer)
}
