package server

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const spaceReportInterval = time.Second

// reportSpace runs apart from the heartbeats that carry its result, because a sample blocks while the filesystem hangs.
func (s *server) reportSpace(ctx context.Context) {
	for {
		s.control.SetLowOnSpace(s.disk.store.GetSpaceLevel() != kv.SpaceAvailable)
		select {
		case <-ctx.Done():
			return
		case <-time.After(spaceReportInterval):
		}
	}
}
