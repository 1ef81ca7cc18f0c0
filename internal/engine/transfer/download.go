package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// minReadAhead applies to a slow receiver, and while the process has staging.SharedWindow stripes in transit.
	minReadAhead = 2
	// slowReceiverTime is the time for one stripe from which a receiver gains nothing from more than minReadAhead.
	slowReceiverTime = 50 * time.Millisecond
)

// maxSharedReadAhead is the number of stripes, in transit or fetched, from which the process's downloads read no further ahead.
// It bounds what receivers that have stalled hold until their timers notice.
const maxSharedReadAhead = staging.SharedWindow / 2

// fetchCount is the number of stripes in transit for all downloads of the process. readAheadCount is the sum of their len(inFlight).
var fetchCount, readAheadCount atomic.Int64

// largeSegmentCount counts the segments above stalledShardCount that the process's downloads hold. From staging.SharedWindow on,
// further ones are small, because each of a burst of receivers that stall would otherwise hold a stripe.
var largeSegmentCount atomic.Int64

// IsDownloadingInBulk reports whether the process is bound by bytes, which the bulk connections move more cheaply than a lookup does.
func IsDownloadingInBulk() bool { return largeSegmentCount.Load() >= staging.MaxWindow }

// zeros is the content of holes.
var zeros [erasure.StripeSize]byte

// Download reads a list of extents in order, with read-ahead. It is not safe for concurrent use.
type Download struct {
	ctx        context.Context
	env        *wire.Environment
	allocation cluster.AllocationID
	latencies  *coordinator.MemberLatencies
	frames     *coordinator.FrameBuffer
	link       *Window

	// mutex excludes stallTimer from the fields below. ReadSegment releases it while it waits.
	mutex sync.Mutex
	// unrequested has the bytes that no segment covers yet.
	unrequested []sequentialExtent
	inFlight    []*segment
	// current holds the buffers of the bytes that ReadSegment returned last.
	current    *segment
	advancedAt time.Duration
	window     int

	// stallTimer is nil unless it is armed. hasProgress is set by each ReadSegment since it last ran.
	stallTimer  wire.Timer
	hasProgress bool
	// recoveryBytes counts down the bytes that are fetched without read-ahead after a stall.
	recoveryBytes int64
}

// segment is the part of an extent that lies in one stripe. The fields below isFetched belong to its fetch until that is closed.
type segment struct {
	blob       history.Blob
	stripe     uint32
	start, end int // within the stripe
	sequence   stripeRange
	// isLarge means that largeSegmentCount includes the segment.
	isLarge bool
	// cancel is nil for a hole.
	cancel func(cause error)

	isFetched chan struct{}
	// unread aliases payloads.
	unread   [][]byte
	payloads [cluster.MemberCount][]byte
	err      error
}

// DownloadOptions has the optional parameters of NewDownload.
type DownloadOptions struct {
	// MayStopEarly makes the read-ahead start with 1 stripe, and grow with the progress.
	MayStopEarly bool
	// Latencies and Frames are shared by the downloads of a process.
	Latencies *coordinator.MemberLatencies
	Frames    *coordinator.FrameBuffer
	// Sequence, unless empty, contains the only extent. Later downloads are expected to fetch its remainder.
	Sequence history.Extent
}

// NewDownload returns the download of extents.
func NewDownload(
	ctx context.Context, env *wire.Environment, allocation cluster.AllocationID, extents []history.Extent, options DownloadOptions,
) *Download {
	d := &Download{ctx: ctx, env: env, allocation: allocation, latencies: options.Latencies, frames: options.Frames, window: staging.MaxWindow}
	if options.MayStopEarly {
		d.window = 1
	}
	d.link = NewWindow(int64(d.window) * erasure.StripeSize)
	for _, extent := range extents {
		d.unrequested = append(d.unrequested, sequentialExtent{extent, getStripeRange(cmp.Or(options.Sequence, extent))})
	}
	return d
}

// ReadSegment returns the next verified bytes, which are valid until the next call or Close, or io.EOF. An error is final.
func (d *Download) ReadSegment() ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current == nil || len(d.current.unread) == 0 {
		if err := d.advanceSegment(); err != nil {
			return nil, err
		}
	}
	d.hasProgress = true
	data := d.current.unread[0]
	d.current.unread = d.current.unread[1:]
	return data, nil
}

