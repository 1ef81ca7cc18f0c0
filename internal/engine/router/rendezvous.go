package router

import (
	"iter"
	"math"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// rankGateways iterates over self and the gateways that are up, in the allocation's
// rendezvous order. Each step costs one pass, and nearly every write takes only the first.
func rankGateways(gateways []cluster.Gateway, self cluster.GatewayID, allocation cluster.AllocationID) iter.Seq[cluster.GatewayID] {
	return func(yield func(cluster.GatewayID) bool) {
		for bound := uint64(math.MaxUint64); ; {
			var best cluster.GatewayID
			var bestScore uint64
			for index := range gateways {
				gateway := &gateways[index]
				if score := computeScore(allocation, gateway.ID); (gateway.Up || gateway.ID == self) && score < bound && score >= bestScore {
					best, bestScore = gateway.ID, score
				}
			}
			if best == 0 || !yield(best) {
				return
			}
			bound = bestScore
		}
	}
}

// computeScore is the SplitMix64 finalizer. It is a bijection, so the gateways of an allocation have distinct scores.
func computeScore(allocation cluster.AllocationID, gateway cluster.GatewayID) uint64 {
	score := allocation.HashSerial() ^ uint64(gateway)
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}
