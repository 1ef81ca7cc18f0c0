package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

// createObservedKeys returns the last key once the controllers at indexes have stored a position that includes it.
func (c *testCluster) createObservedKeys(count int, indexes ...int) (last security.AccessKey) {
	for index := range count {
		last = c.createKey(api.KeyOptions{Name: fmt.Sprint("editor-", index)})
	}
	recordCipher, err := c.secrets.Authority.NewRecordCipher()
	require.NoError(c.t, err)
	backup, err := etcdmember.LoadBackup(c.writeBackup(), c.secrets.JoinToken.ClusterID, recordCipher)
	require.NoError(c.t, err)
	for _, index := range indexes {
		waitUntil(c.t, func() bool { return c.readPositions(index).History.Revision >= backup.Revision })
	}
	return last
}

func (c *testCluster) getEtcdPath(index int, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(etcdmember.GetEtcdDirectory(&c.configs[index].Config), "member", pattern))
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1)
	return paths[0]
}

func rewriteFile(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(content), 0o600))
}

func (c *testCluster) requireThirdRejoined(key security.AccessKey) {
	c.connectKey(key, c.addresses[2])
	require.DirExists(c.t, etcdmember.GetEtcdDirectory(&c.configs[2].Config)+".unusable")
}

func TestThirdControllerRejoinsAMajorityThatStartedOnOldDisks(t *testing.T) {
	t.Parallel()
	for name, keyCounts := range map[string][2]int{"longer log": {60, 1}, "shorter log": {1, 60}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.createObservedKeys(1, 0, 1, 2)
			c.stopAllControllers()
			images := []string{filepath.Join(t.TempDir(), "image"), filepath.Join(t.TempDir(), "image")}
			for index, image := range images {
				require.NoError(t, os.CopyFS(image, os.DirFS(c.configs[index].DataDirectory)))
			}
			c.restartControllersWithout(nil)
			t.Cleanup(c.stopAllControllers)
			c.createObservedKeys(keyCounts[0], 0, 1, 2)
			c.stopAllControllers()
			for index, image := range images {
				c.configs[index].DataDirectory = image
				c.startController(index)
			}
			c.admin = c.connectKey(c.secrets.AdminKey, c.addresses[:2]...)
			later := c.createObservedKeys(keyCounts[1], 0, 1)

			c.startController(2)
			c.requireThirdRejoined(later)
			waitUntil(t, func() bool { return !c.hasFinding(health.FindingControllerDown) })
			c.restartControllersWithout(nil)
		})
	}
}

func TestControllerWithADamagedRecordRejoins(t *testing.T) {
	t.Parallel()
	for name, damaged := range map[string]string{"decodable": `"editor-8"`, "undecodable": "\x00editor-0\x00"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			key := c.createObservedKeys(1, 2)
			c.stops[2]()
			rewriteFile(t, c.getEtcdPath(2, "snap/db"), func(content []byte) []byte {
				return bytes.ReplaceAll(content, []byte(`"editor-0"`), []byte(damaged))
			})
			c.startController(2)
			c.requireThirdRejoined(key)
		})
	}
}

// damageRecordOfKey changes the length of the first record of a Raft log that has keyName.
func damageRecordOfKey(log []byte, keyName string) []byte {
	// Each record starts with 8 bytes: 56 bits of length, and then 3 of padding.
	var start, end uint64
	for end <= uint64(bytes.Index(log, []byte(keyName))) {
		length := binary.LittleEndian.Uint64(log[end:])
		start, end = end, end+8+length%(1<<56)+length>>56%8
	}
	log[start+4] ^= 1
	return log
}

func TestControllerWithATruncatedRaftLogElectsNobody(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 3), new(logBuffer)
	c.createObservedKeys(0, 1)
	c.stops[1]()
	c.connectAdmin()
	key := c.createObservedKeys(10, 0, 2)
	c.stopAllControllers()
	rewriteFile(t, c.getEtcdPath(2, "wal/*.wal"), func(content []byte) []byte { return damageRecordOfKey(content, "editor-0") })
	c.configs[2].Logger = log.newLogger()
	c.startController(1)
	c.startController(2)
	waitUntil(t, func() bool { return len(log.findLines("its Raft log ends at index")) > 0 })
	c.startController(0)
	c.requireThirdRejoined(key)
}

func TestProcessWithACopiedNameEvictsNoController(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 3), new(logBuffer)
	waitUntil(t, func() bool { return c.readPositions(1).Observed[c.configs[0].Name] > 0 })
	c.stops[2]()
	copied := c.configs[2]
	copied.PeerListenAddress, copied.Name = copied.Peers[copied.Name], c.configs[0].Name
	copied.DataDirectory, copied.Logger = t.TempDir(), log.newLogger()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, copied) }()
	waitUntil(t, func() bool { return len(log.findLines("check --name")) > 0 })
	cancel()
	require.NoError(t, <-result)
	c.createKey(api.KeyOptions{})
}

