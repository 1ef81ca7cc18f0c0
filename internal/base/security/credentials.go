package security

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// Credentials are what one process or access key needs for mutual TLS.
type Credentials struct {
	// Self is the identity that peers see.
	Self Peer

	authority   *x509.Certificate
	roots       *x509.CertPool
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
	// ticketSecret derives the key of this server's session tickets. It outlasts the process, so that clients resume after a restart.
	ticketSecret []byte
	sessions     tls.ClientSessionCache
}

// sessionCacheSize is the number of servers with which a client can resume a session.
const sessionCacheSize = 4096

// NewCredentials verifies that the certificate matches privateKey and the authority.
func NewCredentials(authorityPEM, certificatePEM string, privateKey ed25519.PrivateKey) (*Credentials, error) {
	authority, err := parseCertificate(authorityPEM)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	certificate, err := parseCertificate(certificatePEM)
	if err != nil {
		return nil, fmt.Errorf("parse certificate: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	self, err := identifyCertificate(certificate, roots)
	if err != nil {
		return nil, err
	}
	if !GetPublicKey(privateKey).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("private key does not match the certificate of %s", self)
	}
	return &Credentials{
		Self: self, authority: authority, roots: roots, certificate: certificate, privateKey: privateKey,
		ticketSecret: privateKey.Seed(), sessions: tls.NewLRUClientSessionCache(sessionCacheSize),
	}, nil
}

// LoadCredentials reads a file that Credentials.Save wrote.
func LoadCredentials(path string) (*Credentials, error) {
	var file credentialsFile
	if err := readVersionedTOML(path, &file); err != nil {
		return nil, err
	}
	privateKey, err := parsePrivateKey(file.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return NewCredentials(file.Authority, file.Certificate, privateKey)
}

type credentialsFile struct {
	FormatVersion int    `toml:"format_version"`
	Authority     string `toml:"certificate_authority,multiline"`
	Certificate   string `toml:"certificate,multiline"`
	PrivateKey    Secret `toml:"private_key,multiline"`
}

// Save writes the credentials to a private file.
func (c *Credentials) Save(path string) error {
	return writeTOML(path, credentialsFile{
		formatVersion, encodeCertificate(c.authority), encodeCertificate(c.certificate), encodePrivateKey(c.privateKey),
	})
}

// SavePEMFiles writes the credentials in the form that etcd reads.
func (c *Credentials) SavePEMFiles(authorityPath, certificatePath, keyPath string) error {
	return errors.Join(
		WritePrivateFile(authorityPath, []byte(encodeCertificate(c.authority))),
		WritePrivateFile(certificatePath, []byte(encodeCertificate(c.certificate))),
		WritePrivateFile(keyPath, []byte(encodePrivateKey(c.privateKey))))
}

// String keeps the private key out of formatted output.
func (c *Credentials) String() string { return c.Self.String() }

// GetClusterID returns the fingerprint of the cluster's authority.
func (c *Credentials) GetClusterID() string { return computeFingerprint(c.authority) }

// NewServerConfig returns the TLS configuration of a node's or gateway's
// listener. The handshake accepts any client certificate, because access keys
// are self-signed: the server must call IdentifyPeer before it serves a request.
func (c *Credentials) NewServerConfig() *tls.Config {
	config := c.newConfig()
	config.ClientAuth = tls.RequireAnyClientCert
	// A resumed session saves both signatures. It still has its own key exchange, and the certificates of the first handshake.
	mac := hmac.New(sha256.New, c.ticketSecret)
	mac.Write([]byte("ostraka session tickets " + formatServerName(c.Self.Role, c.Self.ID)))
	config.SetSessionTicketKeys([][sha256.Size]byte{[sha256.Size]byte(mac.Sum(nil))})
	return config
}

// NewControllerServerConfig is NewServerConfig for a controller. It also admits
// joining processes, which have no certificate, and sends them the authority's.
func (c *Credentials) NewControllerServerConfig() *tls.Config {
	config := c.NewServerConfig()
	config.ClientAuth = tls.RequestClientCert
	config.Certificates[0].Certificate = [][]byte{c.certificate.Raw, c.authority.Raw}
	return config
}

// NewNodeClientConfig returns a TLS configuration that accepts only the node with this ID.
func (c *Credentials) NewNodeClientConfig(id cluster.NodeID) *tls.Config {
	return c.newClientConfig(RoleNode, uint32(id))
}

// NewGatewayClientConfig returns a TLS configuration that accepts only the gateway with this ID.
func (c *Credentials) NewGatewayClientConfig(id cluster.GatewayID) *tls.Config {
	return c.newClientConfig(RoleGateway, uint32(id))
}

// NewControllerClientConfig returns a TLS configuration that accepts any controller of the cluster.
func (c *Credentials) NewControllerClientConfig() *tls.Config {
	return c.newClientConfig(RoleController, 0)
}

func (c *Credentials) newClientConfig(role Role, id uint32) *tls.Config {
	config := c.newConfig()
	config.RootCAs, config.ClientSessionCache = c.roots, c.sessions
	config.ServerName = formatServerName(role, id)
	return config
}

func (c *Credentials) newConfig() *tls.Config {
	config := newBaseConfig()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{c.certificate.Raw}, PrivateKey: c.privateKey, Leaf: c.certificate}}
	return config
}

func newBaseConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Thousands of connections open when a cluster starts, and the default hybrid key exchange adds ML-KEM to each.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// Small initial records would split a frame over several system calls.
		DynamicRecordSizingDisabled: true,
	}
}

func computeFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(digest[:])
}
