package spreading

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Target is the allocation of a body.
type Target struct {
	Owner cluster.AllocationID
	// Locations take the first blob. ReadLocations precedes each further one, because a large body can outlast a plan.
	Locations     []history.Location
	ReadLocations func() ([]history.Location, error)
}

// Upload is transfer.StagedBody.Upload with a location for each blob. If a data group fails within the body's first window of
// stripes, the body goes to the owner's group, as new blobs. After a lack of space, which costs no timeout, it first tries the other
// data groups. A later failure fails the upload, because the body cannot be read again.
func (p *Placer) Upload(ctx context.Context, target Target, request transfer.UploadRequest) (*transfer.StagedBody, history.ETag, error) {
	for range target.Locations {
		u := &placedUpload{Target: target, ctx: ctx, placer: p, request: request, replayLimit: (p.Stager.GetWindow() + 1) * erasure.StripeSize}
		staged, etag, err := u.stageBody()
		if err == nil || len(u.ranges) == 0 || u.hasReadFailed || ctx.Err() != nil {
			return staged, etag, err
		}
		p.avoidLocation(u.ranges[len(u.ranges)-1].location)
		if u.size > int64(u.replayLimit) {
			return staged, etag, err
		}
		p.abortBody(staged)
		if request.Body = io.MultiReader(append(u.replay, request.Body)...); !errors.Is(err, wire.ErrNoSpace) {
			break
		}
	}
	staged := &transfer.StagedBody{Allocation: target.Owner}
	etag, err := staged.Upload(ctx, request)
	return staged, etag, err
}

// abortBody frees the blobs of an abandoned attempt in the background. They would otherwise stay until the staging timeout.
func (p *Placer) abortBody(staged *transfer.StagedBody) {
	staged.ForgetBlobs(p.Stager)
	for _, blob := range staged.Blobs {
		abort := router.Write{Allocation: blob.GetAllocation(staged.Allocation)}
		abort.Submission.Operation.Changes = []history.Change{{Kind: history.ChangeAbortBlob, Blob: blob.ID}}
		p.Router.Commit(abort, func(history.Result, error) {})
	}
}

// placedUpload is the reader of a body. It acquires each blob's range in Read, because a staging.Placement must not block.
type placedUpload struct {
	Target
	ctx     context.Context
	placer  *Placer
	request transfer.UploadRequest

	size          int64
	hasReadFailed bool
	// replay has all that was read, while size is at most replayLimit.
	replay      []io.Reader
	replayLimit int
	// ranges has a reference for each remote blob. next is that of the blob that is being read, or nil if that stays local.
	ranges []*sharedRange
	next   *sharedRange
}

func (u *placedUpload) stageBody() (*transfer.StagedBody, history.ETag, error) {
	// The body outlives the upload, and must not retain its reader.
	placer, ranges := u.placer, new([]*sharedRange)
	staged := &transfer.StagedBody{Allocation: u.Owner, ReleaseRanges: sync.OnceFunc(func() {
		for _, r := range *ranges {
			placer.releaseRange(r)
		}
	})}
	request := u.request
	request.Body, request.Placement = u, u.placeBlob
	etag, err := staged.Upload(u.ctx, request)
	*ranges = u.ranges
	return staged, etag, err
}

// Read implements io.Reader. No call crosses the end of a stripe.
func (u *placedUpload) Read(buffer []byte) (int, error) {
	readCount, err := u.request.Body.Read(buffer)
	u.hasReadFailed = err != nil && err != io.EOF
	blobSize := int64(cmp.Or(u.request.StripesPerBlob, staging.MaxBlobStripes)) * erasure.StripeSize
	if readCount > 0 && u.size%blobSize == 0 {
		u.acquireNextRange()
	}
	if u.size += int64(readCount); u.size <= int64(u.replayLimit) {
		u.replay = append(u.replay, bytes.NewReader(bytes.Clone(buffer[:readCount])))
	} else {
		u.replay = nil
	}
	return readCount, err
}

func (u *placedUpload) acquireNextRange() {
	if u.size > 0 {
		if locations, err := u.ReadLocations(); err == nil {
			u.Locations = locations
		}
	}
	clock := u.placer.Environment.Clock
	start := clock.GetElapsed()
	if u.next = u.placer.acquireRange(u.ctx, u.Owner, u.Locations); u.next != nil {
		u.ranges = append(u.ranges, u.next)
	}
	u.request.Deadline.RecordRead(start, clock.GetElapsed())
}

func (u *placedUpload) placeBlob() (history.Blob, bool) {
	if u.next == nil {
		return history.Blob{}, false
	}
	return u.next.reservation.PlaceBlob()
}
