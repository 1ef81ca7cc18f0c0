// Package server is the control plane's server: the registry of nodes and
// gateways, placement groups, the catalog, access keys and status.
//
// Each controller embeds a member of etcd, mirrors all of its keys in memory,
// and serves reads from the mirror. The controller whose member leads etcd also
// serves writes, heartbeats and status; the others refer clients to it. Safety
// does not depend on there being one leader, because every write is a
// compare-and-swap on the state that it was computed from.
package server
