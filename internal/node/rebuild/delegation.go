package rebuild

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A rebuild reads six bytes for each byte that it stores. Delegating it to the peers
// spreads those reads over their cores and links, and the node receives only the result.
const (
	// minDelegatedFragmentBytes is the mean size from which a step is limited by bytes and not by requests.
	minDelegatedFragmentBytes = 16 << 10
	// delegatedRequestBytes of rebuilt fragments fill one request.
	delegatedRequestBytes = 256 << 10
)

// shouldDelegate is false under load, where the throttle is the limit, and for a run, whose parts would each cost a seek.
// byteCount is the size of the missing fragments.
func (f *fragmentFetch) shouldDelegate(byteCount int) bool {
	return byteCount >= len(f.stripes)*minDelegatedFragmentBytes && !f.isRetry && f.sources[0].Slot != f.slot &&
		!f.isRun && !f.rebuilder.Throttle.IsActive()
}

// delegateStripes divides the stripes among the sources. The usual rounds then fetch whatever those did not deliver.
func (f *fragmentFetch) delegateStripes() {
	var parts [][]*missingStripe
	byteCount := delegatedRequestBytes
	for i := range f.stripes {
		if byteCount >= delegatedRequestBytes {
			parts, byteCount = append(parts, nil), 0
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], &f.stripes[i])
		byteCount += erasure.GetFragmentSize(f.stripes[i].size)
	}
	// Sources are sorted by health, and at least DataCount are not known to be down.
	delegates := f.sources[:min(len(f.sources), cluster.DataCount)]
	round := host.NewRound(len(parts), func(int) { f.startRound() })
	for i, part := range parts {
		f.askDelegate(delegates[i%len(delegates)].Node, part, round)
	}
}

func (f *fragmentFetch) askDelegate(delegate cluster.NodeID, stripes []*missingStripe, round *host.Round) {
	r, request, reply := f.rebuilder, &wire.RebuildStripes{Allocation: f.allocation, Slot: f.slot}, &wire.FetchFragmentsReply{}
	for _, stripe := range stripes {
		request.Stripes = append(request.Stripes, wire.StripeName{Blob: stripe.blob.ID, Index: stripe.index, Size: uint32(stripe.size)})
	}
	r.Environment.Transport.Call(delegate, wire.ClassRepair, request, reply, r.AddTimeout(host.BackgroundPeerTimeout, func(err error) {
		if err == nil && len(reply.Fragments) == len(stripes) {
			f.addFragments(f.slot, stripes, reply.Fragments)
		}
		round.FinishCall(err)
	}))
}

// ServeRebuildStripes refuses under load, and beyond the budget that it shares with the node's own rebuilds.
func (r *Rebuilder) ServeRebuildStripes(request *wire.RebuildStripes, reply func(codec.Value)) {
	group, ownSlot := r.FindMembership(request.Allocation.Group)
	if group == nil || request.Slot >= cluster.MemberCount || r.Throttle.IsActive() || !r.hasBudget() {
		reply(&wire.FetchFragmentsReply{Status: wire.StatusNotReady})
		return
	}
	f := &fragmentFetch{rebuilder: r, allocation: request.Allocation, slot: request.Slot}
	f.sources = slices.DeleteFunc(r.listSources(group, f.slot), func(source cluster.SlotHolder) bool { return source.Slot == f.slot })
	local, byteCount := wire.FetchFragments{Allocation: f.allocation}, 0
	for _, name := range request.Stripes {
		stripe := missingStripe{index: name.Index, size: int(name.Size)}
		stripe.blob.ID = name.Blob
		f.stripes = append(f.stripes, stripe)
		local.Addresses = append(local.Addresses, wire.FragmentAddress{Blob: name.Blob, Stripe: name.Index, Slot: ownSlot})
		byteCount += cluster.DataCount * erasure.GetFragmentSize(stripe.size)
	}
	for i, fragment := range r.ReadFragments(&local).Fragments {
		f.stripes[i].fragments[ownSlot] = fragment
	}
	releaseBudget := r.acquireBudget(byteCount, false)
	f.done = func() {
		rebuilt := make([][]byte, len(f.stripes))
		for i := range f.stripes {
			// After an error the element is nil, and the sender's own attempt finds the cause.
			rebuilt[i], _ = f.stripes[i].rebuildFragment(f.slot)
		}
		reply(&wire.FetchFragmentsReply{Fragments: rebuilt})
		releaseBudget()
	}
	f.startRound()
}
