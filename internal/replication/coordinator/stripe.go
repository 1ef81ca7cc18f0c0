package coordinator

import (
	"cmp"
	"errors"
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
	// repairTimeout replaces stallTimeout for ClassRepair, whose sources delay their replies on purpose.
	repairTimeout = 30 * time.Second
)

// StripeRequest names the fragments to fetch.
type StripeRequest struct {
	Allocation cluster.AllocationID
	Blob       cluster.UniqueID
	Stripe     uint32
	Class      wire.TrafficClass
	// Needed, unless empty, has the slots of a range's data shards. If one of them fails, any K fragments are fetched.
	Needed cluster.SlotSet
	// Present has the verified fragments that the caller already holds.
	Present erasure.Fragments
	// Payloads, if set, receives the buffers that the fetched fragments alias. The caller may release them after done.
	Payloads *[cluster.MemberCount][]byte
	// Piece, unless its Length is 0, makes each result the piece of that range. Its Blob, Stripe and Slot are ignored.
	Piece erasure.PieceAddress
	// DiskRun has the stripes around Stripe that the caller will fetch too.
	DiskRun wire.DiskRun
	// Latencies, if set, guides the choice of members, and learns from this stripe.
	Latencies *MemberLatencies
	// Frames, if set, may have requested the stripe already. It applies only without Needed and Piece.
	Frames *FrameBuffer
	// reportAbsence, if set, is called at most once, when the blob may be relocated.
	reportAbsence func()
}

// FetchStripe calls done once, with all Needed fragments or any K, verified, or with an error.
// cancel ends the fetch with its cause, unless it has ended. No further request is sent.
func FetchStripe(env *wire.Environment, request StripeRequest, done func(*erasure.Fragments, error)) (cancel func(cause error)) {
	f := &stripeFetch{env: env, request: request, done: done, startedAt: env.Clock.GetElapsed(), usesNeededOnly: true}
	f.interval, f.timeout = env.Transport.GetHedgeDelay(), stallTimeout
	if request.Class != wire.ClassForeground {
		f.interval = 4*f.interval + bulkHedgeDelay
	}
	if request.Class == wire.ClassRepair {
		f.timeout = repairTimeout
	}
	for slot, fragment := range request.Present {
		if fragment != nil {
			f.present.Add(cluster.Slot(slot))
		}
	}
	f.mutex.Lock()
	f.addSources()
	f.timer = env.Clock.AfterFunc(f.interval, f.handleTimer)
	isDue := !f.isComplete()
	if request.Needed == 0 && request.Piece.Length == 0 {
		if frame := request.Frames.takeFrame(request.Blob); frame != nil {
			f.adoptFrame(frame)
		}
	}
	if isDue {
		f.askSources(f.startedAt)
		f.probeSlowSources(f.startedAt)
	}
	f.firstSentAt = env.Clock.GetElapsed()
	f.endEvent()
	return func(cause error) {
		f.mutex.Lock()
		defer f.endEvent()
		f.err = cause
	}
}

type stripeFetch struct {
	env                *wire.Environment
	done               func(*erasure.Fragments, error)
	startedAt, timeout time.Duration

	mutex   sync.Mutex
	request StripeRequest
	present cluster.SlotSet
	// usesNeededOnly is never set again once it is cleared.
	usesNeededOnly bool
	// firstSentAt follows the first requests, and arrivedAt is when the last fragment arrived.
	firstSentAt, arrivedAt time.Duration
	group                  *cluster.Group
	// sources lists the members by shard index, then former members.
	sources          []*fragmentSource
	errors           SlotErrors
	timer, lateTimer wire.Timer
	interval         time.Duration
	// extraCount is the number of fragments beyond K that stalls have made the stripe ask for.
	extraCount int
	err        error
	isFinished bool
	// median is the latency against which replies after the end are judged, if hasMedian.
	median    time.Duration
	hasMedian bool
}

type fragmentSource struct {
	cluster.SlotHolder
	// isAsked is cleared by the timer, which paces retries.
	isAsked, isPending, hasFailed bool
	// isExtra means that another source is asked in place of this pending one. MemberLatencies counts one that isOverdue.
	isExtra, isOverdue bool
	// sentAt follows the start of the first request, which wasSent marks. A repetition must not prolong the timeout.
	sentAt  time.Duration
	wasSent bool
	// askedAt and latency describe the last request.
	askedAt, latency time.Duration
	hasDelivered     bool
}

