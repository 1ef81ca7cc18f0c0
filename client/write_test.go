package client_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var errChecksum = errors.New("checksum differs")

func testFailedBody(t *testing.T, f *clienttest.Fixture) {
	for _, size := range []int{100, erasure.InlineLimit, erasure.StripeSize, clienttest.StagedSize} {
		content := clienttest.MakeContent("content", size)
		for _, cause := range []error{errChecksum, io.ErrUnexpectedEOF, fmt.Errorf("truncated: %w", io.EOF)} {
			for _, declaredSize := range []int64{0, int64(size)} {
				body := iotest.DataErrReader(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(cause)))
				_, err := f.Put(t.Context(), "file", body, client.PutOptions{Size: declaredSize})
				require.ErrorIs(t, err, cause)
			}
		}
		for _, declaredSize := range []int{size - 1, size + 1} {
			_, err := f.PutBytes(t.Context(), "file", content, client.PutOptions{Size: int64(declaredSize)})
			require.ErrorIs(t, err, client.ErrSizeMismatch)
			_, err = f.Put(t.Context(), "file", bytes.NewReader(content), client.PutOptions{Size: int64(declaredSize)})
			require.ErrorIs(t, err, client.ErrSizeMismatch)
		}
	}
	f.RequireAbsent("file")
}

func testBeforeCommit(t *testing.T, f *clienttest.Fixture) {
	for _, size := range []int{0, 100, clienttest.StagedSize} {
		path, content := fmt.Sprint(size), clienttest.MakeContent("content", size)
		_, err := f.PutBytes(t.Context(), path, content, client.PutOptions{BeforeCommit: func(*client.Content) error { return errChecksum }})
		require.ErrorIs(t, err, errChecksum)
		f.RequireAbsent(path)

		_, err = f.PutBytes(t.Context(), path, content, client.PutOptions{BeforeCommit: func(summary *client.Content) error {
			summary.Attributes["trailer"] = fmt.Sprintf("%d %x", summary.Size, summary.MD5)
			return nil
		}})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%d %x", size, md5.Sum(content)), f.RequireFile(path, content).Attributes["trailer"])
	}
}

func testConditions(t *testing.T, f *clienttest.Fixture) {
	put := func(condition client.Condition) (client.WriteResult, error) {
		return f.PutBytes(t.Context(), "file", []byte(fmt.Sprint(condition)), client.PutOptions{Condition: condition})
	}
	_, err := put(client.Condition{IfExists: true})
	require.ErrorIs(t, err, client.ErrPathAbsent)
	first, err := put(client.Condition{IfAbsent: true})
	require.NoError(t, err)
	second, err := put(client.Condition{IfVersion: first.Version, IfETag: `"` + first.ETag + `"`})
	require.NoError(t, err)

	for _, condition := range []client.Condition{{IfAbsent: true}, {IfVersion: first.Version}, {IfETag: first.ETag}, {IfETag: "malformed"}} {
		_, err = put(condition)
		require.ErrorIs(t, err, client.ErrConditionFailed)
		require.ErrorIs(t, err, client.ErrConflict)
		require.NotErrorIs(t, err, client.ErrConcurrentWrite)
	}
	info, err := f.Stat(t.Context(), "file")
	require.NoError(t, err)
	require.Equal(t, second.Version, info.Version)
}

func testOvertakenWrite(t *testing.T, f *clienttest.Fixture) {
	other := f.OpenOtherHandle()
	putOvertaken := func(path, otherPath string, size int) error {
		overtake := makeHookReader(func() {
			time.Sleep(500 * time.Millisecond) // The stalled put reads its base version meanwhile.
			_, err := other.PutBytes(t.Context(), otherPath, []byte("other"), client.PutOptions{})
			require.NoError(t, err)
		})
		_, err := f.Put(t.Context(), path, io.MultiReader(bytes.NewReader(clienttest.MakeContent(path, size)), overtake), client.PutOptions{})
		return err
	}
	for _, size := range []int{100, clienttest.StagedSize} {
		require.ErrorIs(t, putOvertaken("same", "same", size), client.ErrConcurrentWrite)
		f.RequireFile("same", []byte("other"))
		require.NoError(t, putOvertaken("same", "different", size))
	}
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{LastWriterWins: new(true)}))
	require.NoError(t, putOvertaken("same", "same", 100))
	f.RequireFile("same", clienttest.MakeContent("same", 100))
}

