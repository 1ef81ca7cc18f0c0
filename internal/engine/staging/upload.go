package staging

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MaxBlobStripes bounds a blob to 288 MiB. A blob is the unit of release, so a file that shares one byte retains at most that much.
// history.MaxFileSize then takes 18,205 of history.MaxExtents, which leaves 3 for each part.
const MaxBlobStripes = 192

// Placement returns the ID and the location of a new blob. If it declines, the blob stays in the allocation's own group.
type Placement func() (blob history.Blob, isPlaced bool)

// Upload is the window of one body's stripes, which it divides into blobs.
// Its caller alternates between AddStripe
// and the callback of that call, and ends with Finish. Cancel may be called at any time.
//
// Callbacks must not block, and may run before the call returns.
type Upload struct {
	// Placement may be set before the first AddStripe.
	Placement Placement

	stager     *Stager
	allocation cluster.AllocationID
	deadline   *deadline.Deadline
	events     taskqueue.Serial

	// blobs has the admitted stripes. Each blob but the last has stripesPerBlob.
	blobs          []history.Blob
	stripesPerBlob uint32
	// receipts are those of the last blob.
	receipts *blobReceipts
	// window has the admitted stripes from the oldest that has not ended.
	window []*Stripe
	// resume, unless nil, continues the caller once window has at most resumeLength stripes.
	resume       func()
	resumeLength int
	// err is the first failure of a stripe, or the cause of the cancellation.
	err error
}

// StartUpload begins a body. Each of its blobs is renewed, and its stripes are brought to all members, until ForgetBlob.
func (s *Stager) StartUpload(allocation cluster.AllocationID, stripesPerBlob uint32, callDeadline *deadline.Deadline) *Upload {
	s.uploadCount.Add(1)
	return &Upload{stager: s, allocation: allocation, deadline: callDeadline, stripesPerBlob: stripesPerBlob}
}

// GetBlobs returns the blobs that the upload has begun, also after a failure. Finish must have called its callback.
func (u *Upload) GetBlobs() []history.Blob { return u.blobs }

// AddStripe appends size bytes to the body. Only the last stripe may be shorter than a full one.
// Once the window has capacity, admit receives the stripe, which the caller must send, or the upload's error.
func (u *Upload) AddStripe(size int, admit func(*Stripe, error)) {
	u.awaitWindow(u.stager.GetWindow()-1, func() {
		if u.err != nil {
			admit(nil, u.err)
			return
		}
		if len(u.blobs) == 0 || erasure.CountStripes(u.blobs[len(u.blobs)-1].Size) == u.stripesPerBlob {
			u.beginBlob()
		}
		blob := &u.blobs[len(u.blobs)-1]
		stripe := &Stripe{Blob: blob.ID, Index: erasure.CountStripes(blob.Size), upload: u, stager: u.stager, receipts: u.receipts}
		blob.Size += int64(size)
		stripe.allocation, stripe.endOffset = blob.GetAllocation(u.allocation), blob.Size
		u.window = append(u.window, stripe)
		admit(stripe, nil)
	})
}

func (u *Upload) beginBlob() {
	blob, isPlaced := history.Blob{}, false
	if u.Placement != nil {
		blob, isPlaced = u.Placement()
	}
	if !isPlaced {
		blob = history.Blob{ID: u.stager.env.IDs.NewBlobID()}
	}
	if getVersion := u.stager.GetClusterVersion; getVersion != nil && getVersion() >= 5 {
		// The secret is random, and so serves as a hash.
		blob.ID = blob.ID.WithRotation(int(blob.ID.Sequence % cluster.MemberCount))
	}
	u.blobs, u.receipts = append(u.blobs, blob), u.stager.startReceipts(blob.GetAllocation(u.allocation).Group, blob.ID)
	u.stager.TrackBlob(blob.GetAllocation(u.allocation), blob.OmitLocation())
}

// Finish calls done once every stripe has ended. Without an error, a write quorum has acknowledged each of them.
func (u *Upload) Finish(done func(error)) {
	u.awaitWindow(0, func() {
		u.stager.uploadCount.Add(-1)
		done(u.err)
	})
}

// Cancel ends the stripes in flight with cause, which must not be nil. Only the first cause counts.
func (u *Upload) Cancel(cause error) {
	u.events.Run(func() {
		if u.err != nil {
			return
		}
		u.err = cause
		for _, stripe := range u.window {
			stripe.cancelWrite(cause)
		}
	})
}

func (u *Upload) awaitWindow(maxLength int, resume func()) {
	u.events.Run(func() {
		if u.resume != nil {
			panic("staging: AddStripe or Finish was called before the callback of the previous AddStripe")
		}
		u.resume, u.resumeLength = resume, maxLength
		u.advanceWindow()
	})
}

// advanceWindow also passes the staged prefix to the staging repairer. The caller cannot, because its input may stall.
func (u *Upload) advanceWindow() {
	for ; len(u.window) > 0 && u.window[0].hasEnded; u.window = u.window[1:] {
		if u.err == nil {
			u.stager.TrackBlob(u.window[0].allocation, history.Blob{ID: u.window[0].Blob, Size: u.window[0].endOffset})
		}
	}
	if resume := u.resume; resume != nil && len(u.window) <= u.resumeLength {
		u.resume = nil
		resume()
	}
}

// endStripe records a failure first, so that no failed stripe enters the staged prefix.
func (u *Upload) endStripe(stripe *Stripe, err error) {
	if err != nil {
		u.Cancel(err)
	}
	u.events.Run(func() {
		stripe.hasEnded = true
		u.advanceWindow()
	})
}
