package server

import (
	"context"
	"runtime"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// coresPerScan leaves most cores to heartbeats, lookups and writes.
const coresPerScan = 4

// scanLimiter queues the pages of gateways' scans. After a bulk creation, every gateway loads the whole catalog at the same time.
type scanLimiter chan struct{}

func newScanLimiter() scanLimiter {
	return make(scanLimiter, max(1, runtime.GOMAXPROCS(0)/coresPerScan))
}

// isGatewayScan reports whether request must wait for the scanLimiter.
// An S3 user's listing of buckets has VisibleTo, and must not wait behind the scans.
func isGatewayScan(from caller, request any) bool {
	switch request := request.(type) {
	case *api.AllocationQuery:
		return from.kind == gateways && request.VisibleTo == ""
	case *api.KeyQuery:
		return from.kind == gateways
	default:
		return false
	}
}

// runPage calls serve once a slot is free.
func (l scanLimiter) runPage(ctx context.Context, serve func()) error {
	select {
	case l <- struct{}{}:
		defer func() { <-l }()
	case <-ctx.Done():
		return api.NewError(api.ErrUnavailable, "controller is busy with the scans of other gateways")
	}
	serve()
	return nil
}
