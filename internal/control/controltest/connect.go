// Package controltest connects to the controllers for tests and test tools that bypass package client.
package controltest

import (
	"context"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/security"
)

// Connect uses the client configuration at configPath.
func Connect(ctx context.Context, configPath string) (*control.Client, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	credentials, err := security.AccessKey{ID: config.AccessKey, Secret: config.SecretKey}.NewCredentials(config.CertificateAuthority)
	if err != nil {
		return nil, err
	}
	return control.Connect(ctx, control.Config{Controllers: config.Controllers, Credentials: credentials})
}
