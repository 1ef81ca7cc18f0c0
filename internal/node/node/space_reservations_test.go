package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

type fixedSpace int64

func (s fixedSpace) CanAccept(byteCount int64) bool { return byteCount <= int64(s) }

func TestReservationEndsByFragmentsReleaseOrExpiry(t *testing.T) {
	var r reservations
	reserveSpace := func(blob, previous, byteCount uint64, now time.Duration) wire.Status {
		request := wire.ReserveSpace{Blob: cluster.UniqueID{Sequence: blob}, Previous: cluster.UniqueID{Sequence: previous}, ByteCount: byteCount}
		return r.reserveSpace(&request, fixedSpace(100), now)
	}
	require.Equal(t, wire.StatusNoSpace, reserveSpace(1, 0, 1<<63, 0))
	require.Equal(t, wire.StatusOK, reserveSpace(1, 0, 70, 0))
	require.Equal(t, wire.StatusBacklogged, reserveSpace(2, 0, 40, 0))
	r.observeFragment(cluster.UniqueID{Sequence: 1}, 10, 0)
	require.Equal(t, wire.StatusOK, reserveSpace(2, 0, 40, 0))
	require.Equal(t, wire.StatusOK, reserveSpace(3, 1, 60, 0), "the next blob inherits the reservation")
	require.Equal(t, wire.StatusOK, reserveSpace(0, 2, 0, 0))
	require.Equal(t, wire.StatusOK, reserveSpace(4, 0, 40, 0))
	r.observeFragment(cluster.UniqueID{Sequence: 3}, 0, time.Second)
	require.Equal(t, wire.StatusBacklogged, reserveSpace(5, 0, 41, reservationLifetime))
	require.Equal(t, wire.StatusOK, reserveSpace(5, 0, 40, reservationLifetime))
}
