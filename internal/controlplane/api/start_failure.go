package api

import (
	"context"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
)

// ReportStartFailureEndpoint changes nothing but the text of the status.
var ReportStartFailureEndpoint = Endpoint[StartFailure, Empty]{Path: "/v1/nodes/start-failure"}

const startFailureTimeout = 2 * time.Second

// StartFailure says why a node exits before it registers.
type StartFailure struct {
	// Secret is that of the nodes' join token. The node's certificate, if it can read one, replaces it.
	Secret security.Secret `json:"secret"`
	Name   string          `json:"name"`
	Cause  string          `json:"cause"`
}

// ReportStartFailure writes no file, and does not wait for controllers that are down.
func ReportStartFailure(ctx context.Context, config JoinConfig, cause error) error {
	token, err := security.ParseJoinToken(config.JoinToken)
	var connection *transport
	if err == nil {
		connection, err = newTransport(config.Controllers, token.NewClientConfig())
	} else if credentials, loadErr := security.LoadCredentials(filepath.Join(config.DataDirectory, IdentityFileName)); loadErr == nil {
		connection, err = newTransport(config.Controllers, credentials.NewControllerClientConfig())
	}
	if err != nil {
		return err
	}
	defer connection.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, startFailureTimeout)
	defer cancel()
	return send(ctx, connection, ReportStartFailureEndpoint, &StartFailure{Secret: token.Secret, Name: config.Name, Cause: cause.Error()})
}
