package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const lockPollInterval = 20 * time.Millisecond

func hasRefusedLock(t *testing.T, f *clienttest.Fixture) bool {
	for record, err := range f.Log(t.Context()) {
		require.NoError(t, err)
		for _, operation := range record.Operations {
			if operation.Result == history.StatusLocked.String() {
				return true
			}
		}
	}
	return false
}

func testWaiterLocksCurrentFile(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("counter", []byte("0"))
	lock, err := f.Lock(t.Context(), "counter", client.LockOptions{})
	require.NoError(t, err)
	var waiter errgroup.Group
	waiter.Go(func() error {
		_, err := f.Lock(t.Context(), "counter", client.LockOptions{Wait: true})
		return err
	})
	require.Eventually(t, func() bool { return hasRefusedLock(t, f) }, clustertest.ConvergenceTimeout, lockPollInterval)
	f.PutFile("counter", []byte("1"))
	require.NoError(t, lock.Unlock())
	require.NoError(t, waiter.Wait())
	_, err = f.Lock(t.Context(), "counter", client.LockOptions{})
	require.ErrorIs(t, err, client.ErrLocked)
}

func testCopyChecksSourceLock(t *testing.T, f *clienttest.Fixture) {
	version, other := f.PutFile("source", []byte("content")).Version, clienttest.NewFixture(t, f.Cluster, f.GetName()+"-target")
	lock, err := f.Lock(t.Context(), "source", client.LockOptions{})
	require.NoError(t, err)
	copyTo := func(target string) (errs [2]error) {
		options := client.CopyOptions{Source: client.Condition{IfLocked: lock}}
		_, errs[0] = other.CopyFrom(t.Context(), f.Allocation, "source", target, options)
		_, errs[1] = f.CopyFrom(t.Context(), f.AtVersion(version), "source", target, options)
		return errs
	}
	require.Equal(t, [2]error{}, copyTo("held"))
	f.BreakLocks()
	for _, err := range copyTo("lost") {
		require.ErrorIs(t, err, client.ErrLockLost)
	}
	f.RequireAbsent("lost")
	other.RequireAbsent("lost")
}

func testFailedGrantIsUndone(t *testing.T, f *clienttest.Fixture) {
	allocation, err := f.GetHandle().GetEngine().ResolveName(t.Context(), f.GetName())
	require.NoError(t, err)
	lock := f.GetHandle().NewLock(engine.LockOptions{Allocation: allocation.ID, FileID: 1, Path: "file", IsByteRange: true})
	held, errRefresh := history.LockRange{First: 10, Last: 19}, errors.New("refresh failed")
	require.NoError(t, lock.AcquireRange(t.Context(), held, 0, nil))
	err = lock.AcquireRange(t.Context(), history.LockRange{Last: 14, IsExclusive: true}, 0, func() error { return errRefresh })
	require.ErrorIs(t, err, errRefresh)
	require.Eventually(t, func() bool {
		ranges := f.ReadLocks()[0].Ranges
		return len(ranges) == 1 && ranges[0] == held
	}, clustertest.ConvergenceTimeout, lockPollInterval)
}
