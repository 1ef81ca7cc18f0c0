// Package transfer streams large blobs to and from the members of a group, in bounded memory.
package transfer

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"io"
	"runtime"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// StagedBody is content that members store outside any batch. It is not safe for concurrent use.
type StagedBody struct {
	Allocation cluster.AllocationID
	// ReleaseRanges, unless nil, runs in each ForgetBlobs. It permits the seal of the ranges of the remote blobs.
	ReleaseRanges func()
	// Upload sets the other fields.
	Blobs  []history.Blob
	Size   int64
	Digest history.ContentDigest
}

// UploadRequest has the parameters of StagedBody.Upload.
type UploadRequest struct {
	Stager   *staging.Stager
	Deadline *deadline.Deadline
	// Body is read until io.EOF. Any other error, including io.ErrUnexpectedEOF, fails the upload.
	Body io.Reader
	// DeclaredSize, if positive, is the length of Body.
	DeclaredSize int64
	// ComputeMD5 makes the ETag the content's MD5. Otherwise it has the "hex-1" form, which spares MD5's 700 MB/s limit.
	ComputeMD5 bool
	// OmitDigest spares SHA-256 for a body that is only a part of a file, and leaves StagedBody.Digest unset.
	OmitDigest bool
	// StripesPerBlob, unless it is 0, replaces staging.MaxBlobStripes.
	StripesPerBlob uint32
	// Placement, unless nil, may put blobs in data allocations.
	Placement staging.Placement
}

// pipeline feeds a staging.Upload: the caller reads, one goroutine for each stripe encodes, and one hashes in order.
type pipeline struct {
	body        *StagedBody
	upload      *staging.Upload
	unhashed    chan bodyStripe
	omitsDigest bool
	space       reservation

	stripeBuffers, fragmentBuffers freeList
}

// bodyStripe is the data of one stripe.
type bodyStripe struct {
	buffer *[]byte
	data   []byte
	// digest receives that of data when the encoder no longer reads it. Hashing stripes concurrently keeps SHA-256 from limiting an upload.
	digest chan history.ContentDigest
}

// Upload stages the body as new blobs, and returns when a write quorum has acknowledged each stripe.
// The stager keeps them until ForgetBlobs, or until b is unreachable, as that of a batch which the application drops.
func (b *StagedBody) Upload(ctx context.Context, request UploadRequest) (history.ETag, error) {
	stager, stripesPerBlob := request.Stager, cmp.Or(request.StripesPerBlob, staging.MaxBlobStripes)
	p := &pipeline{
		body: b, upload: stager.StartUpload(b.Allocation, stripesPerBlob, request.Deadline), unhashed: make(chan bodyStripe, 2),
		stripeBuffers: makeFreeList(stripePool), fragmentBuffers: makeFreeList(fragmentPool), omitsDigest: request.OmitDigest,
	}
	p.upload.Placement = request.Placement
	p.space = reservation{stager: stager, declaredSize: request.DeclaredSize, maxSize: request.DeclaredSize}
	if request.Placement != nil {
		p.space.maxSize = int64(stripesPerBlob) * erasure.StripeSize
	}
	defer p.space.releaseSpace()
	defer p.stripeBuffers.returnToPool()
	defer p.fragmentBuffers.returnToPool()
	defer context.AfterFunc(ctx, func() { p.upload.Cancel(ctx.Err()) })()

	hashed, finished := make(chan history.ETag), make(chan error, 1)
	go func() { hashed <- p.hashStripes(request.ComputeMD5) }()
	if err := p.readStripes(ctx, request.Body); err != nil {
		p.upload.Cancel(err)
	}
	close(p.unhashed)
	p.upload.Finish(func(err error) { finished <- err })
	etag, err := <-hashed, cmp.Or(<-finished, ctx.Err())
	b.Blobs = p.upload.GetBlobs()
	runtime.AddCleanup(b, func(dropped StagedBody) { dropped.ForgetBlobs(stager) }, *b)
	return etag, err
}

// ForgetBlobs ends the renewal of a body that is committed or abandoned.
func (b *StagedBody) ForgetBlobs(stager *staging.Stager) {
	for _, blob := range b.Blobs {
		stager.ForgetBlob(blob.GetAllocation(b.Allocation), blob.ID)
	}
	if b.ReleaseRanges != nil {
		b.ReleaseRanges()
	}
}

func (p *pipeline) readStripes(ctx context.Context, body io.Reader) error {
	admitted := make(chan error, 1)
	for ctx.Err() == nil {
		buffer := p.stripeBuffers.acquireBuffer()
		length, isLast, err := FillBuffer(body, *buffer)
		if err != nil || length == 0 {
			p.stripeBuffers.releaseBuffer(buffer)
			return err
		}
		p.body.Size += int64(length)
		read := bodyStripe{buffer: buffer, data: (*buffer)[:length], digest: make(chan history.ContentDigest, 1)}
		var added *staging.Stripe
		p.upload.AddStripe(length, func(stripe *staging.Stripe, err error) {
			if added = stripe; err == nil {
				go p.encodeStripe(stripe, read)
			}
			admitted <- err
		})
		if err := <-admitted; err != nil {
			return err
		}
		p.unhashed <- read
		if added.Index == 0 {
			if err := p.space.moveToBlob(ctx, added, p.body.Size-int64(length)); err != nil {
				return err
			}
		}
		if isLast {
			break
		}
	}
	return nil
}

func (p *pipeline) encodeStripe(stripe *staging.Stripe, read bodyStripe) {
	// A small stripe gets an allocation of its own size: a batch stages many at once.
	buffer, release := new([]byte), func() {}
	if len(read.data) > erasure.InlineLimit {
		buffer, release = p.fragmentBuffers.acquireBuffer(), func() { p.fragmentBuffers.releaseBuffer(buffer) }
	}
	fragments := erasure.EncodeInto(*buffer, stripe.Blob, stripe.Index, read.data)
	stripe.Send(&fragments, release)
	if !p.omitsDigest {
		read.digest <- sha256.Sum256(read.data)
	}
	close(read.digest)
}

// hashStripes also releases each stripe's buffer.
func (p *pipeline) hashStripes(computeMD5 bool) history.ETag {
	digest := md5.New()
	var stripeDigests []history.ContentDigest
	for stripe := range p.unhashed {
		if computeMD5 {
			digest.Write(stripe.data)
		} else {
			checksum := xxh3.Hash128(stripe.data).Bytes()
			digest.Write(checksum[:])
		}
		stripeDigests = append(stripeDigests, <-stripe.digest)
		p.stripeBuffers.releaseBuffer(stripe.buffer)
	}
	if !p.omitsDigest {
		p.body.Digest = history.CombineDigests(stripeDigests)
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
