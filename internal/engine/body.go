package engine

import (
	"fmt"
	"io"
	"slices"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// initialHeadSize is the first buffer for a body of unknown size.
const initialHeadSize = 8 << 10

// bodyReader enforces the declared size of a body, and marks the errors of its source.
type bodyReader struct {
	source       io.Reader
	declaredSize int64
	size         int64
	isEOF        bool
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.isEOF {
		return 0, io.EOF
	}
	readCount, err := r.source.Read(buffer)
	r.size += int64(readCount)
	// Only io.EOF itself is a regular end; a wrapped one reports a truncation.
	r.isEOF = err == io.EOF
	if err != nil && !r.isEOF {
		return readCount, fmt.Errorf("read body: %w", err)
	}
	if err := checkSize(r.size, r.declaredSize, r.isEOF); err != nil {
		return readCount, err
	}
	return readCount, err
}

func checkSize(size, declaredSize int64, isComplete bool) error {
	switch {
	case declaredSize > 0 && size > declaredSize:
		return fmt.Errorf("%w: more than %d bytes", ErrSizeMismatch, declaredSize)
	case isComplete && size < declaredSize:
		return fmt.Errorf("%w: %d bytes instead of %d", ErrSizeMismatch, size, declaredSize)
	case size > history.MaxFileSize:
		return MakeInvalidError("body exceeds the limit of %d bytes", history.MaxFileSize)
	default:
		return nil
	}
}

// readHead reads until the body ends or proves too large to be inline.
func (r *bodyReader) readHead() (head []byte, isComplete bool, err error) {
	if r.declaredSize > erasure.InlineLimit {
		return nil, false, nil
	}
	capacity := int(r.declaredSize)
	if sized, hasLength := r.source.(interface{ Len() int }); hasLength && capacity <= 0 {
		capacity = max(sized.Len(), 0)
	} else if capacity <= 0 {
		capacity = initialHeadSize
	}
	for ; len(head) <= erasure.InlineLimit; capacity = max(4*capacity, initialHeadSize) {
		// The extra byte leaves space for the read that returns io.EOF.
		end := min(capacity, erasure.InlineLimit) + 1
		head = slices.Grow(head, end-len(head))
		readCount, isEOF, err := transfer.FillBuffer(r, head[len(head):end])
		head = head[:len(head)+readCount]
		if err != nil || isEOF {
			return head, len(head) <= erasure.InlineLimit, err
		}
	}
	return head, false, nil
}
