package record

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/syscalltest"
)

// A commit that does not enlarge the database calls only fdatasync.
func TestMarkerIsSyncedBeforeItsCommit(t *testing.T) {
	s := createMarkedStore(t)
	syscalltest.DisableSystemCall(t, unix.SYS_FSYNC)
	require.ErrorIs(t, s.saveUpdates(nil), unix.EOPNOTSUPP)
}

func TestUpdateReplacesAMarkerThatCannotBeRenamed(t *testing.T) {
	s := createMarkedStore(t)
	syscalltest.DisableSystemCall(t, unix.SYS_RENAMEAT)
	requireRenewedMarker(t, s)
}