// addSources extends sources with the present map.
func (f *stripeFetch) addSources() {
	group := f.env.Directory.GetGroup(f.request.Allocation.Group)
	if group == nil || group == f.group {
		return
	}
	f.group = group
	holders := make([]cluster.SlotHolder, 0, cluster.MemberCount+len(group.Former))
	for index := range group.Members {
		slot := erasure.GetShardSlot(f.request.Blob, index)
		holders = append(holders, cluster.SlotHolder{Node: group.Members[slot].Node, Slot: slot})
	}
	for _, holder := range append(holders, group.Former...) {
		if !slices.ContainsFunc(f.sources, func(source *fragmentSource) bool { return source.SlotHolder == holder }) {
			f.sources = append(f.sources, &fragmentSource{SlotHolder: holder})
		}
	}
}

func (f *stripeFetch) isComplete() bool {
	return f.present.Count() >= cluster.DataCount || (f.request.Needed != 0 && f.request.Needed&^f.present == 0)
}

func (f *stripeFetch) endEvent() {
	if f.errors.getDenied().Count() > cluster.MemberCount-cluster.DataCount {
		f.err = wire.ErrPermission
	}
	mustFinish := !f.isFinished && (f.isComplete() || f.err != nil)
	f.isFinished = f.isFinished || mustFinish
	if now := f.env.Clock.GetElapsed(); !f.isFinished {
		f.replaceLateSources(now)
		f.askSources(now)
	} else if mustFinish && f.err == nil {
		f.recordLatencies(now)
	}
	err, reportAbsence := f.err, func() {}
	if f.request.reportAbsence != nil && !f.isComplete() && f.mayBeRelocated() {
		reportAbsence, f.request.reportAbsence = f.request.reportAbsence, nil
	}
	f.mutex.Unlock()
	reportAbsence()
	if !mustFinish {
		return
	}
	f.timer.Stop()
	if f.lateTimer != nil {
		f.lateTimer.Stop()
	}
	if err != nil {
		f.done(nil, err)
		return
	}
	f.done(&f.request.Present, nil)
}

// isAwaited reports whether the stripe counts on the pending request of source.
func (f *stripeFetch) isAwaited(source *fragmentSource) bool {
	return source.isPending && !source.isExtra && !f.present.Has(source.Slot)
}

func (f *stripeFetch) askSources(now time.Duration) {
	allowed, count := cluster.AllSlots, cluster.DataCount-f.present.Count()+f.extraCount
	if f.usesNeededOnly = f.usesNeededOnly && f.canUseNeededOnly(now); f.usesNeededOnly {
		allowed = f.request.Needed
		count = (allowed &^ f.present).Count()
	}
	for _, source := range f.sources {
		if f.isAwaited(source) {
			count--
		}
	}
	if count <= 0 {
		return
	}
	type candidate struct {
		source *fragmentSource
		health wire.Health
		lag    float64
	}
	candidates := make([]candidate, 0, cluster.MemberCount)
	inRun := f.request.Latencies.swapRunSources(&f.request, 0, now)
	for _, source := range f.sources {
		if !source.isAsked && (allowed &^ f.present).Has(source.Slot) {
			lag := -1.0
			if !inRun.Has(source.Slot) {
				lag = f.request.Latencies.getLag(source.Node, now)
			}
			candidates = append(candidates, candidate{source, f.getHealth(source), lag})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.health, b.health), cmp.Compare(a.lag, b.lag)) })
	for _, chosen := range candidates[:min(count, len(candidates))] {
		f.askSource(chosen.source, f.request.DiskRun)
	}
}

// getHealth ignores HealthSlow where the stripe's own latencies decide: on a full link, pings of healthy members are late too.
func (f *stripeFetch) getHealth(source *fragmentSource) wire.Health {
	health := f.env.Transport.GetHealth(source.Node)
	if health == wire.HealthSlow && f.request.Latencies != nil && f.request.Needed == 0 {
		return wire.HealthUp
	}
	return health
}

// canUseNeededOnly reports whether the members of the Needed slots are all expected to deliver.
func (f *stripeFetch) canUseNeededOnly(now time.Duration) bool {
	if f.request.Needed == 0 || f.extraCount > 0 || f.group == nil {
		return false
	}
	for _, source := range f.sources[:cluster.MemberCount] {
		if !(f.request.Needed &^ f.present).Has(source.Slot) {
			continue
		}
		if source.hasFailed || source.isExtra || f.env.Transport.GetHealth(source.Node) != wire.HealthUp ||
			(!source.wasSent && f.request.Latencies.getLag(source.Node, now) >= slowRangeLag) {
			return false
		}
	}
	return true
}

