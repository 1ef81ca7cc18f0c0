package content

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxPendingUploads is the number of a draft's segments that are in transit while the next one fills.
	maxPendingUploads = 2
	// RetainedBytes is the amount of written data up to which a draft keeps its uploaded segments, so that Export is complete.
	RetainedBytes = 64 << 20
	// maxRetainedSize bounds those segments, in which Prepare may mix the written data with that of stored versions.
	maxRetainedSize = 4 * RetainedBytes
)

// Stager stores content on the members before a save names it.
type Stager interface {
	// StageContent repeats the upload while there is no quorum, up to its own timeout. fileSize is that of the draft so far.
	StageContent(ctx context.Context, data *io.SectionReader, fileSize int64) (*engine.PreparedBody, error)
	// AbortContent frees staged content, unless a save has named it.
	AbortContent(body *engine.PreparedBody)
}

// segment is a log of written bytes, in the order of their arrival. Once it is full, it may be sorted, and is sealed and staged.
type segment struct {
	size int64
	// hasWrites means that some bytes come from WriteAt. No stored version has those.
	hasWrites bool
	// ranges cover the pieces that refer to the segment, in the order of their writes. They are nil once it is sealed.
	ranges []Range
	// spool is nil once only the members have the bytes.
	spool *spool
	// upload is nil unless an upload has begun whose result the draft has not taken.
	upload *upload
	// body and staged are nil until an upload has succeeded.
	body   *engine.PreparedBody
	staged *Version
}

type upload struct {
	cancel context.CancelFunc
	// isDone is closed once body or err is set.
	isDone chan struct{}
	body   *engine.PreparedBody
	err    error
}

func (u *upload) hasEnded() bool {
	select {
	case <-u.isDone:
		return true
	default:
		return false
	}
}

// getSegmentCapacity returns the size of the segment that follows sealedBytes. The first ones are small, so that
// the upload of a frame overlaps its writes. They then grow, so that the largest file stays below history.MaxExtents.
func getSegmentCapacity(sealedBytes int64) int64 {
	stripeCount := sealedBytes / erasure.StripeSize
	return erasure.StripeSize * max(2, min(stripeCount/4, 16), min(stripeCount/4096, 128))
}

func (s *segment) readAt(ctx context.Context, output []byte, offset int64) error {
	if s.spool == nil {
		return s.staged.ReadAt(ctx, output, offset)
	}
	_, err := s.spool.ReadAt(output, offset)
	return err
}

func (s *segment) releaseSpool() {
	if s.spool != nil {
		s.spool.releaseSpace()
		s.spool = nil
	}
}

// sealSegment starts the upload of the open segment.
func (d *Draft) sealSegment() {
	if d.startUpload(d.open); d.open.hasWrites {
		d.retainedSize += d.open.size
	}
	d.open.ranges = nil
	d.sealed, d.sealedBytes, d.open = append(d.sealed, d.open), d.sealedBytes+d.open.size, nil
}

func (d *Draft) startUpload(s *segment) {
	ctx, cancel := context.WithCancel(context.Background())
	started, data, fileSize := &upload{cancel: cancel, isDone: make(chan struct{})}, io.NewSectionReader(s.spool, 0, s.size), d.size
	s.upload = started
	go func() {
		defer close(started.isDone)
		defer cancel()
		started.body, started.err = d.stager.StageContent(ctx, data, fileSize)
	}()
}

// waitForUploads returns once at most maxPendingCount sealed segments are not staged. A later call repeats a failed upload.
func (d *Draft) waitForUploads(ctx context.Context, maxPendingCount int) error {
	for ; len(d.sealed)-d.stagedCount > maxPendingCount; d.stagedCount++ {
		if err := d.waitForUpload(ctx, d.sealed[d.stagedCount]); err != nil {
			return err
		}
	}
	if d.sealedBytes <= RetainedBytes {
		return nil
	}
	retainsWrites := d.writtenBytes <= RetainedBytes && d.retainedSize <= maxRetainedSize
	for _, s := range d.sealed[d.releasedCount:d.stagedCount] {
		if !s.hasWrites || !retainsWrites {
			s.releaseSpool()
		}
	}
	if !retainsWrites {
		d.releasedCount = d.stagedCount
	}
	return nil
}

// waitForUpload repeats an upload that had failed before the call, or before the call's own timeout. Its outage may have ended.
func (d *Draft) waitForUpload(ctx context.Context, s *segment) (err error) {
	start, hadEnded := time.Now(), s.upload != nil && s.upload.hasEnded()
	for range 2 {
		if s.upload == nil {
			d.startUpload(s)
		}
		select {
		case <-s.upload.isDone:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.body, err, s.upload = s.upload.body, s.upload.err, nil
		if err == nil {
			s.staged = NewVersion(d.source, nil)
			for _, blob := range s.body.Content.Staged {
				s.staged.appendPart(part{extent: history.Extent{Blob: blob, Length: blob.Size}})
			}
			return nil
		}
		if !hadEnded && time.Since(start) >= d.source.Timeout {
			break
		}
	}
	return err
}

// RepeatUploads follows a commit that has failed with engine.ErrContentExpired, so that the next Prepare stages the content again.
// It returns false if the draft no longer has all of it.
func (d *Draft) RepeatUploads() bool {
	staged := d.sealed[:d.stagedCount]
	if len(staged) == 0 || slices.ContainsFunc(staged, func(s *segment) bool { return s.spool == nil }) {
		return false
	}
	for _, s := range staged {
		d.stager.AbortContent(s.body)
		s.body, s.staged = nil, nil
	}
	d.stagedCount = 0
	return true
}

// Discard frees the draft's memory, and the staged content that no save has named. The draft is then unusable.
func (d *Draft) Discard() {
	if d.open != nil {
		d.open.releaseSpool()
	}
	for _, s := range d.sealed {
		if s.upload != nil {
			s.upload.cancel()
			<-s.upload.isDone
			s.body = s.upload.body
		}
		if s.body != nil {
			d.stager.AbortContent(s.body)
		}
		s.releaseSpool()
	}
	d.open, d.sealed, d.pieces = nil, nil, nil
}
