package s3clients

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// metadataCaseWriter restores the lowercase names of user metadata, which only Go's proxy changes.
type metadataCaseWriter struct{ http.ResponseWriter }

func (w metadataCaseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w metadataCaseWriter) WriteHeader(status int) {
	header := w.Header()
	for name, values := range header {
		if strings.HasPrefix(name, "X-Amz-Meta-") {
			delete(header, name)
			header[strings.ToLower(name)] = values
		}
	}
	w.ResponseWriter.WriteHeader(status)
}

// startLoadBalancer returns the endpoint of a reverse proxy that pools its connections, and uses the gateways in turn.
// As docs/s3.md asks, a closed connection does not cancel a complete request.
func startLoadBalancer(t *testing.T, gateways []string) (endpoint string) {
	var requestCount atomic.Uint64
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true, ExpectContinueTimeout: time.Minute}
	proxy := &httputil.ReverseProxy{Transport: transport, FlushInterval: -1, Rewrite: func(r *httputil.ProxyRequest) {
		index := requestCount.Add(1) % uint64(len(gateways))
		r.Out.URL.Scheme, r.Out.URL.Host, _ = strings.Cut(gateways[index], "://")
		r.SetXForwarded()
	}}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// With a context that cannot end, the proxy would watch the connection itself.
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		defer cancel()
		proxy.ServeHTTP(metadataCaseWriter{response}, request.WithContext(ctx))
	}))
	t.Cleanup(server.Close)
	t.Cleanup(transport.CloseIdleConnections)
	return server.URL
}
