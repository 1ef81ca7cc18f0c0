package test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// spreadWriter makes "data" a data allocation of "owner", and writes to both.
type spreadWriter struct {
	t           *testing.T
	router      *router.Router
	stager      *staging.Stager
	owner, data cluster.AllocationID
}

func newSpreadWriter(t *testing.T, c *clustertest.Cluster) *spreadWriter {
	control, err := apitest.Connect(t.Context(), c.GetManifest().Config)
	require.NoError(t, err)
	t.Cleanup(control.Close)
	resolveID := func(name string) cluster.AllocationID {
		allocation, err := control.ResolveAllocation(t.Context(), name)
		require.NoError(t, err)
		return allocation.ID
	}
	nodes := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: control.ResolveNode})
	t.Cleanup(nodes.Close)
	gateways := rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{Resolve: control.ResolveGateway})
	t.Cleanup(gateways.Close)
	environment := clock.NewEnvironment(nodes, control)
	config := router.Config{Environment: environment, Gateways: gateways, ListGateways: control.ListCachedGateways, CoordinatorCapacity: 8}
	w := &spreadWriter{t, router.New(config), staging.NewStager(environment), resolveID("owner"), resolveID("data")}
	w.commitChange(w.data, history.Change{Kind: history.ChangeSetOwner, Spread: &history.SpreadChange{Peer: w.owner}}, history.StatusOK)
	w.commitChange(w.owner, history.Change{Kind: history.ChangeAddLocation, Spread: &history.SpreadChange{Peer: w.data}}, history.StatusOK)
	return w
}

func (w *spreadWriter) commitChange(allocation cluster.AllocationID, change history.Change, expected history.Status) {
	write, done := router.Write{Allocation: allocation}, make(chan error, 1)
	write.Submission.Operation.Changes = []history.Change{change}
	if change.Kind == history.ChangePut {
		write.Submission.Operation.Conditions = []history.Condition{{Kind: history.ConditionAbsent, Path: change.Path}}
	}
	var status history.Status
	w.stager.Commit(w.router, write, func(result history.Result, err error) {
		status = result.Status
		done <- err
	})
	require.NoError(w.t, <-done)
	require.Equal(w.t, expected, status)
}

// createFile stores the first two stripes of content in the data allocation, and seals their range.
func (w *spreadWriter) createFile(path string, content []byte, expected history.Status) {
	var reservation *staging.Reservation
	done := make(chan error, 1)
	w.stager.ReserveRange(w.router, w.owner, w.data, 2, func(reserved *staging.Reservation, err error) {
		reservation = reserved
		done <- err
	})
	require.NoError(w.t, <-done)
	body := &transfer.StagedBody{Allocation: w.owner}
	defer body.ForgetBlobs(w.stager)
	etag, err := body.Upload(w.t.Context(), transfer.UploadRequest{
		Stager: w.stager, Deadline: new(deadline.Deadline), Body: bytes.NewReader(content), StripesPerBlob: 1, Placement: reservation.PlaceBlob,
	})
	require.NoError(w.t, err)
	put := history.Change{Kind: history.ChangePut, Path: path, Content: history.Content{Size: body.Size, ETag: etag, Staged: body.Blobs}}
	w.commitChange(w.owner, put, expected)
	reservation.SealRange(w.router, func(err error) { done <- err })
	require.NoError(w.t, <-done)
}

func TestContentInADataAllocation(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	owner, data := createAllocation(t, c, "owner"), createAllocation(t, c, "data")
	waitForBlobCount := func(expected int64) {
		waitUntilTrue(t, "the data allocation has only the referenced blobs", func() bool {
			summary, err := data.GetSummary(t.Context())
			return err == nil && summary.FileCount == expected
		})
	}
	w := newSpreadWriter(t, c)
	contents := map[string][]byte{"small": makeContent("small", 1000), "large": makeContent("large", 3*erasure.StripeSize)}
	for path, content := range contents {
		w.createFile(path, content, history.StatusOK)
	}
	w.createFile("small", []byte("refused"), history.StatusConditionFailed)
	waitForBlobCount(3)

	c.MustRun("cp", "owner/large", "owner/copy")
	contents["copy"] = contents["large"]
	c.WaitHealthy()
	c.Kill(getMembers(t, owner)[:2]...)
	for _, reader := range newFrontends(t, c, "owner") {
		for path, expected := range contents {
			content, err := reader.get(path)
			require.NoError(t, err)
			requireContent(t, expected, content, reader.name)
		}
	}

	c.MustRun("rm", "owner/small")
	c.MustRun("rm", "owner/large")
	c.MustRun("allocation", "set", "owner", "--retention", "0", "--force")
	waitForBlobCount(2)
	requireFiles(t, c, "owner", map[string][]byte{"copy": contents["copy"]})
}
