package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"regexp"
	"strings"
)

const joinTokenPrefix = "ostraka1"

var joinTokenPattern = regexp.MustCompile(`^` + joinTokenPrefix + `\.([0-9a-f]{64})\.([A-Za-z0-9_-]{40})$`)

// ErrForeignCluster means that a controller's authority is not the one that the join token pins.
var ErrForeignCluster = errors.New("controller does not belong to the cluster of the join token")

// JoinToken authenticates a new node or gateway and the controllers to each other.
type JoinToken struct {
	// ClusterID is the fingerprint of the cluster's authority.
	ClusterID string
	Secret    Secret
}

// ParseJoinToken reverses Encode, and ignores a byte order mark and surrounding white space.
func ParseJoinToken(text Secret) (JoinToken, error) {
	match := joinTokenPattern.FindStringSubmatch(strings.TrimSpace(strings.TrimPrefix(text.Reveal(), "\uFEFF")))
	if match == nil {
		return JoinToken{}, errors.New("join token is malformed: expected the content of the " + JoinTokenFileName +
			" or " + GatewayJoinTokenFileName + " file that `ostraka cluster init` wrote")
	}
	return JoinToken{ClusterID: match[1], Secret: Secret(match[2])}, nil
}

// Encode returns the token as one word.
func (t JoinToken) Encode() Secret {
	return Secret(joinTokenPrefix + "." + t.ClusterID + "." + t.Secret.Reveal())
}

// NewClientConfig returns a TLS configuration that accepts only a controller of the token's cluster.
func (t JoinToken) NewClientConfig() *tls.Config {
	config := newBaseConfig()
	config.InsecureSkipVerify = true // The authority is unknown before the handshake; verifyController replaces the default check.
	config.VerifyConnection = t.verifyController
	return config
}

func (t JoinToken) verifyController(state tls.ConnectionState) error {
	chain := state.PeerCertificates
	if len(chain) != 2 || computeFingerprint(chain[1]) != t.ClusterID {
		return ErrForeignCluster
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[1])
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: ControllerServerName})
	return err
}
