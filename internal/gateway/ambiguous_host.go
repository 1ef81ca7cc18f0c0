package gateway

import (
	"net/netip"
	"slices"
	"strings"
)

// refuseAmbiguousHost refuses a host name that is not known to be the gateway's own. Its sender may mean
// virtual-host style, and the first part of the object's key would then be read as a bucket.
func (h *handler) refuseAmbiguousHost(r *request) error {
	host := getHostName(r.Host)
	_, parent, hasParent := strings.Cut(host, ".")
	if !hasParent || findHostBucket(host, h.domains) != "" || h.isOwnHost(host) {
		return nil
	}
	return newBadRequest("InvalidRequest", "the gateway does not know the host name %.255q, which may include a bucket: "+
		"start it with --domain %.255s for path style, or with --domain %.255s for virtual-host style", host, host, parent)
}

// isOwnHost ignores the certificate's wildcards, which cover the names of buckets too.
func (h *handler) isOwnHost(host string) bool {
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	if slices.ContainsFunc(h.ownHosts, isHost) {
		return true
	}
	if certificate := h.metrics.certificate; certificate != nil && slices.ContainsFunc(certificate.LoadLeaf().DNSNames, isHost) {
		return true
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}

func listOwnHosts(config *Config) []string {
	return append(slices.Clone(config.Domains), getHostName(config.ListenAddress), getHostName(config.ForwardAdvertiseAddress))
}
