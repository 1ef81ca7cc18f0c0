package monitoring

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/metrics/latency"
)

type fakeSource struct {
	isReady   bool
	histogram latency.Histogram
}

func (s *fakeSource) IsReady() bool { return s.isReady }

func (s *fakeSource) WriteMetrics(w Writer) {
	w.WithLabel("operation", "put").WriteHistogram("duration_seconds", "Duration.", &s.histogram)
}

func requireResponse(t *testing.T, handler http.Handler, path string, expectedStatus int, expectedLines ...string) {
	t.Helper()
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	require.Equal(t, expectedStatus, response.Code)
	for _, line := range expectedLines {
		require.Contains(t, "\n"+response.Body.String(), "\n"+line+"\n")
	}
}

func TestReadinessFollowsTheLifecycle(t *testing.T) {
	monitor, source := new(Monitor), new(fakeSource)
	handler := monitor.NewHandler("node", "v1")
	requireResponse(t, handler, "/livez", http.StatusOK)
	requireResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "starting")
	requireResponse(t, handler, "/metrics", http.StatusOK, "ostraka_ready 0", `ostraka_build_info{role="node",version="v1"} 1`)
	monitor.SetSource(source)
	requireResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "not ready")
	source.isReady = true
	requireResponse(t, handler, "/readyz", http.StatusOK, "ready")
	monitor.MarkStopping()
	requireResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "stopping")
	requireResponse(t, handler, "/livez", http.StatusOK)
}

func TestHistogramBucketsAreCumulative(t *testing.T) {
	monitor, source := new(Monitor), new(fakeSource)
	monitor.SetSource(source)
	for _, duration := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		source.histogram.AddDuration(duration)
	}
	requireResponse(t, monitor.NewHandler("node", "v1"), "/metrics", http.StatusOK,
		`ostraka_duration_seconds_bucket{operation="put",le="0.0007"} 0`, `ostraka_duration_seconds_bucket{operation="put",le="0.001"} 1`,
		`ostraka_duration_seconds_bucket{operation="put",le="10"} 2`, `ostraka_duration_seconds_bucket{operation="put",le="+Inf"} 3`,
		`ostraka_duration_seconds_sum{operation="put"} 61.001`)
}
