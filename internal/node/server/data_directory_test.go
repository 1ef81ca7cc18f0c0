package server

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

var (
	ownNode   = api.StoreOwner{ClusterID: "cluster", Node: 1}
	otherNode = api.StoreOwner{ClusterID: "cluster", Node: 2}
)

func newTestDirectory(t *testing.T) *dataDirectory {
	d := newDataDirectory(&Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, nil)
	require.NoError(t, d.acquireLock())
	t.Cleanup(func() { require.NoError(t, d.releaseLock()) })
	return d
}

// createStore creates a store whose owner has served with it, unless incarnation is 0.
func createStore(t *testing.T, d *dataDirectory, name string, owner api.StoreOwner, incarnation int) {
	var store disk
	require.NoError(t, store.open(filepath.Join(d.path, name), d.options))
	record := fmt.Appendf(nil, `{"cluster_id":%q,"node":%d,"confirmed":%d}`, owner.ClusterID, owner.Node, incarnation)
	require.NoError(t, store.StoreIncarnationRecord(record))
	require.NoError(t, store.close())
}

// requireSelectedIncarnation takes 0 for an empty store.
func requireSelectedIncarnation(t *testing.T, d *dataDirectory, expected int) {
	t.Helper()
	require.NoError(t, d.inspectStores(t.Context()))
	require.NoError(t, d.selectStore(ownNode))
	var store disk
	require.NoError(t, store.open(d.active.path, d.options))
	record := store.LoadIncarnationRecord()
	require.NoError(t, store.close())
	if expected == 0 {
		require.Nil(t, record)
	} else {
		require.Contains(t, string(record), fmt.Sprintf(`"node":1,"confirmed":%d`, expected))
	}
}

// injectReadErrors fails each read of a file for which shouldFail returns true.
func injectReadErrors(d *dataDirectory, shouldFail func(path string) bool) {
	d.options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead && shouldFail(operation.Path) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func TestSecondProcessCannotLockTheDirectory(t *testing.T) {
	second := dataDirectory{path: newTestDirectory(t).path}
	require.ErrorContains(t, second.acquireLock(), "another node may be using")
}

func TestStoreOfAnotherNodeIsRefused(t *testing.T) {
	d := newTestDirectory(t)
	createStore(t, d, storeDirectoryName, otherNode, 7)
	require.NoError(t, d.inspectStores(t.Context()))
	require.ErrorContains(t, d.selectStore(ownNode), "has the store of node 2")
	require.DirExists(t, d.active.path)
}

func TestUnfinishedRegistrationOfAnotherNodeIsNoObstacle(t *testing.T) {
	d := newTestDirectory(t)
	createStore(t, d, storeDirectoryName, otherNode, 0)
	requireSelectedIncarnation(t, d, 0)
}

func TestLatestUsableStoreIsTakenBack(t *testing.T) {
	d := newTestDirectory(t)
	createStore(t, d, unusableStorePrefix+"1", ownNode, 5)
	createStore(t, d, foreignStorePrefix+"2", ownNode, 6)
	createStore(t, d, unusableStorePrefix+"3", ownNode, 7)
	require.NoError(t, os.RemoveAll(filepath.Join(d.path, unusableStorePrefix+"3", "index")))
	createStore(t, d, foreignStorePrefix+"4", ownNode, 0)
	createStore(t, d, storeDirectoryName, otherNode, 8)
	requireSelectedIncarnation(t, d, 6)

	var ownNames []string
	for _, store := range d.setAside {
		if d.isOwnStore(&store, ownNode) {
			ownNames = append(ownNames, filepath.Base(store.path))
		}
	}
	require.Len(t, d.setAside, 4)
	require.Equal(t, []string{unusableStorePrefix + "1"}, ownNames, "the damaged store may be that of the other node")
}

func TestStartWaitsForAnUnreadableStore(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	createStore(t, d, storeDirectoryName, ownNode, 7)
	var hasFailed atomic.Bool
	injectReadErrors(d, func(string) bool { return !hasFailed.Swap(true) })
	requireSelectedIncarnation(t, d, 7)
	require.Empty(t, d.setAside)
}

func TestStoreThatBecomesReadableEndsTheWaitForRegistration(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	d.unreadableTimeout = 0
	createStore(t, d, storeDirectoryName, ownNode, 7)
	var isFailing atomic.Bool
	isFailing.Store(true)
	injectReadErrors(d, func(string) bool { return isFailing.Load() })
	require.NoError(t, d.inspectStores(t.Context()))
	require.NoError(t, d.selectStore(ownNode))
	require.NoDirExists(t, d.active.path)

	isFailing.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.True(t, d.waitForUsableStore(ctx, ownNode))
	requireSelectedIncarnation(t, d, 7)
}
