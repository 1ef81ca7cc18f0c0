package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/picoleta/ostraka/internal/base/security"
)

// IdentityFileName is the file in a data directory that holds the process's certificate and private key.
const IdentityFileName = "identity.toml"

// JoinConfig describes a node or gateway that needs credentials.
type JoinConfig struct {
	Controllers   []string
	DataDirectory string
	// Role is security.RoleNode or security.RoleGateway.
	Role security.Role
	// Name is unique among the processes of one role, and determines the ID.
	Name string
	// JoinToken is the token's text. It may be empty if DataDirectory has the credentials.
	JoinToken security.Secret
	// ListStoreOwnerIDs, if set, returns JoinRequest.StoreOwnerIDs for a cluster.
	ListStoreOwnerIDs func(clusterID string) []uint32
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// LoadOrJoin returns the credentials in the data directory. If they are absent,
// damaged, replaced, or those of another process or cluster, it obtains and stores new
// ones. It waits for the controllers until ctx ends, so an incompatible process gets ErrIncompatible before
// it writes anything. Credentials.Self.ID is the process's ID.
func LoadOrJoin(ctx context.Context, config JoinConfig) (*security.Credentials, error) {
	logger := cmp.Or(config.Logger, slog.Default())
	path := filepath.Join(config.DataDirectory, IdentityFileName)
	credentials, loadErr := security.LoadCredentials(path)
	// A file that cannot be read may be intact, and may name another owner of the directory.
	_, isFileError := errors.AsType[*os.PathError](loadErr)
	isUnreadable := isFileError && !errors.Is(loadErr, os.ErrNotExist)
	if isUnreadable || errors.Is(loadErr, security.ErrNewerFormat) {
		return nil, loadErr
	}
	if loadErr == nil && (credentials.Self.Role != config.Role || credentials.Self.Name != config.Name) {
		loadErr = fmt.Errorf("%s belongs to %s, expected %s %q", path, credentials.Self, config.Role, config.Name)
	}
	if config.JoinToken == "" {
		if loadErr != nil {
			return nil, fmt.Errorf("a join token is required: %w", loadErr)
		}
		return credentials, confirmCertificate(ctx, config.Controllers, credentials, logger)
	}
	token, err := security.ParseJoinToken(config.JoinToken)
	if err != nil {
		return nil, err
	}
	if loadErr == nil && credentials.GetClusterID() == token.ClusterID {
		loadErr = confirmCertificate(ctx, config.Controllers, credentials, logger)
		if !errors.Is(loadErr, ErrCertificateReplaced) {
			return credentials, loadErr
		}
	}
	if credentials, err = requestCredentials(ctx, config, token, logger); err != nil {
		return nil, fmt.Errorf("join the cluster as %s %q: %w", config.Role, config.Name, err)
	}
	if !errors.Is(loadErr, os.ErrNotExist) {
		logger.Warn("replacing credentials that are damaged, are outdated, or belong to another process or cluster",
			"path", path, "error", loadErr)
	}
	return credentials, credentials.Save(path)
}

func confirmCertificate(ctx context.Context, controllers []string, credentials *security.Credentials, logger *slog.Logger) error {
	transport, err := newTransport(controllers, credentials.NewControllerClientConfig())
	if err != nil {
		return err
	}
	defer transport.client.CloseIdleConnections()
	_, err = callUntilAnswered(ctx, transport, logger, ConfirmCertificateEndpoint, &Empty{})
	return err
}

func requestCredentials(
	ctx context.Context, config JoinConfig, token security.JoinToken, logger *slog.Logger,
) (*security.Credentials, error) {
	transport, err := newTransport(config.Controllers, token.NewClientConfig())
	if err != nil {
		return nil, err
	}
	defer transport.client.CloseIdleConnections()
	privateKey := security.GeneratePrivateKey()
	request := JoinRequest{Secret: token.Secret, Role: config.Role, Name: config.Name, PublicKey: security.GetPublicKey(privateKey)}
	if config.ListStoreOwnerIDs != nil {
		request.StoreOwnerIDs = config.ListStoreOwnerIDs(token.ClusterID)
	}
	reply, err := callUntilAnswered(ctx, transport, logger, JoinEndpoint, &request)
	if err != nil {
		return nil, err
	}
	return security.NewCredentials(reply.Authority, reply.Certificate, privateKey)
}
