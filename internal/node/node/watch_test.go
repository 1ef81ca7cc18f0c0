package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

type watchFixture struct {
	*nodetest.Client
	cluster *nodetest.Cluster
	request wire.Watch
}

func newWatchFixture(t *testing.T) *watchFixture {
	c := nodetest.NewCluster(t, 1)
	allocation := c.CreateAllocation()
	f := &watchFixture{Client: c.NewClient(allocation), cluster: c, request: wire.Watch{Allocation: allocation}}
	f.Put("frames/0", "first")
	return f
}

// startWatch returns a function that lets the messages in transit arrive, and returns the reply or nil.
func (f *watchFixture) startWatch(prefix string, after uint64) (getReply func() *wire.WatchReply) {
	responder := new(watchResponder)
	f.request.Prefix, f.request.After = prefix, after
	f.cluster.Nodes[1].Node.Handle(f.Process, wire.KindWatch, codec.Encode(&f.request), responder)
	return func() *wire.WatchReply {
		f.cluster.Clock.Advance(100 * time.Millisecond)
		return responder.reply
	}
}

type watchResponder struct{ reply *wire.WatchReply }

func (r *watchResponder) Reply(reply codec.Value) { r.reply = new(*reply.(*wire.WatchReply)) }
func (r *watchResponder) Fail(err error)          { panic(err) }

func (f *watchFixture) getVersion() uint64 {
	return f.Read(history.Query{Kind: history.QueryState}).Answer.Version
}

func TestWatchEndsAtTheFirstBatchThatMayWriteItsPrefix(t *testing.T) {
	f := newWatchFixture(t)
	start := f.getVersion()
	frames, plates, idle := f.startWatch("frames/", start), f.startWatch("plates/7/", start), f.startWatch("idle/", start)
	f.Put("other", "content")
	f.Put("other", "more content")
	late := f.startWatch("frames/", start)
	require.Nil(t, frames())
	require.Nil(t, late())

	expected := &wire.WatchReply{UnchangedVersion: f.getVersion()}
	f.Put("frames/1", "second")
	require.Equal(t, expected, frames())
	require.Equal(t, expected, late())
	require.Equal(t, expected, f.startWatch("frames/", start)())
	require.Nil(t, plates())

	expected.UnchangedVersion = f.getVersion()
	f.RequireApplied(f.MakeChange(history.Change{Kind: history.ChangeRenamePrefix, Path: "plates/", Source: "frames/"}))
	require.Equal(t, expected, plates())

	require.Nil(t, idle())
	f.cluster.Clock.Advance(wire.WatchDuration)
	require.Equal(t, &wire.WatchReply{UnchangedVersion: f.getVersion()}, idle())
}

func TestWatchSkipsNoPrunedBatch(t *testing.T) {
	f := newWatchFixture(t)
	start := f.getVersion()
	f.Put("frames/1", "second")
	for range 2 * history.RetainedRecords {
		f.Put("other", "content")
	}
	for range 2 {
		f.RequireApplied(f.MakeChange(history.Change{Kind: history.ChangePrune, Version: f.getVersion()}))
	}
	require.Greater(t, f.Read(history.Query{Kind: history.QueryState}).Answer.State.PrunedVersion, start)
	f.cluster.Clock.Advance(time.Second)
	require.Equal(t, &wire.WatchReply{UnchangedVersion: start}, f.startWatch("frames/", start)())
}

func TestWatchEndsWithItsAllocation(t *testing.T) {
	f := newWatchFixture(t)
	start := f.getVersion()
	getReply := f.startWatch("frames/", start)
	require.Nil(t, getReply())
	f.RequireApplied(f.MakeChange(history.Change{Kind: history.ChangeDeleteAllocation}))
	require.Equal(t, &wire.WatchReply{UnchangedVersion: start}, getReply())
}
