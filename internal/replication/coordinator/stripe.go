package coordinator

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// bulkHedgeDelay is added outside ClassForeground, where fragments are large and queue behind each other.
	bulkHedgeDelay = 100 * time.Millisecond
	// After sparePeriod, a silent member may never answer, so busy hard disks must replace it.
	sparePeriod = 500 * time.Millisecond
	// repairTimeout replaces stallTimeout for ClassRepair, whose sources delay their replies on purpose.
	repairTimeout = 30 * time.Second
)

// StripeRequest names the fragments to fetch.
type StripeRequest struct {
	Allocation cluster.AllocationID
	Class      wire.TrafficClass
	// Range belongs to the fetch until done, and may already have fragments.
	Range *erasure.Range
	// FirstSlot begins the order in which healthy members are chosen, where any 6 serve.
	FirstSlot cluster.Slot
	// Latency, if set, lets the fetch of a part of a stripe replace a member whose reply is overdue.
	Latency *FetchLatency
	// endsIfAbsent ends the fetch without a retry once an absent fragment leaves too few members.
	endsIfAbsent bool
}

// FetchStripe calls done once, when the range can be decoded or with an error.
func FetchStripe(env *wire.Environment, request StripeRequest, done func(error)) {
	f := &stripeFetch{env: env, request: request, done: done, startedAt: env.Clock.GetElapsed()}
	f.interval, f.timeout = env.Transport.GetHedgeDelay(), stallTimeout
	if request.Class != wire.ClassForeground {
		f.interval = 4*f.interval + bulkHedgeDelay
	}
	if request.Class == wire.ClassRepair {
		f.timeout = repairTimeout
	}
	delay := f.interval
	if f.replyCount = request.Range.FindHolders(0).Count(); f.replyCount >= cluster.DataCount/2 {
		// The read that supplied these has not waited for a hard disk.
		delay = min(delay, 4*env.Transport.GetHedgeDelay())
	}
	if f.isMeasured() && request.Latency.getOverdueTime() != 0 {
		delay = max(request.Latency.getOverdueTime(), env.Transport.GetHedgeDelay())
	}
	f.mutex.Lock()
	f.addSources()
	f.timer = env.Clock.AfterFunc(delay, f.handleTimer)
	f.endEvent()
}

type stripeFetch struct {
	env                *wire.Environment
	done               func(error)
	startedAt, timeout time.Duration

	mutex   sync.Mutex
	request StripeRequest
	group   *cluster.Group
	// sources lists the members, then former members.
	sources  []*fragmentSource
	errors   SlotErrors
	timer    wire.Timer
	interval time.Duration
	// hedgedCount members are asked beyond the necessary ones.
	hedgedCount, replyCount int
	err                     error
	isFinished              bool
}

type fragmentSource struct {
	cluster.SlotHolder
	// requested only grows, so that a later reply replaces an earlier one.
	requested erasure.PieceSet
	// isAsked is cleared by the timer, which paces retries. isPending describes the last request.
	isAsked, isPending, hasFailed bool
	// sentAt follows the start of the last request that repeated no failed one.
	sentAt time.Duration
}

// addSources extends sources with the present map.
func (f *stripeFetch) addSources() {
	group := f.env.Directory.GetGroup(f.request.Allocation.Group)
	if group == nil || group == f.group {
		return
	}
	f.group = group
	holders := make([]cluster.SlotHolder, 0, cluster.MemberCount+len(group.Former))
	for slot, member := range group.Members {
		holders = append(holders, cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)})
	}
	for _, holder := range append(holders, group.Former...) {
		if !slices.ContainsFunc(f.sources, func(source *fragmentSource) bool { return source.SlotHolder == holder }) {
			f.sources = append(f.sources, &fragmentSource{SlotHolder: holder})
		}
	}
}

func (f *stripeFetch) isMeasured() bool {
	return f.request.Latency != nil && !f.request.Range.IsWhole()
}

// findPresent returns the slots that count towards rebuilding all that is missing.
func (f *stripeFetch) findPresent() cluster.SlotSet {
	content := f.request.Range
	return content.FindHolders(content.GetPieces(content.FindMissingSlots()))
}

func (f *stripeFetch) endEvent() {
	if f.isFinished { // The range belongs to the caller again.
		f.mutex.Unlock()
		return
	}
	if f.errors.getDenied().Count() > cluster.MemberCount-cluster.DataCount {
		f.err = wire.ErrPermission
	} else if f.request.endsIfAbsent && f.isAbsent() {
		f.err = errStripeAbsent
	}
	mustFinish := f.request.Range.IsCompleteWith(0) || f.err != nil
	f.isFinished = mustFinish
	if !f.isFinished {
		f.askSources()
	}
	err := f.err
	f.mutex.Unlock()
	if !mustFinish {
		return
	}
	f.timer.Stop()
	f.done(err)
}

// askSources asks the members of the missing data slots. For those that may not deliver, it asks 6 members for the same pieces.
func (f *stripeFetch) askSources() {
	if f.group == nil {
		return
	}
	content, avoided := f.request.Range, f.findAvoidedSlots()
	for slot := range (content.FindMissingSlots() &^ avoided).All() {
		if source := f.sources[slot]; !source.isAsked {
			f.askSource(source, content.SelectPieces(slot, avoided))
		}
	}
	if avoided == 0 {
		return
	}
	pieces := content.GetPieces(avoided)
	present := content.FindHolders(pieces)
	count := cluster.DataCount - present.Count() + f.hedgedCount
	for _, source := range f.sources {
		if source.isPending && source.requested.Contains(pieces) && !present.Has(source.Slot) {
			count--
		}
	}
	for health := wire.HealthUp; health <= wire.HealthDown && count > 0; health++ {
		for index := range f.sources {
			if index < cluster.MemberCount {
				index = (index + int(f.request.FirstSlot)) % cluster.MemberCount
			}
			source := f.sources[index]
			isNew := !present.Has(source.Slot) && (!source.isAsked || !source.requested.Contains(pieces))
			if count > 0 && isNew && f.env.Transport.GetHealth(source.Node) == health {
				f.askSource(source, content.SelectPieces(source.Slot, avoided))
				count--
			}
		}
	}
}