func testDeleteAndRename(t *testing.T, f *clienttest.Fixture) {
	content := clienttest.MakeContent("content", clienttest.StagedSize)
	written := f.PutFile("source", content)
	f.PutFile("target", nil)
	_, err := f.Rename(t.Context(), "source", "target", client.RenameOptions{Target: client.Condition{IfAbsent: true}})
	require.ErrorIs(t, err, client.ErrConditionFailed)
	version, err := f.Rename(t.Context(), "source", "target", client.RenameOptions{})
	require.NoError(t, err)
	require.Equal(t, written.ETag, f.RequireFile("target", content).ETag)

	_, err = f.Rename(t.Context(), "source", "target", client.RenameOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	require.ErrorContains(t, err, `"source"`)
	_, err = f.Delete(t.Context(), "source", client.DeleteOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = f.Delete(t.Context(), "source", client.DeleteOptions{IgnoreMissing: true})
	require.NoError(t, err)
	_, err = f.Delete(t.Context(), "target", client.DeleteOptions{Condition: client.Condition{IfVersion: version}})
	require.NoError(t, err)
	f.RequireAbsent("target")
}

func testInvalidArguments(t *testing.T, f *clienttest.Fixture) {
	unread := makeHookReader(func() { t.Error("the body was read") })
	for _, path := range []string{"", strings.Repeat("a", 5000)} {
		_, err := f.Put(t.Context(), path, unread, client.PutOptions{})
		require.ErrorIs(t, err, client.ErrInvalid)
		_, err = f.PutBytes(t.Context(), path, nil, client.PutOptions{})
		require.ErrorIs(t, err, client.ErrInvalid)
		_, err = f.Stat(t.Context(), path)
		require.ErrorIs(t, err, client.ErrInvalid)
	}
	_, err := f.Put(t.Context(), "file", unread, client.PutOptions{Attributes: map[string]string{"key": strings.Repeat("a", 1<<20)}})
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = f.NewBatch().Commit(t.Context())
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = f.Client.CreateAllocation(t.Context(), "Not Valid")
	require.ErrorIs(t, err, client.ErrInvalid)
}

func testCancellation(t *testing.T, f *clienttest.Fixture) {
	var notApplied []string
	for index := range 100 {
		path := fmt.Sprint(index)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*20*time.Microsecond)
		_, err := f.PutBytes(ctx, path, []byte(path), client.PutOptions{})
		cancel()
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
			if !errors.Is(err, client.ErrOutcomeUnknown) {
				notApplied = append(notApplied, path)
			}
		}
	}
	f.PutFile("last", nil)
	require.NotEmpty(t, notApplied)
	for _, path := range notApplied {
		f.RequireAbsent(path)
	}
}

// The context ends between the upload and the commit. A select between two ready channels then takes either, so the put is repeated.
func testCancellationAfterUpload(t *testing.T, f *clienttest.Fixture) {
	const putCount = 12
	content := clienttest.MakeContent("content", erasure.InlineLimit+1)
	for range putCount {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := f.PutBytes(ctx, "file", content, client.PutOptions{BeforeCommit: func(*client.Content) error { cancel(); return nil }})
		require.ErrorIs(t, err, context.Canceled)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		abortCount := 0
		for record, err := range f.Log(t.Context()) {
			require.NoError(collect, err)
			for _, operation := range record.Operations {
				if operation.Result == "applied" && operation.Changes[0].Kind == history.ChangeAbortBlob.String() {
					abortCount++
				}
			}
		}
		require.Equal(collect, putCount, abortCount)
	}, clustertest.ConvergenceTimeout, 50*time.Millisecond)
}

