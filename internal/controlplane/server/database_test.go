package server

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

func (c *testCluster) restartWithDatabaseQuota(quota int64, log *logBuffer) {
	c.stopAllControllers()
	for index := range c.configs {
		c.configs[index].DatabaseQuota, c.configs[index].Logger = quota, log.newLogger()
	}
	c.startAllControllers()
	c.connectAdmin()
}

// createLargeGrantSet returns grants that make a key's record about 30 KiB.
func (c *testCluster) createLargeGrantSet() map[string]api.Access {
	grants := map[string]api.Access{}
	for index := range 200 {
		name := fmt.Sprint(strings.Repeat("a", 55), index)
		c.waitUntilAllocationIsCreated(name)
		grants[name] = api.AccessRead
	}
	return grants
}

func TestDatabaseThatEarlierRevisionsFillRecoversByItself(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 3), new(logBuffer)
	c.restartWithDatabaseQuota(etcdmember.MinDatabaseQuota, log)
	c.startNodes(10)
	grants := c.createLargeGrantSet()
	// Compaction keeps one minute of revisions. Each update waits for the nodes, so on a slow machine one writer never fills the quota.
	var keyIDs []string
	for range 16 {
		keyIDs = append(keyIDs, c.createKey(api.KeyOptions{}).ID)
	}
	var writers sync.WaitGroup
	for _, id := range keyIDs {
		writers.Go(func() {
			for len(log.findLines("had reached its quota, and accepts writes again")) == 0 {
				_, _ = c.admin.UpdateKey(t.Context(), api.GrantUpdate{KeyID: id, Grants: grants}) // It fails during the alarm.
			}
		})
	}
	writers.Wait()
	c.waitUntilAllocationIsCreated("after-the-alarm")
}

func TestFullDatabaseIsReportedUntilItsQuotaIsRaised(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 1), new(logBuffer)
	c.restartWithDatabaseQuota(etcdmember.MinDatabaseQuota, log)
	c.startNodes(10)
	grants := c.createLargeGrantSet()
	isReported := func() bool {
		return slices.ContainsFunc(c.getStatus().Findings, func(finding api.Finding) bool {
			return finding.Kind == etcdmember.FindingDatabaseFull && finding.Severity == api.HealthDegraded
		})
	}
	require.False(t, isReported())
	for err := error(nil); err == nil; {
		_, err = c.admin.CreateKey(t.Context(), api.KeyOptions{Grants: grants}, nil)
	}
	waitUntil(t, isReported)

	c.restartWithDatabaseQuota(8*etcdmember.MinDatabaseQuota, log)
	c.waitUntilAllocationIsCreated("after-the-alarm")
	require.False(t, isReported())
}

func TestLeaderClearsTheSpaceAlarmOfAControllerThatIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.createObservedKeys(0, 0, 1, 2)
	c.stops[2]()
	port, etcdConfig := c.openStoppedPeerPort(c.configs[2])
	member, err := port.StartMember(t.Context(), etcdConfig)
	require.NoError(t, err)
	alarm := &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(member.Etcd.Server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
	}
	waitUntil(t, func() bool { return getError(member.Etcd.Server.Alarm(newShortContext(t), alarm)) == nil })
	member.Close()
	port.Close()
	waitUntil(t, func() bool { return getError(c.admin.CreateKey(t.Context(), api.KeyOptions{}, nil)) == nil })
}
