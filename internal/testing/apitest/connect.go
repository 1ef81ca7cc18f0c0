// Package apitest connects to the controllers for tests and test tools that bypass package client.
package apitest

import (
	"context"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Connect uses the client configuration at configPath.
func Connect(ctx context.Context, configPath string) (*api.Client, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	credentials, err := security.AccessKey{ID: config.AccessKey, Secret: config.SecretKey}.NewCredentials(config.CertificateAuthority)
	if err != nil {
		return nil, err
	}
	return api.Connect(ctx, api.Config{Controllers: config.Controllers, Credentials: credentials, FollowsWholeMap: true})
}
