package server

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// nameRecord is what a node's or gateway's name stands for. Only its latest certificate is valid.
type nameRecord struct {
	ID        uint32 `json:"id"`
	PublicKey []byte `json:"public_key"`
	// ReplacedKeys has the public keys of the earlier certificates, which every process refuses.
	ReplacedKeys [][]byte `json:"replaced_keys,omitempty"`
}

func (c *controller) joinCluster(ctx context.Context, _ caller, request *api.JoinRequest) (*api.JoinReply, error) {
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
	if err := validateLabel("name", request.Name); err != nil {
		return nil, err
	}
	// A node that has lost its disk has no position to show. It counts all the same, or five of them would keep each other out.
	known := readState(c.mirror, func(s *state) *nameRecord { return s.names[formatNameKey(security.RoleNode, request.Name)] })
	if request.Role == security.RoleNode && known != nil {
		shown := evidenceCall
		// The store has seen no map since this state replaced its certificate, so the state includes its position.
		isReplaced := slices.ContainsFunc(known.ReplacedKeys, func(key []byte) bool { return bytes.Equal(key, request.PreviousKey) })
		if isReplaced && slices.Contains(request.StoreOwnerIDs, known.ID) {
			shown = evidencePosition
		}
		if _, err := c.addVerifier(ctx, cluster.NodeID(known.ID), shown); err != nil {
			return nil, err
		}
	}
	id, err := writeWithReply(ctx, c.writer, func(t *transaction) (uint32, error) { return c.recordJoin(t, request) })
	if err != nil {
		return nil, err
	}
	c.logger.Info("issuing a certificate", "role", request.Role, "name", request.Name, "id", *id)
	certificate, err := c.secrets.Authority.IssueCertificate(request.Role, *id, request.Name, request.PublicKey)
	return &api.JoinReply{Authority: c.secrets.Authority.GetCertificatePEM(), Certificate: certificate}, err
}

// recordJoin binds the name to the request's public key, and returns its ID.
func (c *controller) recordJoin(t *transaction, request *api.JoinRequest) (uint32, error) {
	if err := t.checkRecovered(); err != nil {
		return 0, err
	}
	if err := t.checkStoreOwner(request); err != nil {
		return 0, err
	}
	key := formatNameKey(request.Role, request.Name)
	record := nameRecord{PublicKey: request.PublicKey}
	if stored := t.names.get(key); stored != nil {
		switch {
		case bytes.Equal(stored.PublicKey, request.PublicKey):
			return stored.ID, nil
		case t.base.replacedKeys[string(request.PublicKey)]:
			return 0, newReplacedError(request.Role, request.Name)
		case t.isRevoked(request.Role, stored.ID):
			// The name gets a new ID, so that the removed one stays invalid.
			record.ReplacedKeys = stored.ReplacedKeys
		case c.isRunning(t, process{request.Role, stored.ID}):
			return 0, api.NewError(api.ErrUnavailable, "%s %q is running with another certificate", request.Role, request.Name)
		case stored.PublicKey == nil:
			// A recovery has learned the name from the node's peers.
			record.ID, record.ReplacedKeys = stored.ID, stored.ReplacedKeys
		default:
			record.ID, record.ReplacedKeys = stored.ID, append(slices.Clip(stored.ReplacedKeys), stored.PublicKey)
		}
	}
	if record.ID == 0 {
		if err := t.checkCurrent(); err != nil {
			return 0, err
		}
		record.ID = t.assignID(request.Role)
	}
	t.names.put(key, record)
	return record.ID, nil
}

// isRunning is false as soon as the process's heartbeat has lost its connection.
func (c *controller) isRunning(t *transaction, p process) bool {
	node, gateway := t.nodes.get(cluster.NodeID(p.id)), t.gateways.get(cluster.GatewayID(p.id))
	wasUp := (p.role == security.RoleNode && node != nil && node.Up) || (p.role == security.RoleGateway && gateway != nil && gateway.Up)
	return c.liveness.isUp(p, wasUp, time.Now().Add(disconnectTimeout))
}

func newReplacedError(role security.Role, name string) error {
	return api.NewError(api.ErrCertificateReplaced, "%s %q has since joined with another certificate", role, name)
}

// confirmCertificate also refuses a certificate that a recovery did not list as replaced, so that its holder obtains a new one.
// A state that may be old does not judge: its nodes must be heard before any of them can join.
func (c *controller) confirmCertificate(_ context.Context, from caller, _ *api.Empty) (*api.Empty, error) {
	isReplaced := readState(c.mirror, func(s *state) bool {
		return s.checkRecovered() == nil && errors.Is(newTransaction(s, nil).adoptCertificate(from.Peer), api.ErrCertificateReplaced)
	})
	if isReplaced {
		return nil, newReplacedError(from.Role, from.Name)
	}
	return &api.Empty{}, nil
}

func formatNameKey(role security.Role, name string) string { return string(role) + "/" + name }

// scanJoined iterates over the names that have obtained a certificate for role, each with its latest ID.
// A certificate grants access even if its holder never registers.
func (s *state) scanJoined(role security.Role) iter.Seq2[string, uint32] {
	return func(yield func(string, uint32) bool) {
		for key, record := range s.names {
			if name, hasRole := strings.CutPrefix(key, formatNameKey(role, "")); hasRole && !yield(name, record.ID) {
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

func (t *transaction) assignID(role security.Role) uint32 {
	if role == security.RoleNode {
		t.header.LastNodeID++
		return uint32(t.header.LastNodeID)
	}
	t.header.LastGatewayID++
	return uint32(t.header.LastGatewayID)
}

// checkJoined accepts a certificate that the state has no record of only once the nodes have had their say on who holds its name and ID.
func (t *transaction) checkJoined(peer security.Peer) error {
	record := t.names.get(formatNameKey(peer.Role, peer.Name))
	if record != nil && record.ID == peer.ID && bytes.Equal(record.PublicKey, peer.PublicKey[:]) {
		return nil
	}
	if len(t.base.nodes) == 0 {
		return api.NewError(api.ErrUnavailable, "the controllers have no record of %s or of any node, and wait for a node that has its data",
			peer)
	}
	if err := t.checkCurrent(); err != nil {
		return err
	}
	return t.adoptCertificate(peer)
}
