package router

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// route is the destination of one attempt.
type route struct {
	// home is Config.Self for the local coordinator.
	home wire.Home
	// displaced is a home that the members should not name, or zero.
	displaced wire.Home
	// hasPassedHome means that a preferred home is suspected.
	hasPassedHome bool
}

func (w *routedWrite) chooseRoute(now time.Duration) route {
	r, hint := w.router, w.entry.getHolder(now)
	if isOnlyWriter := r.isGoClient() && hint == nil && w.attemptCount == 0; isOnlyWriter {
		return route{}
	}
	// Many hung homes in a row would use up the write's time.
	isSearchTooLong := w.firstBypassAt != 0 && now-w.firstBypassAt >= idlePeriod
	// A member takes the ballot from a holder that this process cannot reach. A Go client's own ballot is held by no member.
	prefersMembers := isSearchTooLong && (r.isGoClient() || w.hasYielded)
	chosen := w.findUsableHome(hint, now, prefersMembers)
	// Two homes have found no quorum, and this process may be the one that reaches it.
	isLastAttempt := w.quorumFailureCount == maxQuorumFailures-1 && w.failedHome != r.config.Self
	if (isSearchTooLong && !prefersMembers) || isLastAttempt {
		chosen.home = r.config.Self
	}
	return chosen
}

// needsQuorumContact reports whether the next attempt would be that of one among the many Go clients of a busy allocation.
func (w *routedWrite) needsQuorumContact(now time.Duration) bool {
	hint := w.entry.getHolder(now)
	return w.quorumFailureCount == maxQuorumFailures-1 && w.router.isGoClient() && hint != nil && hint.isBusy
}

// awaitQuorumContact delays that attempt, which two homes have failed by failedAt, until this process reaches a write quorum.
// If that takes long, the members were down for everyone, and the write starts again at its home.
func (w *routedWrite) awaitQuorumContact(failedAt time.Duration) {
	now := w.router.getElapsed()
	hasContact := w.findQuorumContact() > max(failedAt-coordinator.ContactDelay, 0)
	if !hasContact && now < w.Deadline && w.cancelCause == nil {
		w.resumeAfter(checkInterval, func() { w.awaitQuorumContact(failedAt) })
		return
	}
	if now-failedAt >= coordinator.ContactDelay {
		w.quorumFailureCount, w.failedHome = 0, wire.Home{}
	}
	w.retryWrite(now)
}

// endFallback follows any attempt at home that has yielded to holder. The members hear from that
// holder, so it has a quorum whatever it reported earlier, and the local coordinator would only yield again.
func (w *routedWrite) endFallback(home, holder wire.Home) {
	if holder.IsZero() {
		return
	}
	w.hasYielded, w.quorumFailureCount = w.hasYielded || home == w.router.config.Self, min(w.quorumFailureCount, 1)
	if holder == w.Submission.Displaced {
		w.protectedHome = holder
	}
	if holder == w.failedHome {
		w.failedHome = wire.Home{}
	}
}

// findUsableHome probes each home that it passes over, so that the home regains its writes when it recovers.
func (w *routedWrite) findUsableHome(hint *holderHint, now time.Duration, prefersMembers bool) route {
	r := w.router
	chosen := route{home: r.config.Self, displaced: w.failedHome}
	var first wire.Home
	for home := range r.rankHomes(w.Allocation, hint, now, prefersMembers) {
		if home == first || home == w.failedHome {
			continue
		}
		if home != r.config.Self && r.getPeer(home).isSuspected() {
			r.probeHome(home)
			chosen.hasPassedHome = chosen.hasPassedHome || first.IsZero()
			// A recent suspicion displaces nothing: members that still hear from the home are better evidence than one timeout.
			if isFirstDisplaced := chosen.displaced == w.failedHome; isFirstDisplaced && r.getPeer(home).isHung(now) {
				chosen.displaced = home
			}
			continue
		}
		if first.IsZero() {
			first, chosen.home = home, home
		}
		// Members that name a holder in spite of a displacement are protecting its tenure.
		if delay, age := r.getDelay(first, now); delay < minStarvedDelay || age >= delayLifetime || first == w.protectedHome {
			break
		}
		if home != first {
			return r.avoidStarvedHome(chosen, home, now)
		}
	}
	return chosen
}

// avoidStarvedHome returns chosen, unless its home is far more delayed than next.
// Only a probe finds that out, because each of thousands of origins would otherwise move the ballot once.
func (r *Router) avoidStarvedHome(chosen route, next wire.Home, now time.Duration) route {
	if next.Gateway == 0 {
		return chosen
	}
	delay, age := r.getDelay(chosen.home, now)
	nextDelay, nextAge := r.getDelay(next, now)
	if nextAge >= delayLifetime {
		r.probeHome(next)
	}
	if age >= starvationLifetime || nextAge >= delayLifetime || delay < starvedFactor*nextDelay {
		return chosen
	}
	if chosen.home != r.config.Self {
		r.probeHome(chosen.home)
	}
	return route{home: next, displaced: chosen.home}
}

// rankHomes iterates over the allocation's homes in order of preference. For a Go client, the members follow the gateways.
func (r *Router) rankHomes(allocation cluster.AllocationID, hint *holderHint, now time.Duration, prefersMembers bool) iter.Seq[wire.Home] {
	return func(yield func(wire.Home) bool) {
		if r.isHintUsable(hint, now) && !yield(hint.home) {
			return
		}
		// Gateways that cannot reach each other would displace each other forever. A member is a home that all of them reach.
		// The clients of a busy allocation would overload that member, so they first try a displacement by the next gateway.
		isPartitioned := hint != nil && hint.wasSuspected && r.getPeer(hint.home).isHung(now) && (!hint.isBusy || !r.isGoClient())
		isPartitioned = isPartitioned || prefersMembers
		if !isPartitioned {
			for gateway := range rankGateways(r.config.ListGateways(), r.config.Self.Gateway, allocation) {
				if !yield(wire.Home{Gateway: gateway}) {
					return
				}
			}
		}
		group := r.env.Directory.GetGroup(allocation.Group)
		if mayUseMembers := r.isGoClient() || isPartitioned; group == nil || !mayUseMembers {
			return
		}
		firstSlot := computeScore(allocation, 0) % cluster.MemberCount
		for _, member := range slices.Concat(group.Members[firstSlot:], group.Members[:firstSlot]) {
			if !yield(wire.Home{Node: member.Node}) {
				return
			}
		}
	}
}

// rankGateways iterates over self and the gateways that are up, in the allocation's
// rendezvous order. Each step costs one pass, and nearly every write takes only the first.
func rankGateways(gateways []cluster.Gateway, self cluster.GatewayID, allocation cluster.AllocationID) iter.Seq[cluster.GatewayID] {
	return func(yield func(cluster.GatewayID) bool) {
		for bound := uint64(math.MaxUint64); ; {
			var best cluster.GatewayID
			var bestScore uint64
			for index := range gateways {
				gateway := &gateways[index]
				isCandidate, score := gateway.Up || gateway.ID == self, computeScore(allocation, gateway.ID)
				if isCandidate && score < bound && score >= bestScore {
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
