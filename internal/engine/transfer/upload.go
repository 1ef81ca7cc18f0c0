package transfer

import (
	"context"
	"crypto/md5"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// uploadStripe is one stripe in the pipeline.
type uploadStripe struct {
	index  uint32
	buffer *[]byte
	data   []byte
	// isStaged is closed once this stripe and all before it have their quorum, or the upload has failed.
	isStaged chan struct{}
	// isEncoded is closed when the encoder no longer reads data.
	isEncoded chan struct{}
}

// upload is a pipeline: the caller reads, one goroutine for each stripe encodes and sends, and one hashes in order.
type upload struct {
	deadline *deadline.Deadline
	blob     *StagedBlob
	ctx      context.Context
	cancel   context.CancelCauseFunc
	workers  sync.WaitGroup
	// inFlight has the stripes that count towards the window, oldest first.
	inFlight []*uploadStripe
	unhashed chan *uploadStripe

	stripeBuffers, fragmentBuffers freeList
}

// Upload stages body until io.EOF, and returns when a write quorum has acknowledged each stripe.
// Those members may be lost later, so the commit still needs ConfirmDurability.
// Any other error of body, including io.ErrUnexpectedEOF, fails the upload.
// The ETag is the content's MD5 if computeMD5 is set. Otherwise it has the "hex-1" form, which spares MD5's 700 MB/s limit.
func (b *StagedBlob) Upload(ctx context.Context, callDeadline *deadline.Deadline, body io.Reader, computeMD5 bool) (history.ETag, error) {
	b.uploader.renewer.addBlob(b)
	b.uploader.uploadCount.Add(1)
	defer b.uploader.uploadCount.Add(-1)
	u := &upload{deadline: callDeadline, blob: b, unhashed: make(chan *uploadStripe, 2), stripeBuffers: makeFreeList(stripePool), fragmentBuffers: makeFreeList(fragmentPool)}
	defer u.stripeBuffers.returnToPool()
	defer u.fragmentBuffers.returnToPool()
	u.ctx, u.cancel = context.WithCancelCause(ctx)
	defer u.cancel(nil)

	var etag history.ETag
	u.workers.Go(func() { etag = u.hashStripes(computeMD5) })
	if err := u.readStripes(body); err != nil {
		u.cancel(err)
	}
	close(u.unhashed)
	u.waitForStripes(0)
	u.workers.Wait()
	return etag, context.Cause(u.ctx)
}

func (u *upload) readStripes(body io.Reader) error {
	for index := uint32(0); u.ctx.Err() == nil; index++ {
		buffer := u.stripeBuffers.acquireBuffer()
		length, isLast, err := FillBuffer(body, *buffer)
		if err != nil || length == 0 {
			u.stripeBuffers.releaseBuffer(buffer)
			return err
		}
		u.blob.Size += int64(length)
		u.waitForStripes(u.blob.uploader.getWindow() - 1)
		stripe := &uploadStripe{index: index, buffer: buffer, data: (*buffer)[:length], isStaged: make(chan struct{}), isEncoded: make(chan struct{})}
		var isPreviousStaged <-chan struct{}
		if len(u.inFlight) > 0 {
			isPreviousStaged = u.inFlight[len(u.inFlight)-1].isStaged
		}
		u.inFlight = append(u.inFlight, stripe)
		u.workers.Go(func() {
			u.sendStripe(stripe)
			u.finishStripe(stripe, isPreviousStaged)
		})
		u.unhashed <- stripe
		if isLast {
			break
		}
	}
	return nil
}

// waitForStripes waits until at most inFlightLimit stripes are in flight.
func (u *upload) waitForStripes(inFlightLimit int) {
	for ; len(u.inFlight) > inFlightLimit; u.inFlight = u.inFlight[1:] {
		<-u.inFlight[0].isStaged
		u.inFlight[0] = nil
	}
}

func (u *upload) sendStripe(stripe *uploadStripe) {
	var buffer []byte // A small stripe gets an allocation of its own size: a batch stages many at once.
	if len(stripe.data) > erasure.InlineLimit {
		pooled := u.fragmentBuffers.acquireBuffer()
		defer u.fragmentBuffers.releaseBuffer(pooled)
		buffer = *pooled
	}
	fragments := erasure.EncodeInto(buffer, u.blob.ID, stripe.index, stripe.data)
	close(stripe.isEncoded)
	err := context.Cause(u.ctx)
	if err == nil {
		err = u.blob.stageStripe(u.ctx, u.deadline, stripe.index, &fragments)
	}
	if err != nil {
		u.cancel(err)
	}
}

// finishStripe passes the staged prefix of the blob to the replenisher. The reader cannot, because its input may stall.
// isPreviousStaged is nil if no earlier stripe is in flight.
func (u *upload) finishStripe(stripe *uploadStripe, isPreviousStaged <-chan struct{}) {
	defer close(stripe.isStaged)
	if isPreviousStaged != nil {
		<-isPreviousStaged
	}
	if u.ctx.Err() == nil {
		u.blob.uploader.renewer.recordStagedPrefix(u.blob, int64(stripe.index)*erasure.StripeSize+int64(len(stripe.data)))
	}
}

// hashStripes also releases each stripe's buffer.
func (u *upload) hashStripes(computeMD5 bool) history.ETag {
	digest := md5.New()
	for stripe := range u.unhashed {
		if computeMD5 {
			digest.Write(stripe.data)
		} else {
			checksum := xxh3.Hash128(stripe.data).Bytes()
			digest.Write(checksum[:])
		}
		<-stripe.isEncoded
		u.stripeBuffers.releaseBuffer(stripe.buffer)
	}
	etag := history.ETag{MD5: [md5.Size]byte(digest.Sum(nil))}
	if !computeMD5 {
		etag.PartCount = 1
	}
	return etag
}

// FillBuffer reads until buffer is full or reader returns io.EOF. Unlike io.ReadFull, it tells a
// regular end from a reader's own io.ErrUnexpectedEOF, and keeps an error that arrives with the last bytes.
func FillBuffer(reader io.Reader, buffer []byte) (length int, isEOF bool, err error) {
	for length < len(buffer) && err == nil {
		var readCount int
		readCount, err = reader.Read(buffer[length:])
		length += readCount
	}
	if err == io.EOF { // Only io.EOF itself is a regular end; a wrapped one reports a truncation.
		return length, true, nil
	}
	return length, false, err
}
