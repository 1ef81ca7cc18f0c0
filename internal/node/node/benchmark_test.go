package node_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

const (
	benchmarkAllocationCount = 1000
	benchmarkDepth           = 64
	// minReadReplySize is exceeded by a fragment or a page of a listing.
	minReadReplySize = 512
)

// requestLoad sends one coordinator's requests to a node on a real store. It implements node.Responder.
type requestLoad struct {
	b      *testing.B
	node   *node.Node
	sender node.Sender
	random *rand.Rand
	heads  [benchmarkAllocationCount]history.Head
	// slots has one element for each request without a reply.
	slots    chan struct{}
	requests []encodedRequest
	output   []byte
}

type encodedRequest struct {
	kind    wire.Kind
	payload []byte
}

func newRequestLoad(b *testing.B) *requestLoad {
	store, err := storage.Open(b.TempDir(), storage.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	c := nodetest.NewCluster(b, 1)
	process := c.Nodes[1].Process
	config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
	// The virtual clock stands still, so a deferred request needs a goroutine.
	c.Nodes[1].Node = node.Start(node.Config{Config: config, DiskQueue: func(class node.TaskClass, task func()) {
		if class.Priority == node.PriorityForeground {
			go task()
		} else {
			task()
		}
	}})
	require.True(b, c.Clock.AdvanceUntil(time.Minute, c.Nodes[1].Node.IsReady))
	return &requestLoad{
		b: b, node: c.Nodes[1].Node, sender: process, random: rand.New(rand.NewPCG(1, 1)), slots: make(chan struct{}, benchmarkDepth),
	}
}

func (l *requestLoad) Reply(reply codec.Value) {
	switch reply := reply.(type) {
	case *wire.AcceptReply:
		if reply.Status != wire.StatusOK || reply.Outcomes[0].Results[0].Status != history.StatusOK {
			l.b.Errorf("the reply to Accept is %+v", reply)
		}
	case *wire.ReadReply:
		l.output = codec.Append(l.output[:0], reply)
		if len(l.output) < minReadReplySize {
			l.b.Errorf("the reply to Read is %+v", reply)
		}
	}
	<-l.slots
}

func (l *requestLoad) Fail(err error) { panic(err) }

func (l *requestLoad) addRequest(request wire.Request) {
	l.requests = append(l.requests, encodedRequest{request.GetKind(), codec.Encode(request)})
}

func locateFile(file int) (cluster.AllocationID, string) {
	allocation := cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: uint64(file % benchmarkAllocationCount)}
	return allocation, fmt.Sprintf("project/shots/%08x.exr", uint32(file)*2654435761)
}

// addSave adds the Accept and the Commit of a 4 KiB file.
func (l *requestLoad) addSave(file int) {
	allocation, path := locateFile(file)
	head, ballot := &l.heads[allocation.Serial], cluster.Ballot{Epoch: 1, Counter: 1}
	id := cluster.UniqueID{Origin: 1 << 60, Sequence: 4 * uint64(len(l.requests)+1)}
	blob := cluster.UniqueID{Origin: id.Origin, Sequence: id.Sequence + 2}
	change := history.Change{
		Kind: history.ChangePut, Path: path, Attributes: []history.Attribute{{Key: "content-type", Value: "application/octet-stream"}},
		Content: history.Content{Size: 4096, Inline: blob, ETag: history.ETag{MD5: md5.Sum(id.AppendKey(nil))}},
	}
	batch := (&history.Batch{
		Version: head.Version + 1, Parent: head.Hash, ID: id, Ballot: ballot, Time: time.Now().UnixNano(),
		Operations: []history.Operation{
			{ID: id, KnownVersion: head.Version, BaseVersion: head.Version, Author: "benchmark", Changes: []history.Change{change}},
		},
	}).Seal()
	payload := wire.BatchPayload{Encoded: batch.Encoded, Fragments: [][]byte{erasure.Encode(blob, 0, make([]byte, 4096))[0]}}
	l.addRequest(&wire.Accept{Allocation: allocation, Ballot: ballot, Decided: *head, Batches: []wire.BatchPayload{payload}})
	*head = batch.GetHead()
	l.addRequest(&wire.Commit{Allocation: allocation, Decided: *head})
}

func (l *requestLoad) sendRequests() {
	for _, request := range l.requests {
		l.slots <- struct{}{}
		l.node.Handle(l.sender, request.kind, bytes.Clone(request.payload), l)
	}
	for range benchmarkDepth {
		l.slots <- struct{}{}
	}
	l.slots, l.requests = make(chan struct{}, benchmarkDepth), nil
}

// measureRequests reports the CPU time of the whole process, which includes background work.
func (l *requestLoad) measureRequests(b *testing.B) {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	b.ReportAllocs()
	b.ResetTimer()
	l.sendRequests()
	b.StopTimer()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
}

func BenchmarkCreate(b *testing.B) {
	load := newRequestLoad(b)
	for file := range b.N {
		load.addSave(file)
	}
	load.measureRequests(b)
}

func BenchmarkOverwrite(b *testing.B) {
	load := newRequestLoad(b)
	for range b.N {
		load.addSave(load.random.IntN(b.N/10 + 1))
	}
	load.measureRequests(b)
}

// BenchmarkRead opens files of which there are as many as reads, with a Zipf distribution.
func BenchmarkRead(b *testing.B) {
	load := newRequestLoad(b)
	for file := range b.N {
		load.addSave(file)
	}
	load.sendRequests()
	zipf := rand.NewZipf(load.random, 1.01, 1, uint64(b.N-1))
	for range b.N {
		allocation, path := locateFile(int(zipf.Uint64()))
		load.addRequest(&wire.Read{
			Allocation: allocation, Query: history.Query{Kind: history.QueryFile, Path: path}, WithAnswer: true, WithFragment: true,
		})
	}
	load.measureRequests(b)
}

// BenchmarkReadOfOneAllocation opens random files of one allocation from each core.
func BenchmarkReadOfOneAllocation(b *testing.B) {
	const fileCount = 20_000
	load := newRequestLoad(b)
	for index := range fileCount {
		load.addSave(index * benchmarkAllocationCount)
	}
	load.sendRequests()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for replies := make(replyChannel, 1); iterations.Next(); <-replies {
			allocation, path := locateFile(rand.IntN(fileCount) * benchmarkAllocationCount)
			load.node.Handle(load.sender, wire.KindRead, codec.Encode(&wire.Read{
				Allocation: allocation, Query: history.Query{Kind: history.QueryFile, Path: path}, WithAnswer: true, WithFragment: true,
			}), replies)
		}
	})
}

// BenchmarkList lists 100 files.
func BenchmarkList(b *testing.B) {
	load := newRequestLoad(b)
	for file := range 100 * benchmarkAllocationCount {
		load.addSave(file)
	}
	load.sendRequests()
	for index := range b.N {
		allocation, _ := locateFile(index)
		query := history.Query{Kind: history.QueryList, Path: "project/shots/", Delimiter: "/", WithoutAttributes: true}
		load.addRequest(&wire.Read{Allocation: allocation, Query: query, WithAnswer: true})
	}
	load.measureRequests(b)
}
