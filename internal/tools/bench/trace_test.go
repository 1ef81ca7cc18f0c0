package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// tracerFixture has a clock that the test sets.
type tracerFixture struct {
	*tracer
	now time.Duration
}

func newTracerFixture() *tracerFixture {
	f := &tracerFixture{}
	f.tracer = &tracer{getElapsed: func() time.Duration { return f.now }}
	return f
}

// sendCall returns the function that delivers the reply at a given time.
func (f *tracerFixture) sendCall(sentAt time.Duration, peer uint64, kind wire.Kind, admittedAt time.Duration) func(time.Duration) {
	f.now = sentAt
	done := f.observeCall(peer, wire.ClassForeground, kind, func() time.Duration { return admittedAt }, func(error) {})
	return func(repliedAt time.Duration) {
		f.now = repliedAt
		done(nil)
	}
}

func TestStepsAddUpToTheOperation(t *testing.T) {
	f := newTracerFixture()
	traced, _ := f.beginOperation()
	connected, dialing := f.sendCall(2, 1, wire.KindPrepare, 0), f.sendCall(2, 2, wire.KindPrepare, 9)
	connected(5)
	dialing(12)
	first, straggler := f.sendCall(15, 1, wire.KindAccept, 0), f.sendCall(15, 2, wire.KindAccept, 9)
	first(20)
	f.sendCall(22, 3, wire.KindAccept, 0)(25) // a hedge
	repeated := f.sendCall(30, 1, wire.KindAccept, 0)
	straggler(31)
	repeated(40)
	f.now = 41
	f.endOperation(traced)

	require.Equal(t, map[string]time.Duration{stepClient: 2 + 3 + 1, stepConnecting: 7, "prepare": 3, "accept": 15 + 10}, traced.steps)
	require.Equal(t, 3, traced.roundCount)
	require.False(t, traced.isForwarded)
	_, counts := f.beginOperation()
	require.Equal(t, map[string]int64{"prepare": 2, "accept": 4}, counts)
}

func TestOverlappingOperationsHaveNoSteps(t *testing.T) {
	f := newTracerFixture()
	first, _ := f.beginOperation()
	second, _ := f.beginOperation()
	f.endOperation(second)
	f.sendCall(1, 1, wire.KindWrite, 0)(2)
	f.endOperation(first)
	third, _ := f.beginOperation()
	f.endOperation(third)

	require.Nil(t, first.steps)
	require.Nil(t, second.steps)
	require.NotNil(t, third.steps)
	require.Equal(t, []bool{true, false, false}, []bool{first.isForwarded, second.isForwarded, third.isForwarded})
}
