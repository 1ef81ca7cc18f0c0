package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestConflictCheckCoversWholeWrite(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, test := range map[string]func(*testing.T, *clienttest.Fixture){
		"slow-lookup": testSlowLookup, "recreated-allocation": testRecreatedAllocation, "pruned-deletion": testPrunedDeletion,
		"equal-md5": testEqualMD5, "pruned-write-and-deletion": testPrunedWriteAndDeletion, "no-read-quorum": testNoReadQuorum,
		"pruned-start": testPrunedStart, "delayed-copy": testDelayedCopy, "delayed-put": testDelayedPut,
		"deletion-beyond-log": testDeletionBeyondRetainedLog, "forwarded-pruned-deletion": testPrunedDeletionWithoutReadQuorum,
		"clock-step": testClockStep, "repeated-unattended-copy": testRepeatedUnattendedCopy,
	} {
		t.Run(name, func(t *testing.T) { test(t, clienttest.NewFixture(t, c, name)) })
	}
}

func testSlowLookup(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("earlier", []byte("earlier"))
	delayed := (*client.Allocation)(f.GetHandle().WithStartTime(time.Now()))
	// The start is known only to within the latency of one request.
	time.Sleep(2 * time.Second)
	f.PutFile("concurrent", []byte("concurrent"))

	_, err := delayed.PutBytes(t.Context(), "concurrent", []byte("small"), client.PutOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	_, err = delayed.Put(t.Context(), "concurrent", strings.NewReader(strings.Repeat("x", clienttest.StagedSize)), client.PutOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	_, err = delayed.PutBytes(t.Context(), "earlier", []byte("later"), client.PutOptions{})
	require.NoError(t, err)
}

// The origin cannot read a base version, so its home finds one from the write's age.
func testNoReadQuorum(t *testing.T, f *clienttest.Fixture) {
	origin := (*engine.Handle)(f.OpenOtherHandle())
	origin.DisconnectHalfOfNodes()
	origin.ForwardAllWrites()
	f.PutFile("earlier", []byte("earlier"))
	delayed := (*client.Allocation)(origin.WithStartTime(time.Now()))
	time.Sleep(2 * time.Second)
	f.PutFile("concurrent", []byte("concurrent"))
	slowOptions := client.PutOptions{BeforeCommit: func(*client.Content) error {
		time.Sleep(200 * time.Millisecond)
		return nil
	}}
	for path, expected := range map[string]error{"earlier": nil, "new": nil, "concurrent": client.ErrConcurrentWrite} {
		for _, options := range []client.PutOptions{{}, slowOptions} {
			// A stall of the machine can fail the forwarding.
			err := client.ErrUnavailable
			for attempt := 0; attempt < 10 && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)); attempt++ {
				_, err = delayed.PutBytes(t.Context(), path, []byte("content"), options)
			}
			require.ErrorIs(t, err, expected, path)
		}
	}
	f.RequireFile("concurrent", []byte("concurrent"))
	_, err := delayed.Copy(t.Context(), "new", "copy", client.CopyOptions{})
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func testPrunedStart(t *testing.T, f *clienttest.Fixture) {
	for _, path := range []string{"earlier-0", "earlier-1", "directory-0/file", "directory-1/file"} {
		f.PutFile(path, nil)
	}
	delayed := (*client.Allocation)(f.GetHandle().WithStartTime(time.Now()))
	time.Sleep(2 * time.Second)
	f.PutFile("concurrent", []byte("concurrent"))
	// In the first round, the log still has the batches since the start.
	for round := range 2 {
		for range 1 + round*history.RetainedRecords {
			f.PutFile("other", nil)
		}
		pruneHistory(t, f)
		_, err := delayed.PutBytes(t.Context(), "concurrent", []byte("delayed"), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrConcurrentWrite)
		_, err = delayed.PutBytes(t.Context(), fmt.Sprint("earlier-", round), []byte("delayed"), client.PutOptions{})
		require.NoError(t, err)
		err = (*engine.Handle)(delayed).CommitChange(t.Context(), history.Change{Kind: history.ChangeDeletePrefix, Path: "concurrent"})
		require.ErrorIs(t, err, client.ErrConcurrentWrite)
		deletion := history.Change{Kind: history.ChangeDeletePrefix, Path: fmt.Sprint("directory-", round)}
		require.NoError(t, (*engine.Handle)(delayed).CommitChange(t.Context(), deletion))
	}
}

func testDelayedCopy(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("source", []byte("source"))
	_, err := openDelayedHandle(t, f).Copy(t.Context(), "source", "target", client.CopyOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
}

func testDelayedPut(t *testing.T, f *clienttest.Fixture) {
	_, err := openDelayedHandle(t, f).PutBytes(t.Context(), "target", []byte("delayed"), client.PutOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
}

// openDelayedHandle returns a handle whose first requests reach the nodes after another client has written "target".
func openDelayedHandle(t *testing.T, f *clienttest.Fixture) *client.Allocation {
	origin := f.OpenOtherHandle()
	_, err := (*engine.Handle)(origin).ResolveID(t.Context(), client.AccessWrite)
	require.NoError(t, err)
	(*engine.Handle)(origin).DelayCallsToNodes(sync.OnceFunc(func() {
		time.Sleep(2 * time.Second)
		_, err := f.PutBytes(t.Context(), "target", []byte("concurrent"), client.PutOptions{})
		assert.NoError(t, err)
	}))
	return origin
}

func beginWrite(t *testing.T, f *clienttest.Fixture, path string) (commitWrite func() error) {
	begun, err := f.GetHandle().BeginCall().BeginWrite(t.Context(), path)
	require.NoError(t, err)
	return func() error {
		_, err := (*client.Allocation)(begun).PutBytes(t.Context(), path, []byte("slow"), client.PutOptions{})
		return err
	}
}

func testRecreatedAllocation(t *testing.T, f *clienttest.Fixture) {
	commitWrite := beginWrite(t, f, "file")
	f.Cluster.MustRun("allocation", "delete", f.GetName())
	f.Cluster.MustRun("allocation", "create", f.GetName())
	f.PutFile("file", []byte("successor"))
	require.ErrorIs(t, commitWrite(), client.ErrAllocationNotFound)
	f.RequireFile("file", []byte("successor"))
}

func testPrunedDeletion(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("file", []byte("first"))
	commitWrite := beginWrite(t, f, "file")
	f.Cluster.MustRun("rm", f.GetName()+"/file")
	pruneHistory(t, f)
	require.ErrorIs(t, commitWrite(), client.ErrConcurrentWrite)
	f.RequireAbsent("file")
}

func testPrunedWriteAndDeletion(t *testing.T, f *clienttest.Fixture) {
	upload, err := f.CreateUpload(t.Context(), "file", nil)
	require.NoError(t, err)
	part, err := upload.PutPart(t.Context(), 1, strings.NewReader("part"), client.PutOptions{})
	require.NoError(t, err)
	begun, err := f.BeginWrite(t.Context())
	require.NoError(t, err)
	f.PutFile("file", []byte("concurrent"))
	f.Cluster.MustRun("rm", f.GetName()+"/file")
	pruneHistory(t, f)

	_, err = upload.Complete(t.Context(), []client.PartInfo{part}, client.CompleteOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	for path, expected := range map[string]error{"file": client.ErrConcurrentWrite, "unaffected": nil} {
		batch := begun.NewBatch()
		require.NoError(t, batch.Put(t.Context(), path, strings.NewReader("batch"), client.PutOptions{}))
		require.NoError(t, batch.Put(t.Context(), path+".index", strings.NewReader("batch"), client.PutOptions{}))
		_, err = batch.Commit(t.Context())
		require.ErrorIs(t, err, expected)
	}
	f.RequireAbsent("file")
}

func testDeletionBeyondRetainedLog(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("file", nil)
	begun, err := f.BeginWrite(t.Context())
	require.NoError(t, err)
	batch := begun.NewBatch()
	require.NoError(t, batch.Put(t.Context(), "file", strings.NewReader("batch"), client.PutOptions{}))
	f.Cluster.MustRun("rm", f.GetName()+"/file")
	for range history.RetainedRecords {
		f.PutFile("other", nil)
	}
	pruneHistory(t, f)
	_, err = batch.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
}

// The commit check stands for the wait for the lookup and the members.
func testPrunedDeletionWithoutReadQuorum(t *testing.T, f *clienttest.Fixture) {
	origin := (*engine.Handle)(f.OpenOtherHandle())
	origin.DisconnectHalfOfNodes()
	origin.ForwardAllWrites()
	// A stall of the machine can fail the forwarding.
	err := client.ErrUnavailable
	for attempt := 0; attempt < 10 && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)); attempt++ {
		path := fmt.Sprint("file-", attempt)
		ctx := engine.WithCommitCheck(t.Context(), func() (engine.Caller, error) {
			f.PutFile(path, []byte("concurrent"))
			f.Cluster.MustRun("rm", f.GetName()+"/"+path)
			pruneHistory(t, f)
			return engine.Caller{}, nil
		})
		delayed := (*client.Allocation)(origin.WithStartTime(time.Now().Add(-50 * time.Millisecond)))
		_, err = delayed.PutBytes(ctx, path, []byte("delayed"), client.PutOptions{})
	}
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
}

func testClockStep(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("file", []byte("acknowledged"))
	origin := (*engine.Handle)(f.OpenOtherHandle())
	origin.StepMemberClocksBack(time.Minute)
	delayed := (*client.Allocation)(origin.WithStartTime(time.Now()))
	time.Sleep(50 * time.Millisecond)
	_, err := delayed.PutBytes(t.Context(), "file", []byte("later"), client.PutOptions{})
	require.NoError(t, err)
}

// pruneHistory returns once the tombstones of all earlier deletions are pruned.
func pruneHistory(t *testing.T, f *clienttest.Fixture) {
	version := f.PutFile("other", nil).Version
	require.NoError(t, f.GetHandle().CommitChange(t.Context(), history.Change{
		Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: new(time.Duration)},
	}))
	require.Eventually(t, func() bool {
		answer, err := f.GetHandle().BeginCall().RunQuery(t.Context(), history.Query{Kind: history.QueryState})
		return err == nil && answer.State.IsPrunedTo(version-1)
	}, time.Minute, 100*time.Millisecond)
}

func testEqualMD5(t *testing.T, f *clienttest.Fixture) {
	// These are a published MD5 collision.
	const first = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
	second, large := strings.Replace(first, "4hAcK", "4hEcK", 1), strings.Repeat("x", clienttest.StagedSize)
	for _, test := range []struct {
		slow, concurrent string
		expected         error
	}{{first, second, client.ErrConcurrentWrite}, {first, first, nil}, {large, large, nil}} {
		_, err := f.Put(t.Context(), "file", strings.NewReader(test.slow), client.PutOptions{BeforeCommit: func(*client.Content) error {
			time.Sleep(time.Second)
			f.PutFile("file", []byte(test.concurrent))
			return nil
		}})
		require.ErrorIs(t, err, test.expected)
		f.RequireFile("file", []byte(test.concurrent))
	}
}
