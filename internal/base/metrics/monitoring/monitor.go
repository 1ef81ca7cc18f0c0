// Package monitoring serves a process's Prometheus metrics and its health endpoints.
//
// They have no authentication, so every label value must be a constant: never the name of a process, allocation,
// file or key. Values are read during a scrape, so an idle process does no work.
package monitoring

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxScrapeCount bounds the concurrent scrapes. A further one gets 503.
const maxScrapeCount = 4

// Source is the running service of a process.
type Source interface {
	// IsReady reports whether the service can answer requests.
	IsReady() bool
	WriteMetrics(Writer)
}

// Monitor is safe for concurrent use. The zero value describes a process that is starting.
type Monitor struct {
	source     atomic.Pointer[Source]
	isStopping atomic.Bool
}

// SetSource ends the start-up. It does nothing on a nil Monitor.
func (m *Monitor) SetSource(source Source) {
	if m != nil {
		m.source.Store(&source)
	}
}

// MarkStopping makes the process unready for the rest of its life.
func (m *Monitor) MarkStopping() { m.isStopping.Store(true) }

const stateReady = "ready"

func (m *Monitor) getState() string {
	switch source := m.source.Load(); {
	case m.isStopping.Load():
		return "stopping"
	case source == nil:
		return "starting"
	case !(*source).IsReady():
		return "not ready"
	default:
		return stateReady
	}
}

// NewHandler serves /livez, /readyz and /metrics.
func (m *Monitor) NewHandler(role, version string) http.Handler {
	// A process that is never scraped does not pay for the registry.
	getMetricsHandler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
			collector{m, role, version})
		// A gzip writer needs about 1 MiB, and the response has about 15 KiB.
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount, DisableCompression: true})
	})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) { getMetricsHandler().ServeHTTP(w, r) })
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		state := m.getState()
		if state != stateReady {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, state)
	})
	return mux
}

type collector struct {
	*Monitor
	role, version string
}

// Describe sends nothing, because the set of metrics grows when the source is set.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	w := Writer{output: output}
	w.WithLabel("role", c.role).WithLabel("version", c.version).WriteGauge("build_info", "Always 1.", 1)
	w.WriteFlag("ready", "1 if /readyz succeeds.", c.getState() == stateReady)
	if source := c.source.Load(); source != nil {
		(*source).WriteMetrics(w)
	}
}
