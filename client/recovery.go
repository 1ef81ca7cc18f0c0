package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// BackUpControllers replaces the file at path, atomically, with a consistent copy of the controllers' state. Only its
// owner can read the file, because it has the secret of every key. A file from before a recovery of the controllers, or with
// other content, is kept as PATH.until-TIME. This and the next three methods need an admin key.
func (c *Client) BackUpControllers(ctx context.Context, path string) error {
	content, err := c.getControl().FetchBackup(ctx)
	if err != nil {
		return engine.TranslateError(err)
	}
	return api.SaveBackup(path, content)
}

// AdoptAllocation gives a name to an allocation that a recovery of the controllers has left with a provisional one.
func (c *Client) AdoptAllocation(ctx context.Context, provisionalName, name string) error {
	return engine.TranslateError(c.getControl().AdoptAllocation(ctx, api.AllocationAdoption{ProvisionalName: provisionalName, Name: name}))
}

// DiscardGroup makes the named nodes erase their data of a group. The status must name that data as unknown or conflicting.
func (c *Client) DiscardGroup(ctx context.Context, id GroupID, nodeNames ...string) error {
	return engine.TranslateError(c.getControl().DiscardGroup(ctx, api.DiscardRequest{Group: id, Nodes: nodeNames}))
}

// RemoveUnlistedNode declares a node lost that a recovery of the controllers waits for, and whose name they do not know.
func (c *Client) RemoveUnlistedNode(ctx context.Context, name string) error {
	return engine.TranslateError(c.getControl().RemoveNode(ctx, api.RemovalRequest{Name: name, Force: true, IsUnlisted: true}))
}
