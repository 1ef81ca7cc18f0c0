package client

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

type (
	// Grouping selects the fields by which MeasureTraffic counts.
	Grouping = api.Grouping
	// Traffic has the fields that `ostraka top --json` prints.
	Traffic = api.Traffic
	// TrafficRow is an element of Traffic.Rows.
	TrafficRow = api.TrafficRow
	// Flow has the Allocation, the KeyID and the Host of a TrafficRow.
	Flow = api.Flow
	// Connections has the fields that `ostraka clients list --json` prints.
	Connections = api.ClientList
	// Connection is an element of Connections.Clients.
	Connection = api.ClientInfo
	// Report is the part of a Connection that the client itself supplies.
	Report = api.ClientReport
)

// The values of Grouping. ByClient counts by key, host and allocation.
const (
	ByAllocation = api.ByAllocation
	ByKey        = api.ByKey
	ByClient     = api.ByClient
)

// MeasureTraffic counts the requests of all access keys for period, and returns the busiest first. It needs an admin key.
func (c *Client) MeasureTraffic(ctx context.Context, by Grouping, period time.Duration) (*Traffic, error) {
	traffic, err := c.getControl().MeasureTraffic(ctx, by, period)
	return traffic, engine.TranslateError(err)
}

// ListClients returns the Go clients, commands and mounts that are connected to the controllers. It needs an admin key.
func (c *Client) ListClients(ctx context.Context) (*Connections, error) {
	list, err := c.getControl().ListClients(ctx)
	return list, engine.TranslateError(err)
}
