package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestRecoveryDoesNotRepeatAKeptRollbackRecord(t *testing.T) {
	s := newScenario(t)
	s.startWrite("0", "x", "X")
	partial := s.getMember(0).loadTail(t)[0]
	s.startWrite(lastSeven, "y", "Y")
	s.completeWrite(allMembers)

	var undone []cluster.UniqueID
	for _, encoded := range s.getMember(9).replica.FetchHistory(&wire.FetchHistory{}).Batches {
		batch, err := history.ParseBatch(encoded)
		require.NoError(t, err)
		undone = append(undone, batch.Undone...)
	}
	require.Equal(t, []cluster.UniqueID{partial.ID}, undone)
}
