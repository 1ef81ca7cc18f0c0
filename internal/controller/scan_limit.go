package controller

import (
	"context"
	"runtime"

	"github.com/picoleta/ostraka/internal/control"
)

// coresPerScan leaves most cores to heartbeats, lookups and writes.
const coresPerScan = 4

// scanLimiter queues the pages of gateways' scans. After a bulk creation, every gateway loads the whole catalog at the same time.
type scanLimiter chan struct{}

func newScanLimiter() scanLimiter {
	return make(scanLimiter, max(1, runtime.GOMAXPROCS(0)/coresPerScan))
}

// isForOneKey reports whether request is an S3 user's listing of buckets, which must not wait behind the scans.
func isForOneKey(request any) bool {
	query, isQuery := request.(*control.AllocationQuery)
	return isQuery && query.VisibleTo != ""
}

// runPage calls serve, for a gateway only once a slot is free.
func (l scanLimiter) runPage(ctx context.Context, from caller, serve func()) error {
	if from.kind == gateways {
		select {
		case l <- struct{}{}:
			defer func() { <-l }()
		case <-ctx.Done():
			return control.NewError(control.ErrUnavailable, "controller is busy with the scans of other gateways")
		}
	}
	serve()
	return nil
}
