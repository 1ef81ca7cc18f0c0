package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestRoundAwaitsTheAnswerAfterASearchTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, lost := newReportCollector(), []api.LostBlobs{{}}
		requests := map[cluster.NodeID]*api.ReportRequest{1: {LostBlobs: lost}, 2: {LostBlobs: lost}}
		rounds := make(chan *Round, 1)
		go func() { rounds <- collector.CollectReports(t.Context(), requests) }()
		synctest.Wait()
		collector.AddReport(1, &api.ReportSubmission{Round: requests[1].Round})
		time.Sleep(api.LostBlobSearchTimeout + minRoundTimeout/2)
		collector.AddReport(2, &api.ReportSubmission{Round: requests[2].Round})
		require.Len(t, (<-rounds).Reports, len(requests))
	})
}
