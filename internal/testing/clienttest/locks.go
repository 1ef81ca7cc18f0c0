package clienttest

import (
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ReadLocks returns every lock record of the allocation.
func (f *Fixture) ReadLocks() []history.Lock {
	answer, err := f.GetHandle().BeginCall().RunQuery(f.T.Context(), history.Query{Kind: history.QueryLocks, LastFileID: math.MaxUint64})
	require.NoError(f.T, err)
	return answer.Locks
}

// SetLocks commits locks as their owners would. Its operations are small, because each change rewrites all locks of its file.
func (f *Fixture) SetLocks(locks ...history.Lock) {
	for chunk := range slices.Chunk(locks, 16) {
		var m engine.Mutation
		for i := range chunk {
			m.AddChange(history.Change{Kind: history.ChangeSetLock, Path: chunk[i].Path, Lock: &chunk[i]})
		}
		_, err := f.GetHandle().BeginCall().Commit(f.T.Context(), &m)
		require.NoError(f.T, err)
	}
}

// BreakLocks removes every lock, as a conflicting request does after the expiry of a lease.
func (f *Fixture) BreakLocks() {
	locks := f.ReadLocks()
	for i := range locks {
		locks[i].Sequence, locks[i].Ranges = math.MaxUint64, nil
	}
	f.SetLocks(locks...)
}