func (d *Download) advanceSegment() error {
	d.adaptWindow()
	d.releaseCurrent()
	if err := d.ctx.Err(); err != nil && len(d.inFlight)+len(d.unrequested) > 0 {
		return err
	}
	for d.canStartFetch() {
		next := d.takeSegment()
		d.inFlight = append(d.inFlight, next)
		readAheadCount.Add(1)
		d.startFetch(next)
	}
	d.window = min(2*d.window, staging.MaxWindow)
	if len(d.inFlight) == 0 {
		return io.EOF
	}
	oldest := d.inFlight[0]
	if err := d.waitForFetch(oldest); err != nil {
		return err
	}
	readAheadCount.Add(-1)
	d.current, d.inFlight[0], d.inFlight = oldest, nil, d.inFlight[1:]
	d.advancedAt = d.env.Clock.GetElapsed()
	if len(d.inFlight) > 0 || len(d.current.unread) > stalledShardCount {
		d.armStallTimer()
	}
	return nil
}

// adaptWindow follows the time that the receiver took for the current segment.
func (d *Download) adaptWindow() {
	switch elapsed := d.env.Clock.GetElapsed() - d.advancedAt; {
	case d.current == nil:
	case elapsed >= stallTimeout:
		d.recoveryBytes = stallRecoveryBytes
	case elapsed >= slowReceiverTime:
		d.window = minReadAhead
	}
	if d.recoveryBytes > 0 {
		d.window = 1
	}
}

func (d *Download) canStartFetch() bool {
	switch {
	case len(d.inFlight) >= d.window || len(d.unrequested) == 0:
		return false
	case len(d.inFlight) > 0 && (readAheadCount.Load() >= maxSharedReadAhead || !d.link.HasCapacity()):
		return false
	default:
		return len(d.inFlight) < minReadAhead || fetchCount.Load() < staging.SharedWindow
	}
}

func (d *Download) waitForFetch(s *segment) error {
	d.mutex.Unlock()
	defer d.mutex.Lock()
	if err := notifyObserver(d.ctx); err != nil {
		return err
	}
	select {
	case <-s.isFetched:
	case <-d.ctx.Done():
		return d.ctx.Err()
	}
	if s.err != nil {
		return s.err
	}
	return notifyObserver(d.ctx)
}

// Close abandons the read-ahead.
func (d *Download) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.stallTimer != nil {
		d.stallTimer.Stop()
	}
	d.releaseCurrent()
	d.releaseReadAhead()
}

// releaseReadAhead cancels the running fetches, and leaves their buffers to the garbage collector.
func (d *Download) releaseReadAhead() {
	for _, s := range d.inFlight {
		s.releaseCount()
		select {
		case <-s.isFetched:
			if s.err == nil {
				s.releasePayloads()
			}
		default:
			s.cancel(context.Canceled)
		}
	}
	readAheadCount.Add(-int64(len(d.inFlight)))
	d.inFlight = nil
}

func (d *Download) releaseCurrent() {
	if d.current != nil {
		d.current.releaseCount()
		d.current.releasePayloads()
	}
	d.current = nil
}

func (s *segment) releaseCount() {
	if s.isLarge {
		largeSegmentCount.Add(-1)
	}
}

func (s *segment) releasePayloads() {
	bufferpool.Release(s.payloads[:]...)
	clear(s.payloads[:])
}

func (d *Download) takeSegment() *segment {
	extent := &d.unrequested[0]
	start := extent.Offset % erasure.StripeSize
	length := min(extent.Length, erasure.StripeSize-start)
	// A short range is fetched shard by shard, so that members send only its pieces.
	shardSize := int64(erasure.GetShardSize(erasure.GetStripeSize(extent.Blob.Size, uint32(extent.Offset/erasure.StripeSize))))
	if length < 2*shardSize && !extent.IsHole() {
		length = min(length, shardSize-start%shardSize)
	}
	isLarge := length > stalledShardCount*erasure.ShardSize
	if d.recoveryBytes > 0 || (isLarge && largeSegmentCount.Load() >= staging.SharedWindow) {
		length, isLarge = min(length, stalledShardCount*erasure.ShardSize-start%erasure.ShardSize), false
		d.recoveryBytes -= length
	} else if isLarge {
		largeSegmentCount.Add(1)
	}
	taken := &segment{
		blob: extent.Blob, stripe: uint32(extent.Offset / erasure.StripeSize),
		start: int(start), end: int(start + length), isLarge: isLarge, sequence: extent.sequence, isFetched: make(chan struct{}),
	}
	extent.Offset += length
	extent.Length -= length
	if extent.Length == 0 {
		d.unrequested = d.unrequested[1:]
	}
	return taken
}

