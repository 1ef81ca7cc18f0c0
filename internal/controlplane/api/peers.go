package api

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
)

// ResolveNode returns the address and the TLS configuration with which to dial a node of the cached map, unless it was removed.
func (c *Client) ResolveNode(id cluster.NodeID) (string, *tls.Config, error) {
	node := c.GetMap().Nodes[id]
	if node == nil || node.State == cluster.NodeRemoved {
		return "", nil, fmt.Errorf("the cluster map lacks node ID %d", id)
	}
	return node.Address, c.credentials.NewNodeClientConfig(id), nil
}

// GetNodeIncarnation returns the incarnation that the cached map has for a node, or 0.
func (c *Client) GetNodeIncarnation(id cluster.NodeID) uint64 {
	if node := c.GetMap().Nodes[id]; node != nil {
		return node.Incarnation
	}
	return 0
}

// ResolveGateway is ResolveNode for the port on which a gateway accepts forwarded writes.
func (c *Client) ResolveGateway(id cluster.GatewayID) (string, *tls.Config, error) {
	address, isFound := c.GetMap().FindGatewayAddress(id)
	if !isFound {
		return "", nil, fmt.Errorf("the cluster map lacks gateway ID %d", id)
	}
	return address, c.credentials.NewGatewayClientConfig(id), nil
}

// IsRemoved reports whether peer is a node or a gateway that the cached map shows as removed, or with a later certificate.
func (c *Client) IsRemoved(peer security.Peer) bool {
	clusterMap := c.GetMap()
	return (peer.Role == security.RoleNode && clusterMap.IsRemoved(cluster.NodeID(peer.ID))) ||
		(peer.Role == security.RoleGateway && clusterMap.IsGatewayRemoved(cluster.GatewayID(peer.ID))) ||
		(peer.Role != security.RoleAccessKey && clusterMap.ReplacedKeys[string(peer.PublicKey[:])] != nil)
}

// IsCertificateReplaced implements rpc.PeerDirectory.
func (c *Client) IsCertificateReplaced(certificate *x509.Certificate) bool {
	publicKey, _ := certificate.PublicKey.(ed25519.PublicKey)
	return c.GetMap().ReplacedKeys[string(publicKey)] != nil
}

// WatchPeers implements rpc.PeerDirectory.
func (c *Client) WatchPeers() <-chan struct{} { return c.view.Load().replaced }

// ListCachedGateways returns the gateways of the cached map.
func (c *Client) ListCachedGateways() []cluster.Gateway { return c.GetMap().Gateways }
