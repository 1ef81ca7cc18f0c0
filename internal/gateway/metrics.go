package gateway

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/base/security"
)

// operation is a class of S3 calls.
type operation int

const (
	operationGet operation = iota
	operationHead
	operationPut
	operationDelete
	operationList
	operationOther
	operationCount
)

var operationLabels = [operationCount]string{"get", "head", "put", "delete", "list", "other"}

// countedStatuses has every status of an apiError, so that each series exists before its first error.
var countedStatuses = [...]int{400, 403, 404, 409, 412, 416, 500, 501, 503, 507}

// metrics implements monitoring.Source.
type metrics struct {
	latencies [operationCount]latency.Histogram
	// errorCounts is indexed by HTTP status.
	errorCounts [600]atomic.Uint64
	// certificate is nil without HTTPS.
	certificate        *security.HTTPSCertificate
	getSchedulingDelay func() time.Duration
	admission          *admission
}

func classifyRequest(r *request) operation {
	switch {
	case r.key == "" && r.Method == http.MethodGet:
		return operationList
	case r.key == "":
		return operationOther
	}
	switch r.Method {
	case http.MethodGet:
		return operationGet
	case http.MethodHead:
		return operationHead
	case http.MethodPut:
		return operationPut
	case http.MethodDelete:
		return operationDelete
	default:
		return operationOther
	}
}

func (m *metrics) recordDuration(r *request) {
	m.latencies[classifyRequest(r)].AddDuration(time.Since(r.startTime))
}

func (m *metrics) newSampler() *latency.Sampler {
	histograms := map[string]*latency.Histogram{}
	for index, label := range operationLabels {
		histograms[label] = &m.latencies[index]
	}
	return latency.NewSampler(histograms)
}

// IsReady is always true, because the monitor gets m once the S3 port is open.
func (m *metrics) IsReady() bool { return true }

func (m *metrics) WriteMetrics(w monitoring.Writer) {
	if m.certificate != nil {
		expiry := m.certificate.LoadLeaf().NotAfter
		w.WriteGauge("gateway_certificate_expiry_timestamp_seconds", "Time at which the S3 certificate expires.", float64(expiry.Unix()))
	}
	w.WriteGauge("gateway_scheduling_delay_seconds", "Mean lateness of the gateway's timers.", m.getSchedulingDelay().Seconds())
	w.WriteGauge("gateway_queued_requests", "S3 requests that wait for admission.", float64(m.admission.requests.GetLoad().WaitingCount))
	for index, label := range operationLabels {
		w.WithLabel("operation", label).WriteHistogram("gateway_request_duration_seconds",
			"Duration of S3 requests, with the transfer of their bodies.", &m.latencies[index])
	}
	for _, status := range countedStatuses {
		w.WithLabel("status", strconv.Itoa(status)).WriteCounter("gateway_errors_total", "S3 error responses, by HTTP status.",
			m.errorCounts[status].Load())
	}
}
