package node_test

import (
	"bytes"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// renameHoldingStore calls hold when a rename of source/ is evaluated, and when it is committed.
type renameHoldingStore struct {
	kv.Store
	hold func()
}

func (s renameHoldingStore) GetCachedView() kv.Store { return s }

func (s renameHoldingStore) NewIterator(lower, upper []byte) kv.Iterator {
	if bytes.HasSuffix(lower, []byte("source/")) {
		s.hold()
	}
	return s.Store.NewIterator(lower, upper)
}

func (s renameHoldingStore) Write(mutations []kv.Mutation) kv.Position {
	if slices.ContainsFunc(mutations, func(mutation kv.Mutation) bool { return bytes.HasSuffix(mutation.Key, []byte("target/file")) }) {
		s.hold()
	}
	return s.Store.Write(mutations)
}

// progressClock lets a test run the timers of progress reports alone, because those of repair would wait for the rename.
type progressClock struct {
	wire.Clock
	timers chan func()
}

func (c progressClock) AfterFunc(delay time.Duration, task func()) wire.Timer {
	if !bytes.Contains(debug.Stack(), []byte("scheduleProgressReport")) {
		return c.Clock.AfterFunc(delay, task)
	}
	c.timers <- task
	return nil
}

type progressCounter struct {
	replyChannel
	reportCount int
}

func (c *progressCounter) ReportProgress() { c.reportCount++ }

func (m *member) makeRename() *wire.Accept {
	accept := m.makeSave("unused", "unused")
	parsed, err := history.ParseBatch(accept.Batches[0].Encoded)
	require.NoError(m.t, err)
	parsed.Operations[0].Changes = []history.Change{{Kind: history.ChangeRenamePrefix, Source: "source/", Path: "target/"}}
	sealed := parsed.Seal()
	accept.Batches, m.head = []wire.BatchPayload{{Encoded: sealed.Encoded}}, sealed.GetHead()
	return accept
}

func TestLongRenameDelaysNoOtherAllocationAndExtendsTimeouts(t *testing.T) {
	held, released := make(chan struct{}, 1), make(chan struct{})
	mover, workers := newMember(t), new(sync.WaitGroup)
	env := mover.cluster.Nodes[1].Environment
	clock := progressClock{env.Clock, make(chan func(), 16)}
	env.Clock = clock
	mover.startNode(renameHoldingStore{memstore.New(memstore.SyncAutomatic), func() {
		held <- struct{}{}
		<-released
	}}, workers.Go)
	other := &member{t: t, cluster: mover.cluster, node: mover.node, allocation: mover.cluster.CreateAllocation()}
	mover.saveFiles("content", "source/file")

	for _, request := range []wire.Request{mover.makeRename(), mover.makeCommit()} {
		replies := mover.sendRequest(request)
		receive(t, held, "the start of the long work")
		// The same connection has a request that must wait, and then those of another allocation.
		waiting := &progressCounter{replyChannel: make(replyChannel, 1)}
		mover.sendRequestTo(waiting, &wire.Inspect{Allocation: mover.allocation})
		other.saveFiles("other", "file")
		other.requireFile(other.sendRequest(other.makeRead("file", false)), "other")

		for waiting.reportCount < 6 {
			receive(t, clock.timers, "a progress timer")()
		}
		require.Zero(t, len(replies)+len(waiting.replyChannel))
		released <- struct{}{}
		receive(t, replies, "the end of the long work")
		require.Equal(t, wire.StatusOK, receive(t, waiting.replyChannel, "the waiting request").(*wire.InspectReply).Status)
		workers.Wait()
	}
	mover.requireFile(mover.sendRequest(mover.makeRead("target/file", false)), "content")
}

func TestBackgroundLongWorkYieldsToThoseWhoWaited(t *testing.T) {
	held, released := make(chan struct{}, 1), make(chan struct{})
	mover, workers := newMember(t), new(sync.WaitGroup)
	mover.startNode(renameHoldingStore{memstore.New(memstore.SyncAutomatic), func() {
		held <- struct{}{}
		<-released
	}}, workers.Go)
	mover.saveFiles("content", "source/file")
	rename, order := mover.makeRename(), make(chan string, 2)
	workers.Go(func() {
		mover.node.RetryOnReplica(mover.allocation, func(locked *replica.Replica) { locked.Accept(rename) })
		mover.node.RetryOnReplica(mover.allocation, func(*replica.Replica) { order <- "next batch" })
	})
	receive(t, held, "the start of the long work")
	workers.Go(func() { mover.node.WithReplica(mover.allocation, func(*replica.Replica) { order <- "waiter" }) })
	stacks := make([]byte, 1<<20)
	require.Eventually(t, func() bool {
		return blockedWaiterPattern.Match(stacks[:runtime.Stack(stacks, true)])
	}, time.Minute, time.Millisecond)
	released <- struct{}{}
	require.Equal(t, "waiter", receive(t, order, "the next holder of the replica"))
	workers.Wait()
}

var blockedWaiterPattern = regexp.MustCompile(`\[chan receive.*\n.*\.waitForLongWork\(`)
