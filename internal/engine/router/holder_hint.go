package router

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// busyPeriod replaces idlePeriod for a busy allocation, whose clients mostly write seconds apart. Each read and each forwarded
// write renews or ends the hint. One that is outdated costs a write the way through a home.
const busyPeriod = time.Minute

// holderHint says that another coordinator is writing. home is zero if that one takes no forwarded writes.
type holderHint struct {
	home      wire.Home
	expiresAt time.Duration
	// wasSuspected means that members still heard from home while this process did not.
	wasSuspected bool
	// isBusy means that the hint lasts for busyPeriod.
	isBusy bool
}

// getHolder returns nil unless a hint is in force.
func (e *entry) getHolder(now time.Duration) *holderHint {
	if hint := e.holder.Load(); hint != nil && now < hint.expiresAt {
		return hint
	}
	return nil
}

// extendHolder makes hint last for idlePeriod from now, unless another has replaced it.
func (e *entry) extendHolder(hint *holderHint, now time.Duration) {
	if hint.expiresAt-now < idlePeriod-checkInterval {
		e.holder.CompareAndSwap(hint, &holderHint{home: hint.home, expiresAt: now + idlePeriod, wasSuspected: hint.wasSuspected})
	}
}

// recordWriters follows a report of the members. It rarely stores, so that the readers on all cores share the cache line.
func (e *entry) recordWriters(report wire.HomeReport, now time.Duration) {
	hint := e.getHolder(now)
	isSameHome := hint != nil && (hint.home == report.Home || report.Home.IsZero())
	switch {
	case !report.IsBusy && hint != nil && hint.isBusy:
		e.holder.CompareAndSwap(hint, nil)
	case !report.IsBusy, isSameHome && hint.isBusy && hint.expiresAt-now > busyPeriod-idlePeriod:
	case isSameHome:
		e.holder.CompareAndSwap(hint, &holderHint{home: hint.home, expiresAt: now + busyPeriod, wasSuspected: hint.wasSuspected, isBusy: true})
	default:
		e.holder.Store(&holderHint{home: report.Home, expiresAt: now + busyPeriod, isBusy: true})
	}
}

// isHintUsable is false for a gateway that the map shows as down, unless the members have just named it.
func (r *Router) isHintUsable(hint *holderHint, now time.Duration) bool {
	if hint == nil || hint.home.IsZero() {
		return false
	}
	if hint.home.Gateway == 0 || !hint.isBusy || hint.expiresAt-now > busyPeriod-2*idlePeriod {
		return true
	}
	for _, gateway := range r.config.ListGateways() {
		if gateway.ID == hint.home.Gateway {
			return gateway.Up
		}
	}
	return false
}

// ExpectWrite prepares for a write that probably follows a read which begins now, as after an open for writing.
// A Go client takes the ballot, or connects to the allocation's home and reads its clock. It returns at once.
func (r *Router) ExpectWrite(allocation cluster.AllocationID) {
	if !r.isGoClient() {
		return
	}
	now, target := r.getElapsed(), r.coordinators.getEntry(allocation)
	hint := target.getHolder(now)
	if hint == nil {
		target.PrepareAhead()
		return
	}
	for home := range r.rankHomes(allocation, hint, now, false) {
		if bound, isPrecise := r.getPeer(home).clock.getUpperBound(r.readLocalTime()); bound.ClockID == 0 || !isPrecise {
			r.probeHome(home)
		}
		return
	}
}
