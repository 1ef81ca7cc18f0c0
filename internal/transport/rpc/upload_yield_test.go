package rpc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

type fakePacedSocket struct {
	state   netio.LinkState
	maxRate atomic.Int64
}

func (s *fakePacedSocket) GetLinkState() netio.LinkState { return s.state }

func (s *fakePacedSocket) SetMaxRate(bytesPerSecond int) { s.maxRate.Store(int64(bytesPerSecond)) }

func TestOnlyABackloggedSlowUploadYieldsAndForAtMostHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, unsentBytes = 100 * time.Millisecond, 1 << 20
		slow := &fakePacedSocket{state: netio.LinkState{WindowBytes: 24_000, RoundTrip: roundTrip, UnsentBytes: unsentBytes}}
		fast := &fakePacedSocket{state: netio.LinkState{WindowBytes: 200_000, RoundTrip: roundTrip, UnsentBytes: unsentBytes}}
		drained := &fakePacedSocket{state: netio.LinkState{WindowBytes: 24_000, RoundTrip: roundTrip, UnsentBytes: 10_000}}
		closed, startTime := new(fakePacedSocket), time.Now()
		var yield uploadYield
		observeCall := func(class wire.TrafficClass, kind wire.Kind) (maxRate int64) {
			synctest.Wait()
			yield.observeCall(class, kind, time.Since(startTime)+time.Second, func() []pacedSocket {
				return []pacedSocket{slow, fast, drained, closed}
			})
			return slow.maxRate.Load()
		}
		require.Zero(t, observeCall(wire.ClassForeground, wire.KindRead), "no upload has begun")
		require.Zero(t, observeCall(wire.ClassBulk, wire.KindStage))
		require.Zero(t, observeCall(wire.ClassForeground, wire.KindCheckStripes), "the upload's own call")
		require.EqualValues(t, 30_000, observeCall(wire.ClassForeground, wire.KindRead))
		require.Equal(t, []int64{0, 0, 0}, []int64{fast.maxRate.Load(), drained.maxRate.Load(), closed.maxRate.Load()})

		time.Sleep(3 * roundTrip)
		require.EqualValues(t, -1, observeCall(wire.ClassForeground, wire.KindAccept))
		time.Sleep(3 * roundTrip)
		require.EqualValues(t, 30_000, observeCall(wire.ClassForeground, wire.KindAccept))
		time.Sleep(3 * roundTrip)
	})
}
