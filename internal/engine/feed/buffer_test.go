package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func makeLog(version uint64, path string, changeCount int) []history.LogEntry {
	operation := history.Operation{Changes: slices.Repeat([]history.Change{{Kind: history.ChangePut, Path: path}}, changeCount)}
	return []history.LogEntry{{
		Batch:   history.Batch{Version: version, Operations: []history.Operation{operation, operation, operation}},
		Results: []history.Result{{FileCount: 1}, {FileCount: 1, Duplicate: true}, {Status: history.StatusConflict}},
	}}
}

func TestBufferWaitsForAnAppliedEventWithThePrefix(t *testing.T) {
	b := newBuffer()
	b.startAfter(10)
	require.True(t, b.appendLog(makeLog(11, "other", 1)))
	reply, isChanged := b.readEvents(10, "frames/")
	require.Equal(t, &wire.WatchReply{Version: 11}, reply)
	require.False(t, b.appendLog(makeLog(13, "frames/after-a-gap", 1)))
	require.True(t, b.appendLog(makeLog(12, "frames/1", 1)))
	<-isChanged
	reply, isChanged = b.readEvents(11, "frames/")
	require.Equal(t, []history.Event{{Version: 12, Kind: history.ChangePut, Path: "frames/1"}}, reply.Events)
	require.Nil(t, isChanged)

	reply, isChanged = b.readEvents(20, "")
	require.Equal(t, &wire.WatchReply{Version: 20}, reply, "a watcher that is ahead must not move back")
	b.close()
	<-isChanged
	reply, _ = b.readEvents(20, "")
	require.Equal(t, wire.StatusNotReady, reply.Status)
}

func TestBufferNeverReturnsAPartOfAVersion(t *testing.T) {
	const changeCount = maxBufferBytes / eventOverheadBytes * 3 / 4
	b := newBuffer()
	b.startAfter(0)
	require.True(t, b.appendLog(slices.Concat(makeLog(1, "a", changeCount), makeLog(2, "b", changeCount))))
	reply, _ := b.readEvents(0, "")
	require.Equal(t, wire.StatusBehind, reply.Status)
	reply, _ = b.readEvents(1, "")
	require.Len(t, reply.Events, changeCount)
}