// findAvoidedSlots returns the missing data slots that are to be rebuilt, unless they arrive first.
func (f *stripeFetch) findAvoidedSlots() cluster.SlotSet {
	avoided := f.request.Range.FindMissingSlots()
	if f.request.Range.IsWhole() || f.hedgedCount > 0 {
		return avoided
	}
	for slot := range avoided.All() {
		if source := f.sources[slot]; !source.hasFailed && f.env.Transport.GetHealth(source.Node) == wire.HealthUp {
			avoided.Remove(slot)
		}
	}
	return avoided
}

// recordDelivery makes the other replies overdue once they take twice as long as the first half. That holds for any load and any disk.
func (f *stripeFetch) recordDelivery(sentAt time.Duration) {
	now := f.env.Clock.GetElapsed()
	if f.isMeasured() {
		f.request.Latency.addSample(now - sentAt)
	}
	if f.replyCount++; f.replyCount == cluster.DataCount/2 && f.request.Class == wire.ClassBulk {
		f.interval = max(now-f.startedAt, f.env.Transport.GetHedgeDelay())
		f.timer.Reset(f.interval)
	}
}

func (f *stripeFetch) askSource(source *fragmentSource, pieces erasure.PieceSet) {
	content, sentAt := f.request.Range, f.env.Clock.GetElapsed()
	var pending cluster.SlotSet
	for _, other := range f.sources {
		if other.isPending {
			pending.Add(other.Slot)
		}
	}
	pieces |= source.requested | content.GetHeldPieces(source.Slot)
	source.isAsked, source.isPending, source.requested = true, true, pieces
	request, reply := &wire.FetchFragments{
		Allocation: f.request.Allocation, Selection: wire.SelectPieces(content, pieces),
		Addresses: []wire.FragmentAddress{{Blob: content.Blob, Stripe: content.Stripe, Slot: source.Slot}},
		IsSpare:   f.hedgedCount > 0 && sentAt-f.startedAt < sparePeriod && content.IsCompleteWith(pending),
	}, new(wire.FetchFragmentsReply)
	f.env.Transport.Call(source.Node, f.request.Class, request, reply, func(err error) {
		var verified erasure.PieceSet
		if err = wire.GetReplyError(reply.Status, err); err == nil && len(reply.Fragments) == 1 {
			verified = content.VerifyFragmentOf(request.Addresses[0].Blob, source.Slot, pieces, reply.Fragments[0])
		}
		if err == nil && verified == 0 {
			err = kv.ErrFragmentAbsent
		}
		f.mutex.Lock()
		defer f.endEvent()
		source.isPending, f.errors[source.Slot] = source.isPending && pieces != source.requested, err
		source.hasFailed = err != nil && (!request.IsSpare || reply.Status != wire.StatusNotReady)
		if err == nil && !f.isFinished {
			content.AddFragment(source.Slot, verified, reply.Fragments[0], reply.Payload)
			f.recordDelivery(sentAt)
		}
	})
	if !source.hasFailed {
		source.sentAt = f.env.Clock.GetElapsed()
	}
}

// hasTimedOut reports whether the sources that K fragments need have made no progress for the timeout.
func (f *stripeFetch) hasTimedOut(now time.Duration) bool {
	return now-f.startedAt >= f.timeout && now-findQuorumProgress(cluster.DataCount, f.findPresent(), f.getProgressTime) >= f.timeout
}

func (f *stripeFetch) getProgressTime(slot cluster.Slot) (progressAt time.Duration) {
	for _, source := range f.sources {
		if source.Slot == slot {
			progressAt = max(progressAt, f.env.Transport.GetProgressTime(source.Node, source.sentAt))
		}
	}
	return progressAt
}

func (f *stripeFetch) handleTimer() {
	f.mutex.Lock()
	defer f.endEvent()
	if f.isFinished {
		return
	}
	// possible has the slots that have arrived or still may.
	possible, pendingCount := f.findPresent(), 0
	for _, source := range f.sources {
		if !source.hasFailed {
			possible.Add(source.Slot)
		}
		if source.isAsked = source.isPending; source.isPending {
			pendingCount++
		}
	}
	if possible.Count() < cluster.DataCount {
		f.env.Directory.RequestRefresh()
	}
	switch elapsed := f.env.Clock.GetElapsed() - f.startedAt; {
	case elapsed < refusalDelay, !f.hasTimedOut(f.startedAt+elapsed) && possible.Count() >= cluster.DataCount:
		f.addSources()
		f.hedgedCount += max(min(pendingCount, toleratedCount), 1)
		f.interval = max(f.interval, min(2*f.interval, maxHedgeInterval))
		f.timer.Reset(f.interval)
	case f.group == nil:
		f.err = makeStaleMapError(f.request.Allocation)
	default:
		action := fmt.Sprintf("stripe %d of blob %v", f.request.Range.Stripe, f.request.Range.Blob)
		f.err = f.errors.MakeQuorumError(f.group, action, cluster.DataCount, f.findPresent())
	}
}
