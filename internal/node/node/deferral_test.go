package node_test

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/colddisk"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// hangTimeout detects a hang, and is no measure of speed.
const hangTimeout = 20 * time.Second

// member is node 1 alone, with one connection and one allocation.
type member struct {
	t          *testing.T
	cluster    *nodetest.Cluster
	node       *node.Node
	allocation cluster.AllocationID
	head       history.Head
	sequence   uint64
}

func newMember(t *testing.T) *member {
	c := nodetest.NewCluster(t, 1)
	return &member{t: t, cluster: c, allocation: c.CreateAllocation()}
}

func (m *member) startNode(store kv.Store, submit func(task func())) {
	process := m.cluster.Nodes[1].Process
	config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
	m.node = node.Start(node.Config{Config: config, DiskQueue: func(_ node.TaskClass, task func()) { submit(task) }})
	require.True(m.t, m.cluster.Clock.AdvanceUntil(time.Minute, m.node.IsReady))
}

// replyChannel implements node.Responder.
type replyChannel chan codec.Value

func (c replyChannel) Reply(reply codec.Value) { c <- reply }
func (c replyChannel) Fail(err error)          { panic(err) }

func receive[T any](t *testing.T, channel <-chan T, description string) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(hangTimeout):
		require.FailNow(t, "timeout while waiting for "+description)
	}
	return value
}

// sendRequest returns once the connection's reader can take the next request.
func (m *member) sendRequest(request wire.Request) replyChannel {
	m.t.Helper()
	replies, handled := make(replyChannel, 1), make(chan bool, 1)
	go func() {
		handled <- m.node.Handle(m.cluster.Nodes[2].Process, request.GetKind(), codec.Encode(request), replies)
	}()
	receive(m.t, handled, "the connection's reader")
	return replies
}

// makeSave returns the Accept of the next batch, which puts content at each of paths.
func (m *member) makeSave(content string, paths ...string) *wire.Accept {
	ballot, payload := cluster.Ballot{Epoch: 1, Counter: 1}, wire.BatchPayload{}
	m.sequence += 4
	id := cluster.UniqueID{Origin: 1 << 60, Sequence: m.sequence}
	operation := history.Operation{ID: id, KnownVersion: m.head.Version, BaseVersion: m.head.Version}
	for _, path := range paths {
		m.sequence += 4
		blob := cluster.UniqueID{Origin: id.Origin, Sequence: m.sequence + 2}
		change := history.Change{Kind: history.ChangePut, Path: path, Content: history.Content{Size: int64(len(content)), Inline: blob}}
		operation.Changes = append(operation.Changes, change)
		payload.Fragments = append(payload.Fragments, erasure.Encode(blob, 0, []byte(content))[0])
	}
	batch := &history.Batch{Version: m.head.Version + 1, Parent: m.head.Hash, ID: id, Ballot: ballot}
	batch.Operations = []history.Operation{operation}
	sealed := batch.Seal()
	payload.Encoded, m.head = sealed.Encoded, sealed.GetHead()
	return &wire.Accept{Allocation: m.allocation, Ballot: ballot, Batches: []wire.BatchPayload{payload}}
}

func (m *member) makeCommit() *wire.Commit {
	return &wire.Commit{Allocation: m.allocation, Decided: m.head}
}

func (m *member) makeRead(path string, withFragment bool) *wire.Read {
	query := history.Query{Kind: history.QueryFile, Path: path}
	return &wire.Read{Allocation: m.allocation, Query: query, WithAnswer: true, WithFragment: withFragment}
}

func (m *member) requireAccepted(replies replyChannel) {
	m.t.Helper()
	reply := receive(m.t, replies, "the reply to Accept").(*wire.AcceptReply)
	require.Equal(m.t, wire.StatusOK, reply.Status)
	require.Equal(m.t, history.StatusOK, reply.Outcomes[0].Results[0].Status)
}

// saveFiles returns the fragment of the first of paths.
func (m *member) saveFiles(content string, paths ...string) []byte {
	m.t.Helper()
	accept := m.makeSave(content, paths...)
	m.requireAccepted(m.sendRequest(accept))
	receive(m.t, m.sendRequest(m.makeCommit()), "the reply to Commit")
	return accept.Batches[0].Fragments[0]
}

func (m *member) requireFile(replies replyChannel, content string) *wire.ReadReply {
	m.t.Helper()
	reply, answer := receive(m.t, replies, "the reply to Read").(*wire.ReadReply), history.Answer{}
	require.Equal(m.t, wire.StatusOK, reply.Status)
	require.NoError(m.t, codec.Decode(reply.Answer, &answer))
	require.Equal(m.t, history.StatusOK, answer.Status)
	require.EqualValues(m.t, len(content), answer.File.Size)
	return reply
}

