package client

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// namingTimeout bounds the delay of a creation whose members hang. They also copy the name from the controllers, within seconds.
const namingTimeout = time.Second

// sendNameToMembers returns once a write quorum has stored the name, or cannot. The allocation exists either way.
func (c *Client) sendNameToMembers(ctx context.Context, entry api.Allocation) {
	ctx, cancel := context.WithTimeout(ctx, namingTimeout)
	defer cancel()
	if c.control.LoadGroupOf(ctx, entry.ID) != nil {
		return
	}
	group := c.control.GetGroup(entry.ID.Group)
	if group == nil {
		return
	}
	request := &wire.NameAllocation{Allocation: entry.ID, Name: entry.Name, CreatedAt: entry.CreatedAt.UnixMilli()}
	results := make(chan error, cluster.MemberCount)
	for _, member := range group.Members {
		reply := new(wire.StatusReply)
		c.nodes.Call(member.Node, wire.ClassForeground, request, reply, func(err error) {
			results <- wire.GetReplyError(reply.Status, err)
		})
	}
	for answerCount, storedCount := 0, 0; answerCount < cluster.MemberCount && storedCount < cluster.WriteQuorum; answerCount++ {
		select {
		case err := <-results:
			if err == nil {
				storedCount++
			}
		case <-ctx.Done():
			return
		}
	}
}

// BackUpControllers replaces the file at path, atomically, with a consistent copy of the controllers' state. Only its
// owner can read the file, because it has the secret of every key. This and the next three methods need an admin key.
func (c *Client) BackUpControllers(ctx context.Context, path string) error {
	content, err := c.control.FetchBackup(ctx)
	if err != nil {
		return translateError(err)
	}
	return security.WritePrivateFile(path, content)
}

// AdoptAllocation gives a name to an allocation that a recovery of the controllers has left with a provisional one.
func (c *Client) AdoptAllocation(ctx context.Context, provisionalName, name string) error {
	return translateError(c.control.AdoptAllocation(ctx, api.AllocationAdoption{ProvisionalName: provisionalName, Name: name}))
}

// DiscardGroup makes the nodes erase their data of a group that the status names as unknown.
func (c *Client) DiscardGroup(ctx context.Context, id GroupID) error {
	return translateError(c.control.DiscardGroup(ctx, id))
}

// ForceRecovery ends a recovery of the controllers without the nodes that it waits for. If one of those
// knows of later members of a group, that group can lose data.
func (c *Client) ForceRecovery(ctx context.Context) error {
	return translateError(c.control.ForceRecovery(ctx))
}