func testBatch(t *testing.T, f *clienttest.Fixture) {
	old, large := f.PutFile("old", []byte("old")), clienttest.MakeContent("large", clienttest.StagedSize)
	f.PutFile("obsolete", nil)
	buildBatch := func(version uint64) *client.Batch {
		batch := f.NewBatch()
		batch.RequirePath("old", client.Condition{IfVersion: version})
		require.NoError(t, batch.Put(t.Context(), "small", strings.NewReader("small"), client.PutOptions{}))
		require.NoError(t, batch.Put(t.Context(), "large", bytes.NewReader(large), client.PutOptions{}))
		batch.Rename("old", "new", client.RenameOptions{})
		batch.Delete("obsolete", client.DeleteOptions{})
		return batch
	}
	_, err := buildBatch(old.Version + 1).Commit(t.Context())
	require.ErrorIs(t, err, client.ErrConditionFailed)
	require.ErrorContains(t, err, `"old"`)

	batch := buildBatch(old.Version)
	require.ErrorIs(t, batch.Put(t.Context(), "failed", iotest.ErrReader(errChecksum), client.PutOptions{}), errChecksum)
	_, err = batch.Commit(t.Context())
	require.ErrorIs(t, err, errChecksum)

	batch = buildBatch(old.Version)
	batch.RequireAllocationVersion(old.Version)
	_, err = batch.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrConditionFailed)
	f.RequireAbsent("small")

	batch = buildBatch(old.Version)
	version, err := batch.Commit(t.Context())
	require.NoError(t, err)
	batch.Abort()
	for path, content := range map[string][]byte{"small": []byte("small"), "large": large, "new": []byte("old")} {
		require.Equal(t, version, f.RequireFile(path, content).Version)
	}
	f.RequireAbsent("obsolete")
	_, err = batch.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrInvalid)
}

func testBatchAboveInlineLimit(t *testing.T, f *clienttest.Fixture) {
	const fileCount = wire.MaxPayloadBytes/erasure.InlineLimit + 4
	batch := f.NewBatch()
	var group errgroup.Group
	for index := range fileCount {
		path := fmt.Sprint(index)
		group.Go(func() error {
			return batch.Put(t.Context(), path, bytes.NewReader(clienttest.MakeContent(path, erasure.InlineLimit)), client.PutOptions{})
		})
	}
	require.NoError(t, group.Wait())
	_, err := batch.Commit(t.Context())
	require.NoError(t, err)
	for index := range fileCount {
		content := clienttest.MakeContent(fmt.Sprint(index), erasure.InlineLimit)
		require.Equal(t, fmt.Sprintf("%x", md5.Sum(content)), f.RequireFile(fmt.Sprint(index), content).ETag)
	}
}

// testWriteAfterIdlePeriod writes under a ballot that was lost before the records of its last version were pruned.
func testWriteAfterIdlePeriod(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("file", nil)
	other := f.OpenOtherHandle()
	var version uint64
	for index := range 2 * history.RetainedRecords {
		result, err := other.PutBytes(t.Context(), "other", []byte{byte(index)}, client.PutOptions{})
		require.NoError(t, err)
		version = result.Version
	}
	// Members do the same after the retention period.
	var prune engine.Mutation
	prune.AddChange(history.Change{Kind: history.ChangePrune, Version: version})
	_, err := (*engine.Handle)(other).BeginCall().Commit(t.Context(), &prune)
	require.NoError(t, err)
	time.Sleep(time.Second)
	f.PutFile("file", []byte("content"))
}

// testContendingClients increments one counter, so a lost or repeated write changes the total.
func testContendingClients(t *testing.T, f *clienttest.Fixture) {
	const clientCount, incrementCount = 6, 10
	f.PutFile("counter", nil)
	var group errgroup.Group
	for range clientCount {
		allocation := f.OpenOtherHandle()
		group.Go(func() error {
			for doneCount := 0; doneCount < incrementCount; {
				content, info, err := allocation.Get(t.Context(), "counter")
				if err == nil {
					options := client.PutOptions{Condition: client.Condition{IfVersion: info.Version}}
					_, err = allocation.PutBytes(t.Context(), "counter", append(content, 0), options)
				}
				if err == nil {
					doneCount++
				} else if !errors.Is(err, client.ErrConditionFailed) {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	f.RequireFile("counter", make([]byte, clientCount*incrementCount))
}
