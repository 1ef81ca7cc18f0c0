package client_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestTransfersWithFailedNodes(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	inspection, err := f.Inspect(t.Context())
	require.NoError(t, err)
	var nodes []string
	for _, member := range inspection.Members {
		nodes = append(nodes, member.Node)
	}

	content := clienttest.MakeContent("content", 12*erasure.StripeSize)
	failNodes := makeHookReader(func() {
		f.Cluster.Kill(nodes[0])
		f.Cluster.Pause(nodes[1], nodes[2])
	})
	body := io.MultiReader(bytes.NewReader(content[:clienttest.StagedSize]), failNodes, bytes.NewReader(content[clienttest.StagedSize:]))
	_, err = f.Put(t.Context(), "file", body, client.PutOptions{})
	require.NoError(t, err)
	f.RequireFile("file", content)
	actual, _, err := f.GetRange(t.Context(), "file", 10, 100)
	require.NoError(t, err)
	require.Equal(t, content[10:110], actual)

	inspection, err = f.Inspect(t.Context())
	require.NoError(t, err)
	for slot, member := range inspection.Members {
		require.Equal(t, slot < 3, member.State == "down", "%+v", member)
	}

	f.Cluster.Kill(nodes[3])
	_, err = f.PutBytes(t.Context(), "refused", content, client.PutOptions{})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "needs 7 of 10 nodes")
}

func TestUploadSurvivesAMemberThatLosesItsDisk(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.Cluster.Kill("node-0", "node-1", "node-2")
	content := clienttest.MakeContent("content", clienttest.StagedSize)
	// Each stripe is then on 6 current members, which is too few to commit.
	_, err := f.PutBytes(t.Context(), "file", content, client.PutOptions{BeforeCommit: func(*client.Content) error {
		f.Cluster.Wipe("node-3")
		f.Cluster.Up()
		f.Cluster.WaitHealthy()
		return nil
	}})
	require.NoError(t, err)
	f.RequireFile("file", content)
}

func TestContendingClientsSurviveFailedGateways(t *testing.T) {
	t.Parallel()
	const clientCount, writeCount = 6, 20
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2}), "film")
	var group errgroup.Group
	for clientIndex := range clientCount {
		allocation := f.OpenOtherHandle()
		group.Go(func() error {
			for writeIndex := range writeCount {
				if clientIndex == 0 && writeIndex == writeCount/2 {
					f.Cluster.Pause("gateway-0")
					f.Cluster.Kill("gateway-1")
				}
				// A write that applied twice would fail its own condition.
				options := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
				if _, err := allocation.PutBytes(t.Context(), fmt.Sprint(clientIndex, "/", writeIndex), []byte("content"), options); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	f.Cluster.Resume("gateway-0")
	summary, err := f.GetSummary(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, clientCount*writeCount, summary.FileCount)
}