// isReadOfRequest reports whether the calling goroutine waits for the disk on behalf of a request.
// It excludes the store's background jobs, and the opening of a table, which Pebble shares between requests.
func isReadOfRequest() bool {
	stack := string(debug.Stack())
	return strings.Contains(stack, "node.(*Node).") && !strings.Contains(stack, "cockroachdb/pebble")
}

func TestStatsAndSavesCompleteWhileDiskReadsAreHeld(t *testing.T) {
	var heldSuffix atomic.Value
	heldSuffix.Store("none")
	held, released := make(chan struct{}, 1), make(chan struct{})
	// A compaction would close the table of a held read, or replace it with one that Pebble opens and reads without a hold.
	options := storage.Options{DisablesIndexJobs: true, FS: colddisk.New(vfs.NewMem(), func(path string) {
		suffix := heldSuffix.Load().(string)
		if strings.HasSuffix(path, suffix) && isReadOfRequest() && heldSuffix.CompareAndSwap(suffix, "none") {
			held <- struct{}{}
			<-released
		}
	})}
	store, err := storage.Open("/store", options)
	require.NoError(t, err)
	m, workers := newMember(t), new(sync.WaitGroup)
	m.startNode(store, workers.Go)
	var paths []string
	for index := range 900 {
		paths = append(paths, fmt.Sprintf("cold/%04d", index))
	}
	fragment := m.saveFiles("cold", paths...)
	workers.Wait()
	require.NoError(t, store.Checkpoint())
	m.saveFiles("warm", "warm")
	m.requireFile(m.sendRequest(m.makeRead(paths[0], true)), "cold")

	holdRead := func(suffix string, request wire.Request) replyChannel {
		heldSuffix.Store(suffix)
		replies := m.sendRequest(request)
		receive(t, held, "a read of a "+suffix+" file")
		return replies
	}
	open := holdRead(".log", m.makeRead(paths[0], true))
	coldStat := holdRead(".sst", m.makeRead(paths[300], false))
	for _, content := range []string{"first", "second"} {
		m.saveFiles(content, "warm")
		m.requireFile(m.sendRequest(m.makeRead("warm", false)), content)
	}
	// A save that needs the disk delays the allocation's later saves, but no stat.
	coldSave := holdRead(".sst", m.makeSave("overwritten", paths[600]))
	m.requireFile(m.sendRequest(m.makeRead("warm", false)), "second")
	require.Zero(t, len(open)+len(coldStat)+len(coldSave))

	close(released)
	require.Equal(t, fragment, m.requireFile(open, "cold").Fragment)
	m.requireFile(coldStat, "cold")
	m.requireAccepted(coldSave)
	workers.Wait()
	require.NoError(t, store.Close())
}

// scriptedDisk is a store whose misses and deferred tasks the test controls.
type scriptedDisk struct {
	*memstore.Store
	// readsUntilMiss counts down to one miss. With isCold, every read misses.
	readsUntilMiss int
	isCold         bool
	tasks          []func()
}

func (d *scriptedDisk) GetCachedView() kv.Store {
	return memstore.NewCachedView(d.Store, func() bool {
		d.readsUntilMiss--
		return d.readsUntilMiss == 0 || d.isCold
	})
}

func (d *scriptedDisk) runTasks() {
	for len(d.tasks) > 0 {
		task := d.tasks[0]
		d.tasks = d.tasks[1:]
		task()
	}
}

func startScriptedMember(t *testing.T) (*member, *scriptedDisk) {
	m, disk := newMember(t), &scriptedDisk{Store: memstore.New(memstore.SyncAutomatic)}
	m.startNode(disk, func(task func()) { disk.tasks = append(disk.tasks, task) })
	m.saveFiles("first", "file")
	return m, disk
}

func TestWritesKeepTheirOrderBehindADeferredOne(t *testing.T) {
	m, disk := startScriptedMember(t)
	disk.readsUntilMiss = 1
	second, third := m.sendRequest(m.makeSave("second", "file")), m.sendRequest(m.makeSave("the third", "file"))
	commit := m.sendRequest(m.makeCommit())
	require.Zero(t, len(second)+len(third)+len(commit))
	m.requireFile(m.sendRequest(m.makeRead("file", false)), "first")
	disk.runTasks()
	m.requireAccepted(second)
	m.requireAccepted(third)
	m.requireFile(m.sendRequest(m.makeRead("file", false)), "the third")
}

