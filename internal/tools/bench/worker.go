package bench

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// worker performs one operation at a time and checks its answers.
type worker struct {
	workload *workload
	checkers []*checker
	store    store
	random   *rand.Rand
	// skipsMD5 is set for a store whose ETags are not digests.
	skipsMD5 bool

	putBuffer []byte
	verifier  verifier
	listing   []fileEntry
}

// outcome is the result of an operation with its retries.
type outcome struct {
	// err is nil, a legal conflict, a violation or the last failure.
	err        error
	isAbsent   bool
	byteCount  int64
	retryCount int
}

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// retryUntil calls attempt until it gives a definite result or the deadline passes. The first retry is immediate.
func (w *worker) retryUntil(ctx context.Context, deadline time.Time, attempt func() outcome) outcome {
	result := outcome{err: errors.New("timeout before a worker was free to send the request")}
	for retryCount, delay := 0, time.Duration(0); time.Now().Before(deadline); retryCount++ {
		result = attempt()
		result.retryCount = retryCount
		isRetryable := errors.Is(result.err, client.ErrUnavailable) || errors.Is(result.err, client.ErrOutcomeUnknown)
		if !isRetryable || !wait.Sleep(ctx, min(delay/2+rand.N(delay/2+1), time.Until(deadline))) {
			break
		}
		delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
	}
	return result
}

// createAllocation succeeds if the allocation exists.
func (w *worker) createAllocation(ctx context.Context, allocation uint32) error {
	call := request{allocation: w.workload.allocationNames[allocation], deadline: time.Now().Add(w.workload.config.Timeout)}
	err := w.retryUntil(ctx, call.deadline, func() outcome { return outcome{err: w.store.createAllocation(ctx, call)} }).err
	if err != nil && !errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("create allocation %q: %w", call.allocation, err)
	}
	return nil
}

// performOperation runs operation on target. Its timeout counts from intendedTime.
func (w *worker) performOperation(ctx context.Context, operation Operation, target location, intendedTime time.Time) outcome {
	call := request{
		allocation: w.workload.allocationNames[target.allocation],
		keyIndex:   w.workload.drawKeyIndex(w.random, target.allocation),
		deadline:   intendedTime.Add(w.workload.config.Timeout),
	}
	var size int64
	if operation == Put {
		size = w.workload.drawSize(w.random)
	}
	if operation == List {
		call.path = w.workload.formatDirectory(target.path)
	} else {
		call.path = w.workload.formatPath(target.path)
	}
	result := w.retryUntil(ctx, call.deadline, func() outcome {
		switch operation {
		case Put:
			return w.attemptPut(ctx, call, target, size)
		case Delete:
			return w.attemptDelete(ctx, call, target)
		default:
			return w.attemptRead(ctx, call, target, operation)
		}
	})
	if result.err != nil {
		result.err = fmt.Errorf("%v %s/%s: %w", operation, call.allocation, call.path, result.err)
	}
	return result
}

func (w *worker) attemptPut(ctx context.Context, call request, target location, size int64) outcome {
	checker := w.checkers[target.allocation]
	put, described := checker.beginWrite(target.path, false, size)
	body := content{header: described.encode(), size: size}
	// Only a small file's ETag is its MD5 through every interface. A large file must keep the ETag that its put returned.
	if size <= erasure.InlineLimit {
		w.putBuffer = slices.Grow(w.putBuffer[:0], int(size))[:size]
		body.fillBuffer(w.putBuffer, 0)
		body.data = w.putBuffer
		if !w.skipsMD5 {
			sum := md5.Sum(body.data)
			checker.setETag(put, hex.EncodeToString(sum[:]))
		}
	}
	etag, err := w.store.putFile(ctx, call, &body)
	return outcome{err: checker.endWrite(target.path, put, etag, err), byteCount: size}
}

func (w *worker) attemptDelete(ctx context.Context, call request, target location) outcome {
	checker := w.checkers[target.allocation]
	deletion, _ := checker.beginWrite(target.path, true, 0)
	return outcome{err: checker.endWrite(target.path, deletion, "", w.store.deleteFile(ctx, call))}
}

func (w *worker) attemptRead(ctx context.Context, call request, target location, operation Operation) outcome {
	checker := w.checkers[target.allocation]
	active := checker.beginRead(target.path)
	defer checker.endRead(active)
	var file fileEntry
	var err error
	switch operation {
	case Get:
		w.verifier.reset()
		if file, err = w.store.getFile(ctx, call, &w.verifier); err == nil {
			return outcome{err: checker.checkContent(active, file, &w.verifier), byteCount: file.size}
		}
	case Stat:
		if file, err = w.store.statFile(ctx, call); err == nil {
			return outcome{err: checker.checkMetadata(active, observation{exists: true, size: file.size, etag: file.etag})}
		}
	default:
		if w.listing, err = w.store.listFiles(ctx, call, w.listing[:0]); err == nil {
			err = checker.checkListing(active, call.path, w.listing)
		}
		return outcome{err: err}
	}
	if isFileAbsent(err) {
		return outcome{err: checker.checkMetadata(active, observation{}), isAbsent: true}
	}
	return outcome{err: err}
}
