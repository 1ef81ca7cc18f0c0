package node_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// periodicMissStore misses at every seventh read of its cached view.
type periodicMissStore struct {
	kv.Store
	readCount atomic.Int64
}

func (s *periodicMissStore) GetCachedView() kv.Store {
	return memstore.NewCachedView(s.Store, func() bool { return s.readCount.Add(1)%7 == 0 })
}

// The simulator has one goroutine, so only this test shows the race detector workers beside a connection's reader.
func TestPipelinedSavesAndReadsAgreeBesideConcurrentWorkers(t *testing.T) {
	const saveCount = 500
	m, workers := newMember(t), new(sync.WaitGroup)
	m.startNode(&periodicMissStore{Store: memstore.New(memstore.SyncAutomatic)}, workers.Go)
	// The file of each version has that many bytes.
	fragments := map[uint64][]byte{1: m.saveFiles("x", "file")}
	var saves, reads []replyChannel
	for version := 2; version <= saveCount; version++ {
		accept := m.makeSave(strings.Repeat("x", version), "file")
		fragments[m.head.Version] = accept.Batches[0].Fragments[0]
		saves = append(saves, m.sendRequest(accept))
		read := m.makeRead("file", true)
		read.Decided = new(m.head)
		reads = append(reads, m.sendRequest(read), m.sendRequest(m.makeRead("file", true)))
		m.sendRequest(m.makeCommit())
	}
	for _, replies := range saves {
		m.requireAccepted(replies)
	}
	for _, replies := range reads {
		reply, answer := receive(t, replies, "the reply to Read").(*wire.ReadReply), history.Answer{}
		require.Equal(t, wire.StatusOK, reply.Status)
		require.NoError(t, codec.Decode(reply.Answer, &answer))
		require.GreaterOrEqual(t, reply.AnswerVersion, reply.Committed)
		require.EqualValues(t, reply.AnswerVersion, answer.File.Size)
		require.Equal(t, fragments[reply.AnswerVersion], reply.Fragment)
	}
	workers.Wait()
	for _, replies := range append(saves, reads...) {
		require.Empty(t, replies, "a request was answered twice")
	}
	m.requireFile(m.sendRequest(m.makeRead("file", false)), strings.Repeat("x", saveCount))
	workers.Wait()
}
