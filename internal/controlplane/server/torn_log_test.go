package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// damageLogAfterCrash changes the log of a stopped controller, which has stored no index that would reveal that.
func (c *testCluster) damageLogAfterCrash(t *testing.T, index int, damage func([]byte) []byte) {
	rewriteFile(t, c.getEtcdPath(index, "wal/*.wal"), damage)
	positions := c.readPositions(index)
	positions.SyncedIndex = 0
	rewriteFile(t, filepath.Join(c.configs[index].DataDirectory, etcdmember.PositionsFileName),
		func([]byte) []byte { return []byte(state.EncodeRecord(positions)) })
}

func TestControllerWhoseLogEndsInDamageCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 3), new(logBuffer)
	c.createObservedKeys(0, 1)
	c.stops[1]()
	c.connectAdmin()
	key := c.createObservedKeys(1, 0, 2)
	c.stopAllControllers()
	c.damageLogAfterCrash(t, 2, func(content []byte) []byte { return damageRecordOfKey(content, "editor-0") })
	c.configs[2].Logger = log.newLogger()
	c.startController(1)
	c.startController(2)
	waitUntil(t, func() bool { return len(log.findLines("ends in an invalid record")) > 0 })
	c.startController(0)
	c.requireThirdRejoined(key)
}

func TestMajorityWithTornLogsStarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startNodes(cluster.MemberCount)
	key := c.createObservedKeys(1, 0, 1, 2)
	c.stopAllControllers()
	for index := range 2 {
		c.damageLogAfterCrash(t, index, tearLog)
		c.startController(index)
	}
	c.connectKey(key, c.addresses[:2]...)
	c.admin = c.connectKey(c.secrets.AdminKey, c.addresses[:2]...)
	c.createKey(api.KeyOptions{})
	waitUntil(t, func() bool { return !c.readPositions(0).HasTornLog && !c.readPositions(1).HasTornLog })
}

// tearLog lets only a later sector of an unsynced write reach the disk.
func tearLog(content []byte) []byte {
	content[512<<10] = 1
	return content
}

func TestControllerWithATornLogStartsBesideOneWithLostState(t *testing.T) {
	t.Parallel()
	for name, loseState := range map[string]func(c *testCluster, image string){
		"empty": func(c *testCluster, _ string) { c.configs[1].DataDirectory = c.t.TempDir() },
		"old":   func(c *testCluster, image string) { c.configs[1].DataDirectory = image },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, image := startCluster(t, 3), filepath.Join(t.TempDir(), "image")
			c.createObservedKeys(1, 0, 1, 2)
			c.stopAllControllers()
			require.NoError(t, os.CopyFS(image, os.DirFS(c.configs[1].DataDirectory)))
			imagePosition := c.readPositions(1).Position
			c.restartControllersWithout(nil)
			key := c.createObservedKeys(3, 0, 1, 2)
			waitUntil(t, func() bool {
				return min(c.readPositions(0).Observed[c.configs[1].Name], c.readPositions(2).Observed[c.configs[1].Name]) > imagePosition
			})
			c.stopAllControllers()
			c.damageLogAfterCrash(t, 0, tearLog)
			loseState(c, image)
			t.Cleanup(c.stopAllControllers)
			c.startAllControllers()
			c.connectKey(key, c.addresses[1])
		})
	}
}
