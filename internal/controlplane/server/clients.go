package server

import (
	"context"
	"net/http"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// recordClient takes an authenticated request.
func (c *controller) recordClient(r *http.Request, from caller) {
	if from.key != nil {
		c.peers.Clients.RecordClient(r.Context(), api.ClientInfo{
			KeyID: from.key.ID, KeyName: from.key.Name, Address: getConnection(r.Context()).remoteAddress, Release: from.build.Release,
		}, from.build.MaxVersion < wire.GetMinClientVersion(wire.MaxVersion))
	}
}

func (c *controller) listClients(ctx context.Context, _ caller, _ *api.Empty) (*api.ClientList, error) {
	return c.peers.FetchClients(ctx), nil
}
