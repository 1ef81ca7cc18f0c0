package coordinator

import (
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
	// Needed, unless empty, has the data slots of a range. If one of them fails, any K fragments are fetched.
	Needed cluster.SlotSet
	// Present has the verified fragments that the caller already holds.
	Present erasure.Fragments
	// Payloads, if set, receives the buffers that the fetched fragments alias. The caller may release them after done.
	Payloads *[cluster.MemberCount][]byte
}

// FetchStripe calls done once, with all Needed fragments or any K, verified, or with an error.
func FetchStripe(env *wire.Environment, request StripeRequest, done func(*erasure.Fragments, error)) {
	f := &stripeFetch{env: env, request: request, done: done, startedAt: env.Clock.GetElapsed()}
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
	f.endEvent()
}

type stripeFetch struct {
	env                *wire.Environment
	done               func(*erasure.Fragments, error)
	startedAt, timeout time.Duration

	mutex   sync.Mutex
	request StripeRequest
	present cluster.SlotSet
	// arrivedAt is when the last fragment arrived.
	arrivedAt time.Duration
	group     *cluster.Group
	// sources lists the members, then former members.
	sources    []*fragmentSource
	errors     SlotErrors
	timer      wire.Timer
	interval   time.Duration
	timerCount int
	err        error
	isFinished bool
}

type fragmentSource struct {
	cluster.SlotHolder
	// isAsked is cleared by the timer, which paces retries.
	isAsked, isPending, hasFailed bool
	// sentAt follows the start of the first request, which wasSent marks. A repetition must not prolong the timeout.
	sentAt  time.Duration
	wasSent bool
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

func (f *stripeFetch) isComplete() bool {
	return f.present.Count() >= cluster.DataCount || (f.request.Needed != 0 && f.request.Needed&^f.present == 0)
}

func (f *stripeFetch) endEvent() {
	if f.errors.getDenied().Count() > cluster.MemberCount-cluster.DataCount {
		f.err = wire.ErrPermission
	}
	mustFinish := !f.isFinished && (f.isComplete() || f.err != nil)
	f.isFinished = f.isFinished || mustFinish
	if !f.isFinished {
		f.askSources()
	}
	err := f.err
	f.mutex.Unlock()
	if !mustFinish {
		return
	}
	f.timer.Stop()
	if err != nil {
		f.done(nil, err)
		return
	}
	f.done(&f.request.Present, nil)
}

func (f *stripeFetch) askSources() {
	allowed, count := cluster.AllSlots, cluster.DataCount-f.present.Count()+hedgeCount*f.timerCount
	if f.canUseNeededOnly() {
		allowed = f.request.Needed
		count = (allowed &^ f.present).Count()
	}
	for _, source := range f.sources {
		if source.isPending && !f.present.Has(source.Slot) {
			count--
		}
	}
	for health := wire.HealthUp; health <= wire.HealthDown; health++ {
		for _, source := range f.sources {
			if count > 0 && !source.isAsked && (allowed &^ f.present).Has(source.Slot) && f.env.Transport.GetHealth(source.Node) == health {
				f.askSource(source)
				count--
			}
		}
	}
}

// canUseNeededOnly reports whether the members of the Needed slots are all expected to deliver.
func (f *stripeFetch) canUseNeededOnly() bool {
	if f.request.Needed == 0 || f.timerCount > 0 || f.group == nil {
		return false
	}
	for slot := range (f.request.Needed &^ f.present).All() {
		if source := f.sources[slot]; source.hasFailed || f.env.Transport.GetHealth(source.Node) != wire.HealthUp {
			return false
		}
	}
	return true
}

func (f *stripeFetch) askSource(source *fragmentSource) {
	source.isAsked, source.isPending = true, true
	address := wire.FragmentAddress{Blob: f.request.Blob, Stripe: f.request.Stripe, Slot: source.Slot}
	request, reply := &wire.FetchFragments{Allocation: f.request.Allocation, Addresses: []wire.FragmentAddress{address}},
		new(wire.FetchFragmentsReply)
	f.env.Transport.Call(source.Node, f.request.Class, request, reply, func(err error) {
		err = wire.GetReplyError(reply.Status, err)
		if err == nil && (len(reply.Fragments) != 1 || !erasure.Verify(address.Blob, address.Stripe, address.Slot, reply.Fragments[0])) {
			err = kv.ErrFragmentAbsent
		}
		f.mutex.Lock()
		defer f.endEvent()
		source.isPending, f.errors[source.Slot] = false, err
		source.hasFailed = err != nil && !errors.Is(err, wire.ErrConnectionReplaced)
		if err == nil && !f.isFinished {
			f.request.Present[source.Slot] = reply.Fragments[0]
			f.present.Add(source.Slot)
			f.arrivedAt = f.env.Clock.GetElapsed()
			if f.request.Payloads != nil {
				f.request.Payloads[source.Slot] = reply.Payload
			}
		}
	})
	if !source.wasSent {
		source.sentAt, source.wasSent = f.env.Clock.GetElapsed(), true
	}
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
		f.timerCount++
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
