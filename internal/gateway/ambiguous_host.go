package gateway

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// hostLookupInterval is how long a part of a host name counts as no bucket's name, unless the cache learns otherwise.
	hostLookupInterval = 10 * time.Second
	// hostLookupTimeout bounds the delay of an admin's request while the controllers are down.
	hostLookupTimeout = 500 * time.Millisecond
)

// refuseAmbiguousHost refuses a request to a host outside the domains that starts with the name of another of the key's buckets.
// Its sender may mean virtual-host style, and the first part of its key would then select the wrong bucket.
func (h *handler) refuseAmbiguousHost(r *request) error {
	host := strings.ToLower(getHostName(r.Host))
	if _, err := netip.ParseAddr(host); err == nil || r.bucket == "" || findHostBucket(host, h.domains) != "" ||
		slices.ContainsFunc(h.domains, func(domain string) bool { return strings.EqualFold(domain, host) }) {
		return nil
	}
	for index, character := range host {
		if name := host[:index]; character == '.' && name != r.bucket && h.isBucketOfKey(r, name) {
			return newBadRequest("InvalidRequest", "host %q may name bucket %q, but the path names bucket %q: "+
				"start the gateway with --domain %s for virtual-host style, or with --domain %s for path style",
				host, name, r.bucket, host[index+1:], host)
		}
	}
	return nil
}

func (h *handler) isBucketOfKey(r *request, name string) bool {
	if !r.accessKey.Admin {
		return api.HasGrantOnName(r.accessKey, name)
	}
	if h.control.HasCachedAllocation(name) {
		return true
	}
	if lookupTime, isFound := h.absentHostBuckets.Load(name); isFound && r.startTime.Sub(lookupTime.(time.Time)) < hostLookupInterval {
		return false
	}
	ctx, cancel := context.WithDeadline(r.ctx, r.startTime.Add(hostLookupTimeout))
	defer cancel()
	_, err := h.control.ResolveAllocation(ctx, name)
	if err != nil {
		h.absentHostBuckets.Store(name, r.startTime)
	}
	return err == nil
}
