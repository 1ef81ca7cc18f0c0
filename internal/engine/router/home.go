package router

import (
	"fmt"
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// home is a process that coordinates forwarded writes. Exactly one field is set.
type home struct {
	gateway cluster.GatewayID
	node    cluster.NodeID
}

func (h home) String() string {
	if h.node != 0 {
		return fmt.Sprint("node ID ", h.node)
	}
	return fmt.Sprint("gateway ID ", h.gateway)
}

func (r *Router) isSelf(h home) bool { return h.node == 0 && h.gateway == r.config.Self }

// rankHomes iterates over the allocation's homes in order of preference. For a Go client, the members follow the gateways.
func (r *Router) rankHomes(allocation cluster.AllocationID) iter.Seq[home] {
	return func(yield func(home) bool) {
		for gateway := range rankGateways(r.config.GetMap().Gateways, r.config.Self, allocation) {
			if !yield(home{gateway: gateway}) {
				return
			}
		}
		group := r.config.Environment.Directory.GetGroup(allocation.Group)
		if group == nil || !r.isGoClient() {
			return
		}
		firstSlot := computeScore(allocation, 0) % cluster.MemberCount
		for offset := range uint64(cluster.MemberCount) {
			if !yield(home{node: group.Members[(firstSlot+offset)%cluster.MemberCount].Node}) {
				return
			}
		}
	}
}

func (r *Router) sendRequest(h home, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if h.node != 0 {
		r.config.Environment.Transport.Call(h.node, class, request, reply, done)
	} else {
		r.config.Gateways.Call(h.gateway, class, request, reply, done)
	}
}
