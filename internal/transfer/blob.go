package transfer

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
)

// StagedBlob is a blob that members store outside any batch. It is not safe for concurrent use.
type StagedBlob struct {
	history.Blob
	uploader   *Uploader
	Allocation cluster.AllocationID
	// receipts has one element for each stripe, once Upload has succeeded.
	receipts []*stripeReceipt
	// isCommitted means that the committed history already names the blob.
	isCommitted bool
}

// NewBlob returns an empty blob with a new ID.
func (u *Uploader) NewBlob(allocation cluster.AllocationID) *StagedBlob {
	return &StagedBlob{Blob: history.Blob{ID: u.env.IDs.NewBlobID()}, uploader: u, Allocation: allocation}
}

func (b *StagedBlob) getGroup() (*cluster.Group, error) {
	group := b.uploader.env.Directory.GetGroup(b.Allocation.Group)
	if group == nil {
		return nil, fmt.Errorf("%w: the cluster map lacks group %d", protocol.ErrUnavailable, b.Allocation.Group)
	}
	return group, nil
}

// AppendStaging merges the blob's acknowledgements into staging, which has one element for each epoch.
func (b *StagedBlob) AppendStaging(staging []protocol.Staging) []protocol.Staging {
	for _, receipt := range b.receipts {
		index := slices.IndexFunc(staging, func(element protocol.Staging) bool { return element.Epoch == receipt.epoch })
		if index < 0 {
			index, staging = len(staging), append(staging, protocol.Staging{Epoch: receipt.epoch})
		}
		if slots := receipt.getAcknowledged(); !slices.Contains(staging[index].SlotSets, slots) {
			staging[index].SlotSets = append(staging[index].SlotSets, slots)
		}
	}
	return staging
}

// Restage rebuilds and sends again each stripe that a membership change has left on too few members.
func (b *StagedBlob) Restage(ctx context.Context) error {
	group, err := b.getGroup()
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxWindow)
	for stripe, receipt := range b.receipts {
		staging := protocol.Staging{Epoch: receipt.epoch, SlotSets: []cluster.SlotSet{receipt.getAcknowledged()}}
		if !staging.IsDurable(group) {
			workers.Go(func() error {
				renewed, err := b.restageStripe(ctx, uint32(stripe))
				if err == nil {
					b.receipts[stripe] = renewed
				}
				return err
			})
		}
	}
	return workers.Wait()
}

// RebuildExtent brings each stripe of a committed extent to a write quorum.
func (u *Uploader) RebuildExtent(ctx context.Context, allocation cluster.AllocationID, extent history.Extent) error {
	b := &StagedBlob{Blob: extent.Blob, uploader: u, Allocation: allocation, isCommitted: true}
	workers, groupCtx := errgroup.WithContext(ctx)
	workers.SetLimit(maxWindow)
	for stripe := uint32(extent.Offset / erasure.StripeSize); stripe < erasure.CountStripes(extent.Offset+extent.Length); stripe++ {
		// After a failure, the fetches of the remaining stripes end at once.
		workers.Go(func() error {
			_, err := b.restageStripe(groupCtx, stripe)
			return err
		})
	}
	return workers.Wait()
}

func (b *StagedBlob) restageStripe(ctx context.Context, stripe uint32) (*stripeReceipt, error) {
	request := protocol.StripeRequest{Allocation: b.Allocation, Blob: b.ID, Stripe: stripe, Class: protocol.ClassBulk}
	fragments, err := fetchFragments(ctx, b.uploader.env, request)
	if err != nil {
		return nil, err
	}
	if err := erasure.Rebuild(b.ID, stripe, fragments, erasure.GetStripeSize(b.Size, stripe)); err != nil {
		return nil, fmt.Errorf("%w: rebuild stripe %d of blob %v: %w", protocol.ErrUnavailable, stripe, b.ID, err)
	}
	return b.stageStripe(ctx, stripe, fragments)
}
