package node_test

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// pausingStore stops the next read of its cached view once shouldPause is set, until resume is closed.
type pausingStore struct {
	kv.Store
	shouldPause    atomic.Bool
	paused, resume chan struct{}
}

func (s *pausingStore) GetCachedView() kv.Store {
	return memstore.NewCachedView(s.Store, func() (isMiss bool) {
		if s.shouldPause.CompareAndSwap(true, false) {
			close(s.paused)
			<-s.resume
		}
		return false
	})
}

func isWaitingForReaders() bool {
	stacks := make([]byte, 1<<20)
	return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "waitForReaders(")
}

func TestReadsRunTogetherAndCommitWaitsForThem(t *testing.T) {
	m := newMember(t)
	store := &pausingStore{Store: memstore.New(memstore.SyncAutomatic), paused: make(chan struct{}), resume: make(chan struct{})}
	m.startNode(store, func(task func()) { go task() })
	fragment := m.saveFiles("old", "file")
	startRequest := func(request wire.Request) replyChannel {
		replies := make(replyChannel, 1)
		go m.node.Handle(m.cluster.Nodes[2].Process, request.GetKind(), codec.Encode(request), replies)
		return replies
	}
	store.shouldPause.Store(true)
	pausedRead := startRequest(m.makeRead("file", true))
	receive(t, store.paused, "the first read")
	m.requireFile(m.sendRequest(m.makeRead("file", true)), "old")

	accept := startRequest(m.makeSave("newer", "file"))
	require.Eventually(t, func() bool { return len(accept) > 0 || isWaitingForReaders() }, hangTimeout, time.Millisecond)
	if len(accept) > 0 {
		receive(t, m.sendRequest(m.makeCommit()), "the reply to Commit")
	}
	close(store.resume)
	require.Equal(t, fragment, m.requireFile(pausedRead, "old").Fragment)
	m.requireAccepted(accept)
}
