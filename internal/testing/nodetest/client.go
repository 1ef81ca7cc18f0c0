package nodetest

import (
	"bytes"
	"crypto/md5"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// operationTimeout exceeds every timeout of the protocol.
const operationTimeout = time.Minute

// Client coordinates one allocation. Its methods let virtual time pass until they have a result.
type Client struct {
	*Process
	Allocation  cluster.AllocationID
	Coordinator *coordinator.Coordinator
}

// NewClient returns a client with a write grant.
func (c *Cluster) NewClient(allocation cluster.AllocationID) *Client {
	process := c.newProcess(0)
	return &Client{process, allocation, coordinator.NewCoordinator(process.Environment, allocation, coordinator.Options{})}
}

func (c *Client) waitFor(start func(done func(error))) (err error) {
	c.cluster.t.Helper()
	isDone := false
	start(func(result error) { isDone, err = true, result })
	require.True(c.cluster.t, c.cluster.Clock.AdvanceUntil(operationTimeout, func() bool { return isDone }),
		"no result within %v", operationTimeout)
	return err
}

// CallNode sends one request, and returns the transport's error.
func (c *Client) CallNode(id cluster.NodeID, request wire.Request, reply codec.Value) error {
	return c.waitFor(func(done func(error)) { c.Call(id, wire.ClassForeground, request, reply, done) })
}

// MakePut returns the submission of a small file.
func (c *Client) MakePut(path, content string) *coordinator.Submission {
	submission := c.MakeChange(history.Change{
		Kind: history.ChangePut, Path: path,
		Content: history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: md5.Sum([]byte(content))}},
	})
	submission.Payloads = [][]byte{[]byte(content)}
	return submission
}

// MakeChange returns the submission of a change without inline content.
func (c *Client) MakeChange(change history.Change) *coordinator.Submission {
	return &coordinator.Submission{Operation: history.Operation{ID: c.Environment.IDs.NewID(), Changes: []history.Change{change}}}
}

// RequireApplied submits a write, and requires its success.
func (c *Client) RequireApplied(submission *coordinator.Submission) {
	c.cluster.t.Helper()
	var status history.Status
	require.NoError(c.cluster.t, c.waitFor(func(done func(error)) {
		c.Coordinator.Submit(submission, func(result history.Result, err error) {
			status = result.Status
			done(err)
		})
	}))
	require.Equal(c.cluster.t, history.StatusOK, status)
}

// Put saves a small file, and requires success.
func (c *Client) Put(path, content string) {
	c.cluster.t.Helper()
	c.RequireApplied(c.MakePut(path, content))
}

// StageBlob stores the fragments of content on slots.
func (c *Client) StageBlob(content []byte, slots cluster.SlotSet) history.Blob {
	t, group := c.cluster.t, c.cluster.Group
	blob := history.Blob{ID: c.Environment.IDs.NewID(), Size: int64(len(content))}
	for stripe := range erasure.CountStripes(blob.Size) {
		fragments := erasure.Encode(blob.ID, stripe, content[int(stripe)*erasure.StripeSize:][:erasure.GetStripeSize(blob.Size, stripe)])
		for slot := range slots.All() {
			address, reply := wire.FragmentAddress{Blob: blob.ID, Stripe: stripe, Slot: slot}, &wire.StatusReply{}
			err := c.CallNode(group.Members[slot].Node, &wire.Stage{
				Allocation: c.Allocation, Epoch: group.Epoch, Address: address, Fragment: fragments[slot],
			}, reply)
			require.NoError(t, wire.GetReplyError(reply.Status, err))
		}
	}
	return blob
}

// PutStaged saves a file whose stripes are staged on slots, and returns its blob.
func (c *Client) PutStaged(path string, content []byte, slots cluster.SlotSet) history.Blob {
	blob := c.StageBlob(content, slots)
	submission := c.MakeChange(history.Change{
		Kind: history.ChangePut, Path: path, Content: history.Content{Size: blob.Size, Staged: []history.Blob{blob}},
	})
	submission.ConfirmedEpoch = c.cluster.Group.Epoch
	c.RequireApplied(submission)
	return blob
}

// Read runs a query, with the content of a small file, and requires an answer.
func (c *Client) Read(query history.Query) (result *coordinator.ReadResult) {
	c.cluster.t.Helper()
	require.NoError(c.cluster.t, c.waitFor(func(done func(error)) {
		c.Coordinator.Read(coordinator.ReadOptions{Query: query, WithData: true}, func(answer *coordinator.ReadResult, err error) {
			result = answer
			done(err)
		})
	}))
	return result
}

// Get returns the content of a small file, or "" if it is absent.
func (c *Client) Get(path string) string {
	c.cluster.t.Helper()
	return string(c.Read(history.Query{Kind: history.QueryFile, Path: path}).Data)
}

// GetBlob returns the blob of a small file.
func (c *Client) GetBlob(path string) history.Blob {
	c.cluster.t.Helper()
	blob, isInline := c.Read(history.Query{Kind: history.QueryFile, Path: path}).Answer.GetInlineBlob()
	require.True(c.cluster.t, isInline, "path %q is not one inline blob", path)
	return blob
}

// RequireFragments requires that the member of slot stores exactly the encoding of content.
func (c *Client) RequireFragments(slot cluster.Slot, blob history.Blob, content []byte) {
	t, store := c.cluster.t, c.cluster.Nodes[c.cluster.Group.Members[slot].Node].Store
	t.Helper()
	for stripe := range erasure.CountStripes(blob.Size) {
		expected := erasure.Encode(blob.ID, stripe, content[int(stripe)*erasure.StripeSize:][:erasure.GetStripeSize(blob.Size, stripe)])[slot]
		fragment, err := replica.ReadFragment(store, c.Allocation, wire.FragmentAddress{Blob: blob.ID, Stripe: stripe, Slot: slot})
		require.NoError(t, err, "slot %d, stripe %d", slot, stripe)
		require.True(t, bytes.Equal(expected, fragment), "slot %d, stripe %d differs", slot, stripe)
	}
}
