package status

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestNodeWithADeadAddressIsNamedAndGetsNoSlot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 11, Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	harness.PutFile(t, allocation, "scene", []byte("content"))
	members, spare := harness.GetMembers(t, allocation), ""
	for name := range harness.ListNodesByName(c) {
		if !slices.Contains(members, name) {
			spare = name
		}
	}
	// The copy starts first, because a node that is known to be unreachable gets none.
	c.MustRun("repair", "pause")
	c.MustRun("nodes", "drain", members[0])
	harness.WaitUntilTrue(t, "the spare is the incoming node", func() bool { return harness.ListNodesByName(c)[spare].IncomingGroups == 1 })
	c.Kill(spare)
	stopSpare := startNodeProcess(t, c, spare, "--advertise", fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	harness.WaitForSubjects(t, c, "node_unreachable", "node "+spare)

	c.MustRun("repair", "resume")
	harness.WaitUntilTrue(t, "the controller has refused the handover", func() bool {
		return harness.CountLogMatches(t, c, "controller-0", "the handover waits, because the incoming node is unreachable") > 0
	})
	status := harness.WaitForSubjects(t, c, "move_blocked", "node "+members[0])
	require.Contains(t, fmt.Sprint(status.Findings), "after the incoming node "+spare+" is reachable")
	require.Equal(t, members, harness.GetMembers(t, allocation))

	stopSpare()
	c.Start(spare)
	harness.WaitUntilDrained(t, c, members[0])
	c.WaitHealthy()
}

func TestNewLeaderDoesNotReportRunningNodesAsDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	harness.CreateAllocation(t, c, "film")
	c.WaitHealthy()
	config, leader := c.GetClientConfig(), ""
	for _, controller := range harness.GetClusterStatus(c).Controllers {
		if controller.IsLeader {
			leader = controller.Name
		}
	}
	// The heartbeats stay with the paused leader until their timeout.
	c.Pause(leader)
	config.Controllers = slices.DeleteFunc(config.Controllers, func(address string) bool { return address == c.GetProcess(leader).Address })
	var status *client.Status
	harness.WaitUntilTrue(t, "a new leader answers", func() bool {
		connection, err := client.Open(t.Context(), config)
		if err != nil {
			return false
		}
		defer connection.Close()
		status, err = connection.GetStatus(t.Context())
		return err == nil
	})
	require.Equal(t, client.HealthDegraded, status.Health, "%v", status.Causes)
}

func TestStatusNamesANodeWhoseFilesWereDeleted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "scene", []byte("content"))
	c.WaitHealthy()
	segments, err := filepath.Glob(filepath.Join(c.GetProcess("node-3").DataDirectory, "store", "segments", "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(segments[0]))

	status := harness.WaitForSubjects(t, c, "store_files_missing", "node node-3")
	require.Equal(t, client.HealthDegraded, status.Health)
	require.LessOrEqual(t, status.TolerableLosses, 3)
	require.Contains(t, strings.Join(status.Causes, "\n"), filepath.Base(segments[0]))
	require.Contains(t, c.Run("scrub", "--wait").Stderr, "deleted or inaccessible files: node-3")

	c.Kill("node-3")
	c.Start("node-3")
	c.WaitHealthy()
}

func TestStatusNamesAControllerWhoseDatabaseWasDeleted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.WaitHealthy()
	require.NoError(t, os.Remove(filepath.Join(c.GetProcess("controller-1").DataDirectory, "etcd", "member", "snap", "db")))
	require.Equal(t, client.HealthDegraded, harness.WaitForSubjects(t, c, "store_files_missing", "controller controller-1").Health)
}

func TestGatewayThatStoppedWithTheControllersIsNeverReportedUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	c.WaitHealthy()
	c.Kill("controller-0", "gateway-0")
	c.Start("controller-0")
	var status client.Status
	harness.WaitUntilTrue(t, "the nodes report", func() bool {
		return json.Unmarshal([]byte(c.Run("status", "--json").Stdout), &status) == nil && status.NodesUp == 10
	})
	require.Zero(t, status.GatewaysUp)
}

func TestRestoredBackupRevivesNoRemovedGrant(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "scene", []byte("content"))
	directory := t.TempDir()
	backup, reducedConfig, extendedConfig := filepath.Join(directory, "backup"), filepath.Join(directory, "1"), filepath.Join(directory, "2")
	var reduced, extended client.Key
	c.MustRunJSON(&reduced, "key", "create", "--read", "film", "--output", reducedConfig)
	c.MustRunJSON(&extended, "key", "create", "--read", "film", "--output", extendedConfig)
	c.MustRun("cluster", "backup", backup)
	c.MustRun("key", "grant", reduced.ID, "--remove", "film")
	c.MustRun("key", "grant", extended.ID, "--write", "film")
	// The request for a report arrives with the changes.
	c.WaitHealthy()

	c.Wipe("controller-0")
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+backup)
	c.WaitHealthy()
	require.NotZero(t, c.Run("get", "--config", reducedConfig, "film/scene", "-").ExitCode)
	require.Equal(t, "content", c.MustRun("get", "--config", extendedConfig, "film/scene", "-"))
	c.MustRun("rm", "--config", extendedConfig, "film/scene")
	harness.WaitForSubjects(t, c, "grants_withdrawn")
}
