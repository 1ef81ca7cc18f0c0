package client_test

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestRulesOfFormat4(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	admin := c.NewClient()
	// The nodes learn the cluster version after the controllers.
	probe := clienttest.NewFixture(t, c, "probe")
	waitForCondition(t, func() bool {
		probe.PutFile("file", nil)
		return readState(t, probe).Format == history.Format(wire.MaxVersion)
	})
	for name, test := range map[string]func(*testing.T, *clienttest.Fixture){
		"small-append": testSmallFileKeepsAnMD5, "idle-versions": testWatchSkipsPrunedIdleVersions,
		"recreation": func(t *testing.T, f *clienttest.Fixture) { testWatchRefusesAnotherAllocation(t, admin, f) },
	} {
		t.Run(name, func(t *testing.T) { test(t, clienttest.NewFixture(t, c, name)) })
	}
	t.Run("grant", func(t *testing.T) { testWatchFromBeforeAGrantFails(t, c) })
}

func waitForCondition(t *testing.T, holds func() bool) {
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !holds(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition does not hold within %v", clustertest.ConvergenceTimeout)
	}
}

func readState(t *testing.T, f *clienttest.Fixture) *history.State {
	answer, err := f.GetHandle().BeginCall().RunQuery(t.Context(), history.Query{Kind: history.QueryState})
	require.NoError(t, err)
	return answer.State
}

func getFirstEvent(events iter.Seq2[client.Event, error]) (client.Event, error) {
	for event, err := range events {
		return event, err
	}
	return client.Event{}, errors.New("the watch has ended without an error")
}

func makeWatchContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.ConvergenceTimeout)
	t.Cleanup(cancel)
	return ctx
}

func testSmallFileKeepsAnMD5(t *testing.T, f *clienttest.Fixture) {
	expected := clienttest.MakeContent("log", 100_000)
	f.PutFile("log", expected)
	for _, line := range []string{"first\n", "second\n"} {
		result, err := f.Append(t.Context(), "log", strings.NewReader(line), client.Condition{})
		require.NoError(t, err)
		expected = append(expected, line...)
		digest := md5.Sum(expected)
		require.Equal(t, hex.EncodeToString(digest[:]), f.RequireFile("log", expected).ETag)
		require.Equal(t, hex.EncodeToString(digest[:]), result.ETag)
	}
	require.EqualValues(t, len(expected), readState(t, f).Usage.StoredBytes, "an append stores only its own bytes")
}

func testWatchSkipsPrunedIdleVersions(t *testing.T, f *clienttest.Fixture) {
	ctx, version := makeWatchContext(t), f.PutFile("first", nil).Version
	setRetention := func(retention time.Duration) {
		require.NoError(t, f.UpdateSettings(ctx, client.SettingsUpdate{Retention: &retention}))
	}
	waitForCondition(t, func() bool {
		for range history.RetainedRecords {
			setRetention(0)
		}
		return readState(t, f).PrunedVersion > version
	})
	setRetention(time.Hour)
	f.PutFile("second", nil)
	event, err := getFirstEvent(f.Watch(ctx, "", version))
	require.NoError(t, err)
	require.Equal(t, "second", event.Path)
	_, err = getFirstEvent(f.Watch(ctx, "", version-1))
	require.ErrorIs(t, err, client.ErrVersionPruned)
}

func testWatchRefusesAnotherAllocation(t *testing.T, admin *client.Client, f *clienttest.Fixture) {
	ctx := makeWatchContext(t)
	f.PutFile("first", nil)
	f.PutFile("second", nil)
	first, err := getFirstEvent(f.Watch(ctx, "", 0))
	require.NoError(t, err)
	second, err := getFirstEvent(f.ResumeWatch(ctx, "", first.Position))
	require.NoError(t, err)
	require.Equal(t, "second", second.Path)

	require.NoError(t, admin.DeleteAllocation(ctx, "recreation", client.DeleteAllocationOptions{Force: true}))
	_, err = admin.CreateAllocation(ctx, "recreation")
	require.NoError(t, err)
	f.PutFile("third", nil)
	f.PutFile("fourth", nil)
	_, err = getFirstEvent(f.ResumeWatch(ctx, "", first.Position))
	require.ErrorIs(t, err, client.ErrVersionPruned)
}

func testWatchFromBeforeAGrantFails(t *testing.T, c *clustertest.Cluster) {
	f, config := clienttest.NewFixture(t, c, "grant"), t.TempDir()+"/reader.toml"
	f.PutFile("first", nil)
	c = c.ForSubtest(t)
	c.MustRun("key", "create", "reader", "--read", "grant", "--output", config)
	command := c.NewCommand("watch", "grant", "--since", "0", "--config", config)
	require.NoError(t, command.Start())
	defer time.AfterFunc(clustertest.ConvergenceTimeout, func() { _ = command.Process.Kill() }).Stop()
	require.EqualError(t, command.Wait(), "exit status 6")
}
