package replica

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// CopyRelayed is CopyCommitted for a batch from a coordinator with rights, which may deliver only what an Accept could.
func (r *Replica) CopyRelayed(batch *history.SealedBatch, rights history.Rights) error {
	switch {
	case batch.Version <= r.GetCommitted().Version:
		return nil
	case r.isForbidden(&wire.Accept{Rights: rights}, batch), r.reusesBlobID(batch):
		return fmt.Errorf("%w: relayed version %d of allocation %v", wire.ErrPermission, batch.Version, r.allocation)
	case r.store.GetSpaceLevel() == kv.SpaceExhausted:
		return fmt.Errorf("%w: relayed version %d of allocation %v", wire.ErrNoSpace, batch.Version, r.allocation)
	}
	return r.CopyCommitted([][]byte{batch.Encoded})
}
