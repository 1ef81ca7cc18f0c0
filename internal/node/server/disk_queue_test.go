package server

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// heldStore caches nothing, and each of its fragment reads waits for one element of permits.
type heldStore struct {
	kv.Store
	permits   chan struct{}
	readCount atomic.Int32
}

func (s *heldStore) GetCachedView() kv.Store {
	return memstore.NewCachedView(s.Store, func() bool { return true })
}

func (s *heldStore) ReadFragment(key []byte) ([]byte, error) {
	s.readCount.Add(1)
	<-s.permits
	return s.Store.ReadFragment(key)
}

type countingResponder struct{ answerCount atomic.Int32 }

func (r *countingResponder) Reply(codec.Value) { r.answerCount.Add(1) }
func (r *countingResponder) Fail(error)        { r.answerCount.Add(1) }

func TestBulkConnectionIsNotReadWhileItsFetchesWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, requestCount = 32, 40
		c := nodetest.NewCluster(t, 1)
		process, store := c.Nodes[1].Process, &heldStore{Store: memstore.New(memstore.SyncAutomatic), permits: make(chan struct{})}
		config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
		target := node.Start(node.Config{Config: config, DiskQueue: newDiskQueue(new(callbackGate))})
		require.True(t, c.Clock.AdvanceUntil(time.Minute, target.IsReady))
		handleFetch, responder := newBulkFetchHandler(target, c.Nodes[2].Process), new(countingResponder)
		payload := codec.Encode(&wire.FetchFragments{Allocation: c.CreateAllocation(), Addresses: make([]wire.FragmentAddress, 1)})
		defer close(store.permits)
		go func() {
			for range requestCount {
				// The refusal of a malformed request ends its reservation too.
				handleFetch(nil, new(countingResponder))
				handleFetch(payload, responder)
			}
		}()
		for answerCount := range requestCount {
			synctest.Wait()
			require.EqualValues(t, answerCount, responder.answerCount.Load())
			require.EqualValues(t, min(answerCount+limit, requestCount), store.readCount.Load())
			store.permits <- struct{}{}
		}
		synctest.Wait()
		require.EqualValues(t, requestCount, responder.answerCount.Load())
	})
}
