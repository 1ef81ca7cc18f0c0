package gateway

import (
	"net"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// countTraffic follows a request. One of S3 stands for one to each member, because the gateway sends those under its own name.
func (h *handler) countTraffic(r *request) {
	counter := h.control.GetTrafficCounter()
	if !counter.IsActive() || !r.isAuthenticated {
		return
	}
	flow := api.Flow{KeyID: r.accessKey.ID}
	if api.ValidateAllocationName(r.bucket) == nil {
		flow.Allocation = r.bucket
	}
	flow.Host, _, _ = net.SplitHostPort(r.GetPeerAddress()) // The address of a TCP connection has a port.
	counter.AddRequests(flow, cluster.MemberCount, max(r.ContentLength, 0)+r.sentByteCount, cluster.MemberCount*time.Since(r.startTime))
}