func (f *stripeFetch) askSource(source *fragmentSource, run wire.DiskRun) {
	source.isAsked, source.isPending, source.isExtra, source.askedAt = true, true, false, f.env.Clock.GetElapsed()
	address := wire.FragmentAddress{Blob: f.request.Blob, Stripe: f.request.Stripe, Slot: source.Slot}
	request, reply := &wire.FetchFragments{Allocation: f.request.Allocation, Addresses: []wire.FragmentAddress{address}, DiskRun: run},
		new(wire.FetchFragmentsReply)
	request.PieceOffset, request.PieceLength = uint32(f.request.Piece.Offset), uint32(f.request.Piece.Length)
	f.env.Transport.Call(source.Node, f.request.Class, request, reply, func(err error) {
		err = wire.GetReplyError(reply.Status, err)
		if err == nil && (len(reply.Fragments) != 1 || !f.verifyReply(address, &reply.Fragments[0])) {
			err = kv.ErrFragmentAbsent
		}
		f.mutex.Lock()
		defer f.endEvent()
		source.isPending, f.errors[source.Slot] = false, err
		source.hasFailed = err != nil && !errors.Is(err, wire.ErrConnectionReplaced)
		now := f.env.Clock.GetElapsed()
		f.recordReply(source, err == nil, now)
		if err == nil {
			f.addFragment(source.Slot, reply.Fragments[0], reply.Payload, now)
		}
	})
	if !source.wasSent {
		source.sentAt, source.wasSent = f.env.Clock.GetElapsed(), true
	}
}

// addFragment takes a verified fragment, which aliases payload unless that is nil.
func (f *stripeFetch) addFragment(slot cluster.Slot, fragment, payload []byte, now time.Duration) {
	if f.isFinished {
		return
	}
	f.request.Present[slot], f.arrivedAt = fragment, max(f.arrivedAt, now)
	f.present.Add(slot)
	if f.request.Payloads != nil {
		f.request.Payloads[slot] = payload
	}
}

// verifyReply replaces a whole fragment by its piece, because a member below version 5 cuts none.
func (f *stripeFetch) verifyReply(address wire.FragmentAddress, received *[]byte) bool {
	piece := f.request.Piece
	if piece.Length == 0 {
		return erasure.Verify(address.Blob, address.Stripe, address.Slot, *received)
	}
	piece.Blob, piece.Stripe, piece.Slot = address.Blob, address.Stripe, address.Slot
	if !erasure.VerifyPiece(piece, *received) {
		*received = erasure.CutPiece(piece, *received)
	}
	return *received != nil
}

// hasTimedOut reports whether no source has made progress for the timeout. The replies share the client's link unevenly, so a
// silent source may only be waiting for the others. Progress covers only the calls up to this one, and therefore ends.
func (f *stripeFetch) hasTimedOut(now time.Duration) bool {
	return now-max(f.startedAt, f.arrivedAt) >= f.timeout && !slices.ContainsFunc(f.sources, func(source *fragmentSource) bool {
		return !f.present.Has(source.Slot) && now-f.env.Transport.GetProgressTime(source.Node, source.sentAt) < f.timeout
	})
}

func (f *stripeFetch) handleTimer() {
	f.mutex.Lock()
	defer f.endEvent()
	if f.isFinished {
		return
	}
	// possible has the slots that have arrived or still may.
	possible := f.present
	for _, source := range f.sources {
		if !source.hasFailed {
			possible.Add(source.Slot)
		}
		source.isAsked = source.isPending
	}
	if possible.Count() < cluster.DataCount {
		f.env.Directory.RequestRefresh()
	}
	switch elapsed := f.env.Clock.GetElapsed() - f.startedAt; {
	case elapsed < refusalDelay, !f.hasTimedOut(f.startedAt+elapsed) && possible.Count() >= cluster.DataCount:
		f.addSources()
		f.hedgeIfStalled(f.startedAt + elapsed)
		f.interval = max(f.interval, min(2*f.interval, maxHedgeInterval))
		f.timer.Reset(f.interval)
	case f.group == nil:
		f.err = makeStaleMapError(f.request.Allocation)
	default:
		action := fmt.Sprintf("stripe %d of blob %v", f.request.Stripe, f.request.Blob)
		f.err = f.errors.MakeQuorumError(f.group, action, cluster.DataCount, f.present)
		if f.errors.FindFailed(kv.ErrFragmentAbsent).Count() >= cluster.WriteQuorum {
			f.err = fmt.Errorf("%w: %w", f.err, ErrStripeAbsent)
		}
	}
}

// ErrStripeAbsent accompanies the wire.ErrUnavailable of a stripe of which a write quorum has answered that it has no fragment.
var ErrStripeAbsent = errors.New("the stripe is not stored")