// startFetch sends its requests before it returns, so that the members answer the segments in their order.
func (d *Download) startFetch(s *segment) {
	if extent := s.makeExtent(s.start); extent.IsHole() {
		s.unread = [][]byte{zeros[s.start:s.end]}
		close(s.isFetched)
		return
	}
	fetchCount.Add(1)
	fetch := d.link.BeginFetch(int64(s.end-s.start), d.env.Clock.GetElapsed())
	request := d.makeRequest(s)
	s.cancel = coordinator.FetchFileStripe(d.env, d.allocation, request, func(bySlot *erasure.Fragments, err error) {
		fetchCount.Add(-1)
		d.link.EndFetch(fetch, err == nil, d.env.Clock.GetElapsed())
		if s.err = err; err != nil {
			close(s.isFetched)
			return
		}
		s.extractData(new(erasure.OrderByShard(s.blob.ID, bySlot)), request.Piece)
	})
}

// extractData ends the fetch. It runs on a connection's reader, so it decodes a whole stripe on another goroutine.
func (s *segment) extractData(fragments *erasure.Fragments, piece erasure.PieceAddress) {
	finishFetch := func(err error) {
		if err != nil {
			s.err = fmt.Errorf("%w: decode stripe %d of blob %v: %w", wire.ErrUnavailable, s.stripe, s.blob.ID, err)
		}
		close(s.isFetched)
	}
	if piece.Length > 0 {
		data, err := erasure.DecodePiece(fragments, s.start/piece.ShardSize)
		s.unread = [][]byte{data}
		finishFetch(err)
	} else if s.unread = s.sliceData(fragments); s.unread != nil {
		finishFetch(nil)
	} else {
		go func() { finishFetch(s.decodeShards(fragments)) }()
	}
}

func (d *Download) makeRequest(s *segment) coordinator.StripeRequest {
	request := coordinator.StripeRequest{
		Allocation: s.blob.GetAllocation(d.allocation), Blob: s.blob.ID, Stripe: s.stripe, Class: wire.ClassBulk, Payloads: &s.payloads,
		DiskRun: s.sequence.getDiskRun(s.stripe), Latencies: d.latencies, Frames: d.frames,
	}
	shardSize := erasure.GetShardSize(erasure.GetStripeSize(s.blob.Size, s.stripe))
	for index := s.start / shardSize; index*shardSize < s.end; index++ {
		request.Needed.Add(erasure.GetShardSlot(s.blob.ID, index))
	}
	if request.Needed.Count() == 1 && s.end-s.start < shardSize {
		request.Piece = erasure.PieceAddress{ShardSize: shardSize, Offset: s.start % shardSize, Length: s.end - s.start}
	}
	if request.Needed.Count() == cluster.DataCount {
		request.Needed = 0
	}
	return request
}

func (s *segment) sliceData(fragments *erasure.Fragments) [][]byte {
	return erasure.SliceData(fragments, erasure.GetStripeSize(s.blob.Size, s.stripe), s.start, s.end)
}

// decodeShards uses buffers no larger than a fragment, because a receiver that stalls keeps the one that it is reading.
func (s *segment) decodeShards(fragments *erasure.Fragments) error {
	err := erasure.RestoreDataShards(fragments, erasure.GetStripeSize(s.blob.Size, s.stripe), func(index, size int) []byte {
		buffer := bufferpool.Acquire(size)
		s.payloads[erasure.GetShardSlot(s.blob.ID, index)] = buffer
		return buffer
	})
	if err != nil {
		return err
	}
	for index := cluster.DataCount; index < cluster.MemberCount; index++ {
		slot := erasure.GetShardSlot(s.blob.ID, index)
		bufferpool.Release(s.payloads[slot])
		s.payloads[slot] = nil
	}
	s.unread = s.sliceData(fragments)
	return nil
}
