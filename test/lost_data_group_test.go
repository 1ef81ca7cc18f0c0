package test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestAllocationOutlastsTheDeletionOfALostDataGroup(t *testing.T) {
	t.Parallel()
	const lostCount = 5
	s := startSpreadCluster(t, "spread", clustertest.Options{Nodes: 20, Controllers: 1})
	writer := newFrontends(t, s.Cluster, "film")[1]
	for index := range 12 {
		s.putRemoteFile(fmt.Sprint(index), writer.put)
	}
	members, groups := getMembers(t, s.film), s.waitForDataGroups()
	var lostNodes []string
	require.True(t, slices.ContainsFunc(groups, func(group client.DataGroupReport) bool {
		lostNodes = nil
		for _, member := range group.Members {
			if len(lostNodes) < lostCount && !slices.Contains(members, member.Node) {
				lostNodes = append(lostNodes, member.Node)
			}
		}
		return len(lostNodes) == lostCount
	}))
	dataNames := s.listDataNames(groups)
	s.Kill(lostNodes...)
	for _, name := range dataNames {
		require.NotZero(t, s.Run("allocation", "delete", "--force", name).ExitCode, "nodes that are only down may return")
	}

	waitUntilTrue(t, "the status shows the outage", func() bool { return strings.Contains(s.Run("status").Stdout, "15 of 20 up") })
	s.MustRun(append([]string{"nodes", "remove", "--force"}, lostNodes...)...)
	deletedCount := 0
	waitUntilTrue(t, "the cluster is healthy without its lost data groups", func() bool {
		status := getClusterStatus(s.Cluster)
		for _, finding := range status.Findings {
			name := strings.TrimPrefix(finding.Subject, "allocation ")
			if finding.Kind == "lost_data_group" && s.Run("allocation", "delete", "--force", name).ExitCode == 0 {
				deletedCount++
			}
		}
		return deletedCount > 0 && status.Health == "healthy"
	})
	s.MustRun("allocation", "inspect", "film")

	var reads sync.WaitGroup
	for path, expected := range s.files {
		reads.Go(func() {
			actual, _, err := s.film.Get(t.Context(), path)
			if err == nil {
				assert.True(t, slices.Equal(expected, actual), path)
				return
			}
			assert.ErrorIs(t, err, client.ErrUnavailable)
			_, err = s.film.PutBytes(t.Context(), path, expected, client.PutOptions{})
			assert.NoError(t, err)
		})
	}
	reads.Wait()
	requireFiles(t, s.Cluster, "film", s.files)
	s.WaitHealthy()
}
