package client

import (
	"context"
	"fmt"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client engine.Engine

// Open connects with an access key. ctx bounds only this call.
func Open(ctx context.Context, config Config) (*Client, error) {
	credentials, err := config.newCredentials()
	if err != nil {
		return nil, err
	}
	control, err := api.Connect(ctx, api.Config{Controllers: config.Controllers, Credentials: credentials, Logger: config.Logger})
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", engine.TranslateError(err))
	}
	return (*Client)(engine.New(engine.Config{
		Control: control, OwnsControl: true, Credentials: credentials, CacheBytes: config.getCacheBytes(), Logger: config.Logger,
	})), nil
}

// Close briefly keeps delivering fragments to the healthy nodes that were not part of a
// quorum, which spares them a rebuild, and then closes the connections. Calls in progress fail.
func (c *Client) Close() error { return c.getEngine().Close() }

func (c *Client) getEngine() *engine.Engine { return (*engine.Engine)(c) }

func (c *Client) getControl() *api.Client { return c.getEngine().GetControl() }

// Allocation is a handle to the allocation that has a given name at the time of each call.
// It is immutable, and safe for concurrent use.
type Allocation engine.Handle

// Allocation returns a handle. It performs no I/O, so a missing allocation shows only when the handle is used.
func (c *Client) Allocation(name string) *Allocation {
	return (*Allocation)(c.getEngine().NewHandle(name))
}

// GetName returns the allocation's name.
func (a *Allocation) GetName() string { return a.getHandle().GetName() }

func (a *Allocation) getHandle() *engine.Handle { return (*engine.Handle)(a) }

func (a *Allocation) getEngine() *engine.Engine { return a.getHandle().GetEngine() }

func (a *Allocation) beginCall() engine.Call { return a.getHandle().BeginCall() }
