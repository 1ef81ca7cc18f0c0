package gateway

import "net/http"

// DefaultMaxRequests bounds the memory of the admitted requests, including the slow ones that have outlasted admissionLease.
const DefaultMaxRequests = 4096

const (
	// An upload counts as one further request for each bytesPerRequest of its first maxBufferedBytes, because it holds buffers.
	bytesPerRequest  = 8 << 20
	maxBufferedBytes = 64 << 20

	maxConnections = 32 << 10
)

var errSlowDown = &apiError{
	http.StatusServiceUnavailable, "SlowDown", "too many requests are in progress for this bucket; repeat the request after a delay",
}

// serveWithinLimit refuses an authorized request, before its body is read, if it waits too long or its bucket has used its share.
func (h *handler) serveWithinLimit(r *request, route *route) error {
	bucket, cost := r.bucket, 1+min(max(r.ContentLength, 0), maxBufferedBytes)/bytesPerRequest
	if r.ContentLength < 0 {
		cost += maxBufferedBytes / bytesPerRequest
	}
	if r.allocation == nil {
		// No grant on the bucket was checked, so the key gets a share of its own. No bucket's name has a slash.
		bucket = "/" + r.accessKey.ID
	}
	ticket, err := h.admission.admitRequest(r, bucket)
	if err != nil {
		return err
	}
	defer h.admission.requests.Release(ticket)
	if !h.requestLimiter.TryAcquire(bucket, cost) {
		return errSlowDown
	}
	defer h.requestLimiter.Release(bucket, cost)
	if r.isWrite() {
		return h.serveWrite(r, route)
	}
	return route.serve(h, r)
}