func TestControllerWhoseRejoinWasInterruptedRejoinsAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	key := c.createObservedKeys(1, 2)
	c.stops[2]()
	port, _ := c.openStoppedPeerPort(c.configs[2])
	waitUntil(t, func() bool { return getError(port.RequestRejoin(t.Context())) == nil })
	port.Close()
	c.startController(2)
	c.requireThirdRejoined(key)
}

func TestSecondRejoinKeepsTheDirectoryFromBeforeTheFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	key := c.createObservedKeys(1, 2)
	c.stops[2]()
	port, etcdConfig := c.openStoppedPeerPort(c.configs[2])
	require.NoError(t, os.WriteFile(filepath.Join(etcdConfig.Dir, "marker"), nil, 0o600))
	own := port.Positions.Load()
	require.NoError(t, port.DiscardState(etcdConfig.Dir, own.Generation, own.Position))
	port.Close()
	c.startController(2)
	c.requireThirdRejoined(key)
	require.FileExists(t, filepath.Join(etcdConfig.Dir+".unusable", "marker"))
}

func TestControllerRejoinsAfterTwoUnfinishedStarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	key := c.createObservedKeys(1, 2)
	// A controller that the others do not admit at once starts on its directory instead.
	waitUntil(t, func() bool {
		c.stops[2]()
		port, etcdConfig := c.openStoppedPeerPort(c.configs[2])
		require.NoError(t, port.Positions.Update(func(own *etcdmember.Positions) { own.UnfinishedStarts = 2 }))
		port.Close()
		c.startController(2)
		c.connectKey(key, c.addresses[2])
		return getError(os.Stat(etcdConfig.Dir+".unusable")) == nil
	})
	c.requireThirdRejoined(key)
}

func TestLeftoverOptionsDoNotBlockAStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	key := c.createObservedKeys(1, 0, 1, 2)
	waitUntil(t, func() bool { return c.readPositions(0).Observed[c.configs[2].Name] > 0 })
	c.stops[2]()
	require.NoError(t, os.RemoveAll(c.configs[2].DataDirectory))
	c.configs[2].RestoreFrom = filepath.Join(t.TempDir(), "deleted")
	c.startController(2)
	// The status must not count the controller before it votes, or the two below would have no quorum.
	waitUntil(t, func() bool { return !c.hasFinding(health.FindingControllerDown) })

	c.stopAllControllers()
	c.configs[1].IsSoleSurvivor = true
	c.startController(1)
	c.startController(2)
	c.connectKey(key, c.addresses[2])
}

func TestDamagedLeaderSendsNoSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	key := c.createObservedKeys(1, 0, 1, 2)
	leader := slices.IndexFunc(c.getStatus().Controllers, func(status api.ControllerStatus) bool { return status.IsLeader })
	follower := (leader + 1) % len(c.configs)
	c.stops[follower]()
	// The leader compacts its log beyond the follower's.
	for range 600 {
		waitUntil(t, func() bool { return getError(c.admin.CreateKey(t.Context(), api.KeyOptions{}, nil)) == nil })
	}
	database, err := os.OpenFile(c.getEtcdPath(leader, "snap/db"), os.O_RDWR, 0)
	require.NoError(t, err)
	// A pending commit would reuse pages between the read and the write.
	var content []byte
	waitUntil(t, func() bool {
		previous := content
		time.Sleep(etcdmember.ExchangeInterval)
		content, err = os.ReadFile(database.Name())
		return err == nil && bytes.Equal(previous, content)
	})
	for _, match := range regexp.MustCompile("editor-0").FindAllIndex(content, -1) {
		require.NoError(t, getError(database.WriteAt([]byte("E"), int64(match[0]))))
	}
	require.NoError(t, database.Close())

	c.startController(follower)
	c.connectKey(key, c.addresses[follower])
	require.NoDirExists(t, etcdmember.GetEtcdDirectory(&c.configs[follower].Config)+".unusable")
}

func TestControllerThatStartsBesideAMajorityNeedsNoVerification(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.createObservedKeys(0, 0, 1, 2)
	c.startNodes(1)[0].Close()
	leader := slices.IndexFunc(c.getStatus().Controllers, func(status api.ControllerStatus) bool { return status.IsLeader })
	// No node runs that could verify the state. A peer that answers too late causes another attempt.
	waitUntil(t, func() bool {
		c.stops[leader]()
		c.startController(leader)
		c.admin = c.connectKey(c.secrets.AdminKey, c.addresses[leader])
		return c.allowsBackup()
	})
}