func TestMissAtAnyReadLeavesTheSameReplica(t *testing.T) {
	var expected *wire.InspectReply
	for readCount, hasMissed := 0, true; hasMissed; readCount++ {
		m, disk := startScriptedMember(t)
		// The Accept undoes a tentative batch, appends two, and commits them.
		committed := m.head
		m.requireAccepted(m.sendRequest(m.makeSave("undone", "file")))
		m.head = committed
		accept := m.makeSave("second", "file", "other")
		accept.Batches = append(accept.Batches, m.makeSave("the third", "file").Batches...)
		accept.Decided, accept.Ballot.Counter = m.head, 2
		disk.readsUntilMiss = readCount
		replies := m.sendRequest(accept)
		hasMissed = readCount == 0 || len(replies) == 0
		disk.readsUntilMiss = 0
		if len(replies) == 0 {
			m.node.WithReplica(m.allocation, func(locked *replica.Replica) {
				require.Equal(t, replica.LoadReplica(disk, m.allocation, replica.Membership{}).GetHead(), locked.GetHead())
				require.EqualValues(t, 1, locked.GetHeader().Promised.Counter)
			})
		}
		disk.runTasks()
		m.requireAccepted(replies)
		actual := (<-m.sendRequest(&wire.Inspect{Allocation: m.allocation})).(*wire.InspectReply)
		if expected == nil {
			expected = actual
		}
		require.Equal(t, expected, actual, "miss at read %d", readCount)
		require.True(t, hasMissed || readCount > 2)
	}
}

func TestDeferredReadReportsItsArrivalAndAnswersFromOneLaterState(t *testing.T) {
	m, disk := startScriptedMember(t)
	// The first read is that of the path, and the second that of its fragment.
	disk.readsUntilMiss = 2
	open := m.sendRequest(m.makeRead("file", true))
	require.Empty(t, open)
	fragment := m.saveFiles("second", "file")
	disk.runTasks()
	reply := m.requireFile(open, "second")
	require.Equal(t, fragment, reply.Fragment)
	require.Equal(t, []uint64{1, 2}, []uint64{reply.Committed, reply.AnswerVersion})
}

func TestDeferredReadIsRefusedInAnotherSlot(t *testing.T) {
	m, disk := startScriptedMember(t)
	batch := (<-m.sendRequest(&wire.FetchHistory{Allocation: m.allocation})).(*wire.FetchHistoryReply).Batches
	disk.readsUntilMiss = 1
	open := m.sendRequest(m.makeRead("file", true))
	group := *m.cluster.Group
	group.Epoch++
	group.Members[0], group.Members[1] = cluster.Member{Node: 2, JoinEpoch: 2}, cluster.Member{Node: 1, JoinEpoch: 2}
	m.cluster.Group = &group
	require.True(t, m.node.WithReplica(m.allocation, func(locked *replica.Replica) { require.NoError(t, locked.CopyCommitted(batch)) }))
	disk.runTasks()
	require.Equal(t, wire.StatusNotReady, (<-open).(*wire.ReadReply).Status)
}

func TestRequestsCompleteIfNothingIsEverCached(t *testing.T) {
	m, disk := startScriptedMember(t)
	disk.isCold = true
	save := m.sendRequest(m.makeSave("second", "file"))
	m.sendRequest(m.makeCommit())
	disk.runTasks()
	m.requireAccepted(save)
	open := m.sendRequest(m.makeRead("file", true))
	disk.runTasks()
	require.NotEmpty(t, m.requireFile(open, "second").Fragment)
}

func TestDeferredStageKeepsItsPayload(t *testing.T) {
	m, disk := startScriptedMember(t)
	stage, replies := makeWrites(m.allocation, 1)[3], make(replyChannel, 1)
	disk.readsUntilMiss = 1
	require.False(t, m.node.Handle(m.cluster.Nodes[2].Process, wire.KindStage, codec.Encode(stage), replies))
	disk.runTasks()
	require.Equal(t, &wire.StatusReply{}, <-replies)
}

func TestRequestIsRefusedDuringARewrite(t *testing.T) {
	m, _ := startScriptedMember(t)
	require.True(t, m.node.RewriteReplica(m.allocation, func(*replica.Replica) {
		require.Equal(t, wire.StatusNotReady, (<-m.sendRequest(m.makeRead("file", false))).(*wire.ReadReply).Status)
	}))
	m.requireFile(m.sendRequest(m.makeRead("file", false)), "first")
}
