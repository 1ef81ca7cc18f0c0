package security

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
)

// Role is the kind of a party to a connection.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleNode       Role = "node"
	RoleGateway    Role = "gateway"
	RoleAccessKey  Role = "access-key"
)

// ControllerServerName is the DNS name in the certificate of every controller.
const ControllerServerName = "controller.ostraka.internal"

// Peer is the identity that a certificate states.
type Peer struct {
	Role Role
	// ID is the cluster.NodeID or cluster.GatewayID, and 0 for other roles.
	ID uint32
	// Name is the process name, or the access key ID.
	Name string
	// PublicKey is the key whose possession the handshake proved. For
	// RoleAccessKey, Name is only a claim until the controllers' record of that
	// key has the same public key; the grant checks of api.Client verify that.
	PublicKey [ed25519.PublicKeySize]byte
}

func (p Peer) String() string { return fmt.Sprintf("%s %q", p.Role, p.Name) }

// IdentifyPeer returns the client of a completed handshake. It verifies a
// signature, so call it once for each connection.
func (c *Credentials) IdentifyPeer(state tls.ConnectionState) (Peer, error) {
	if len(state.PeerCertificates) == 0 {
		return Peer{}, errors.New("peer presented no certificate")
	}
	return identifyCertificate(state.PeerCertificates[0], c.roots)
}

func identifyCertificate(certificate *x509.Certificate, roots *x509.CertPool) (Peer, error) {
	subject := certificate.Subject
	publicKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || len(subject.OrganizationalUnit) != 1 {
		return Peer{}, fmt.Errorf("certificate of %q has no Ed25519 key or no role", subject.CommonName)
	}
	peer := Peer{Role: Role(subject.OrganizationalUnit[0]), Name: subject.CommonName, PublicKey: [ed25519.PublicKeySize]byte(publicKey)}
	if peer.Role == RoleAccessKey {
		return peer, nil
	}
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return Peer{}, fmt.Errorf("verify certificate of %q: %w", subject.CommonName, err)
	}
	id, err := strconv.ParseUint(subject.SerialNumber, 10, 32)
	if err != nil {
		return Peer{}, fmt.Errorf("parse ID in certificate of %q: %w", subject.CommonName, err)
	}
	peer.ID = uint32(id)
	return peer, nil
}

// formatServerName encodes an identity as a DNS name, so that the standard
// host name check verifies the role and ID, whatever address was dialed.
func formatServerName(role Role, id uint32) string {
	if role == RoleController {
		return ControllerServerName
	}
	return fmt.Sprintf("%s-%d.ostraka.internal", role, id)
}
