package security

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
)

// The files that InitializeCluster writes.
const (
	// ControllerSecretsFileName is for the controllers only.
	ControllerSecretsFileName = "controller-secrets.toml"
	// JoinTokenFileName is for nodes.
	JoinTokenFileName = "join-token"
	// GatewayJoinTokenFileName is for gateways, which may read the secret of every access key.
	GatewayJoinTokenFileName = "gateway-join-token"
	// ClientConfigFileName has the first admin key.
	ClientConfigFileName = "client.toml"
)

// ClientConfig is the content of a new client.toml. Package client reads that file.
type ClientConfig struct {
	// Controllers lists the API addresses, as host:port.
	Controllers []string `toml:"controllers"`
	AccessKey   string   `toml:"access_key"`
	SecretKey   Secret   `toml:"secret_key"`
	// CertificateAuthority is the cluster's certificate in PEM format.
	CertificateAuthority string `toml:"certificate_authority,multiline"`
}

// Save writes the configuration to a private file.
func (c *ClientConfig) Save(path string) error { return writeTOML(path, c) }

// ValidateControllerAddresses requires at least one address, and host:port format.
func ValidateControllerAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("controllers must list at least one address")
	}
	for _, address := range addresses {
		if parsed, err := url.Parse("https://" + address); err != nil || parsed.Host != address || parsed.Port() == "" {
			return fmt.Errorf("controller address %q must be host:port, without spaces or a scheme", address)
		}
	}
	return nil
}

// ControllerSecrets is what every controller of a cluster starts from.
type ControllerSecrets struct {
	Authority *Authority
	// JoinToken admits nodes, and GatewayJoinToken gateways.
	JoinToken, GatewayJoinToken JoinToken
	// AdminKey is stored when the cluster first starts. Once revoked, it stays revoked.
	AdminKey AccessKey
}

// GetJoinToken returns the token that admits role, which is RoleNode or RoleGateway.
func (s *ControllerSecrets) GetJoinToken(role Role) JoinToken {
	if role == RoleGateway {
		return s.GatewayJoinToken
	}
	return s.JoinToken
}

// GetJoinTokenFileName returns the name of the file with the token for role.
func GetJoinTokenFileName(role Role) string {
	if role == RoleGateway {
		return GatewayJoinTokenFileName
	}
	return JoinTokenFileName
}

type controllerSecretsFile struct {
	FormatVersion     int       `toml:"format_version"`
	Authority         string    `toml:"certificate_authority,multiline"`
	AuthorityKey      Secret    `toml:"certificate_authority_key,multiline"`
	JoinSecret        Secret    `toml:"join_secret"`
	GatewayJoinSecret Secret    `toml:"gateway_join_secret"`
	AdminKey          AccessKey `toml:"admin"`
}

// InitializeCluster generates the credentials of a new cluster, and writes the
// four files to directory. If any of them exists, it changes nothing and
// returns an error that matches os.ErrExist.
func InitializeCluster(directory string, controllerAddresses []string) (*ControllerSecrets, error) {
	if err := ValidateControllerAddresses(controllerAddresses); err != nil {
		return nil, err
	}
	for _, name := range []string{ControllerSecretsFileName, JoinTokenFileName, GatewayJoinTokenFileName, ClientConfigFileName} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return nil, fmt.Errorf("directory %s already has %s: %w", directory, name, os.ErrExist)
		}
	}
	authority, err := GenerateAuthority()
	if err != nil {
		return nil, err
	}
	token := JoinToken{ClusterID: computeFingerprint(authority.certificate), Secret: generateSecret()}
	gatewayToken := JoinToken{ClusterID: token.ClusterID, Secret: generateSecret()}
	adminKey := GenerateAccessKey()
	file := controllerSecretsFile{
		formatVersion, authority.GetCertificatePEM(), encodePrivateKey(authority.privateKey), token.Secret, gatewayToken.Secret, adminKey,
	}
	config := ClientConfig{controllerAddresses, adminKey.ID, adminKey.Secret, file.Authority}
	err = errors.Join(
		writeTOML(filepath.Join(directory, ControllerSecretsFileName), file),
		WritePrivateFile(filepath.Join(directory, JoinTokenFileName), []byte(token.Encode()+"\n")),
		WritePrivateFile(filepath.Join(directory, GatewayJoinTokenFileName), []byte(gatewayToken.Encode()+"\n")),
		config.Save(filepath.Join(directory, ClientConfigFileName)))
	if err != nil {
		return nil, err
	}
	return &ControllerSecrets{Authority: authority, JoinToken: token, GatewayJoinToken: gatewayToken, AdminKey: adminKey}, nil
}

// LoadControllerSecrets reads the ControllerSecretsFileName file at path.
func LoadControllerSecrets(path string) (*ControllerSecrets, error) {
	var file controllerSecretsFile
	if err := readVersionedTOML(path, &file); err != nil {
		return nil, err
	}
	certificate, err := parseCertificate(file.Authority)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	privateKey, keyErr := parsePrivateKey(file.AuthorityKey)
	token, tokenErr := ParseJoinToken(JoinToken{ClusterID: computeFingerprint(certificate), Secret: file.JoinSecret}.Encode())
	gatewayToken, gatewayTokenErr := ParseJoinToken(JoinToken{ClusterID: token.ClusterID, Secret: file.GatewayJoinSecret}.Encode())
	if err := errors.Join(keyErr, tokenErr, gatewayTokenErr, file.AdminKey.Validate()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	// The stored access keys are encrypted under privateKey, and with another one they would look damaged.
	if !GetPublicKey(privateKey).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("read %s: certificate_authority_key is not the key of certificate_authority", path)
	}
	return &ControllerSecrets{
		Authority: &Authority{certificate, privateKey}, JoinToken: token, GatewayJoinToken: gatewayToken, AdminKey: file.AdminKey,
	}, nil
}
