package transfer

import (
	"context"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// StagedBlob is a blob that members store outside any batch. It is not safe for concurrent use.
type StagedBlob struct {
	history.Blob
	uploader   *Uploader
	Allocation cluster.AllocationID
}

// NewBlob returns an empty blob with a new ID.
func (u *Uploader) NewBlob(allocation cluster.AllocationID) *StagedBlob {
	return &StagedBlob{Blob: history.Blob{ID: u.env.IDs.NewBlobID()}, uploader: u, Allocation: allocation}
}

func (b *StagedBlob) getGroup() (*cluster.Group, error) {
	group := b.uploader.env.Directory.GetGroup(b.Allocation.Group)
	if group == nil {
		return nil, fmt.Errorf("%w: the cluster map lacks group %d", wire.ErrUnavailable, b.Allocation.Group)
	}
	return group, nil
}

// ConfirmDurability is coordinator.ConfirmDurability until ctx ends.
func (u *Uploader) ConfirmDurability(ctx context.Context, request coordinator.ConfirmationRequest) (cluster.Epoch, error) {
	var epoch cluster.Epoch
	done := make(chan error, 1)
	cancel := coordinator.ConfirmDurability(u.env, request, func(confirmedEpoch cluster.Epoch, err error) {
		epoch = confirmedEpoch
		done <- err
	})
	select {
	case err := <-done:
		return epoch, err
	case <-ctx.Done():
		cancel()
		return 0, ctx.Err()
	}
}
