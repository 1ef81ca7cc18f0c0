package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// startClusterWithRemoteFiles returns an allocation whose files are in data groups, and stay there.
func startClusterWithRemoteFiles(t *testing.T) *spreadCluster {
	s := startSpreadCluster(t, "spread", clustertest.Options{Nodes: 20, Controllers: 1})
	s.MustRun("repair", "pause")
	// A client's map has no data group before its first save.
	putWithNewClient := func(path string, content []byte, _ bool) error {
		_, err := s.NewClient().Allocation("film").PutBytes(t.Context(), path, content, client.PutOptions{})
		return err
	}
	s.putRemoteFile("first", putWithNewClient)
	writer := newFrontends(t, s.Cluster, "film")[1]
	for index := range 32 {
		s.putRemoteFile(fmt.Sprint(index), writer.put)
	}
	return s
}

func TestClientReadsClosedDataGroupsWithoutControllers(t *testing.T) {
	t.Parallel()
	s := startClusterWithRemoteFiles(t)
	s.MustRun("allocation", "set", "film", "--placement", "single")
	reader := s.NewClient().Allocation("film")
	_, err := reader.Stat(t.Context(), "0")
	require.NoError(t, err)
	s.WaitHealthy()
	s.Kill(controllerNames[0])
	for path, expected := range s.files {
		actual, _, err := reader.Get(t.Context(), path)
		require.NoError(t, err)
		requireContent(t, expected, actual, path)
	}
	require.Positive(t, s.getSummary().SpreadByteCount)
}

func TestKnownBugDataGroupNeedsControllersForAnUnknownKey(t *testing.T) {
	t.Parallel()
	s := startClusterWithRemoteFiles(t)
	reader := s.openFilmWithGrant(client.AccessRead)
	_, err := reader.Stat(t.Context(), "0")
	require.NoError(t, err)
	s.Kill(controllerNames[0])
	for path, expected := range s.files {
		actual, _, err := reader.Get(t.Context(), path)
		if err != nil {
			require.ErrorIs(t, err, client.ErrUnavailable)
			t.Skip("known bug: without the controllers, a data group refuses a key that only the allocation's own group knows")
		}
		requireContent(t, expected, actual, path)
	}
	t.Fatal("the bug no longer shows")
}
