package rebuild

import (
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// missingStripe is a stripe whose fragment this node lacks, with the verified fragments found so far.
type missingStripe struct {
	blob      replica.MissingBlob
	index     uint32
	size      int
	fragments erasure.Fragments
	// isUnreadable means that the node could not read its own fragment, which may be intact.
	isUnreadable bool
}

// countNeeded returns how many more fragments it takes to obtain that of slot.
func (s *missingStripe) countNeeded(slot cluster.Slot) int {
	if s.fragments[slot] != nil {
		return 0
	}
	neededCount := cluster.DataCount
	for _, fragment := range s.fragments {
		if fragment != nil {
			neededCount--
		}
	}
	return max(neededCount, 0)
}

func (s *missingStripe) rebuildFragment(slot cluster.Slot) ([]byte, error) {
	return erasure.RebuildFragment(s.blob.ID, s.index, slot, &s.fragments, s.size)
}

// fragmentFetch gathers the input for rebuilding several stripes of one
// allocation. It proceeds in rounds, with one request to each source, and each
// round asks only for as many fragments as are still needed.
type fragmentFetch struct {
	rebuilder  *Rebuilder
	allocation cluster.AllocationID
	slot       cluster.Slot
	// sources lists those that have not been asked, in order of preference.
	sources []cluster.SlotHolder
	isRetry bool
	// isRun means that the sources read some of the fragments from hard disks.
	isRun bool
	done  func()
	// scanned and scanPosition identify the state of the replica in which the stripes were missing.
	scanned      *replica.Replica
	scanPosition kv.Position

	// mutex guards the stripes' fragments and silent during a round.
	mutex   sync.Mutex
	stripes []missingStripe
	// silent has the slots of the sources that failed to answer, or to read a fragment that may be intact.
	silent cluster.SlotSet
}

// listSources prefers a present or former member of slot, because a copy moves a sixth of the bytes of a rebuild.
// The incoming node comes last: it has only copies, but one may outlive its original.
func (r *Rebuilder) listSources(group *cluster.Group, slot cluster.Slot) []cluster.SlotHolder {
	var predecessors, others []cluster.SlotHolder
	for _, source := range append(r.ListPeers(group), group.Former...) {
		switch {
		case source.Node == r.Node: // A former member that takes its slot back.
		case source.Slot == slot:
			predecessors = append(predecessors, source)
		default:
			others = append(others, source)
		}
	}
	sources := r.SortByHealth(append(predecessors, others...))
	if group.Incoming.Node != 0 && group.Incoming.Node != r.Node && !slices.Contains(group.Former, group.Incoming) {
		sources = append(sources, group.Incoming)
	}
	return slices.DeleteFunc(sources, r.isRemoved)
}

// isWorthStarting is false while the sources that are known to be down are needed for every stripe.
// If too few sources exist at all, the fetch starts, because its result proves the loss.
func (f *fragmentFetch) isWorthStarting() bool {
	var existing, reachable cluster.SlotSet
	for _, source := range f.sources {
		existing.Add(source.Slot)
		if f.rebuilder.Environment.Transport.GetHealth(source.Node) != wire.HealthDown {
			reachable.Add(source.Slot)
		}
	}
	return canRebuild(reachable, f.slot) || (reachable != 0 && !canRebuild(existing, f.slot))
}

// readDamagedFragments takes back the node's own fragments that are readable again. It precedes the first round.
func (f *fragmentFetch) readDamagedFragments() {
	for i := range f.stripes {
		if stripe := &f.stripes[i]; stripe.blob.IsDamaged(stripe.index) {
			address := wire.FragmentAddress{Blob: stripe.blob.ID, Stripe: stripe.index, Slot: f.slot}
			fragment, err := replica.ReadFragment(f.rebuilder.Store, f.allocation, address)
			stripe.fragments[f.slot] = fragment
			stripe.isUnreadable = kv.MayBeIntact(err)
		}
	}
}

// startRound calls done when no stripe needs a fragment, or no source is left.
func (f *fragmentFetch) startRound() {
	var incomplete []*missingStripe
	sourceCount := 0
	for i := range f.stripes {
		if neededCount := f.stripes[i].countNeeded(f.slot); neededCount > 0 {
			incomplete = append(incomplete, &f.stripes[i])
			sourceCount = max(sourceCount, neededCount)
		}
	}
	sourceCount = min(sourceCount, len(f.sources))
	if sourceCount == 0 {
		f.done()
		return
	}
	if f.sources[0].Slot == f.slot {
		sourceCount = 1
	}
	sources := f.sources[:sourceCount]
	f.sources = f.sources[sourceCount:]
	round := host.NewRound(sourceCount, func(int) { f.startRound() })
	for _, source := range sources {
		f.askSource(source, incomplete, round)
	}
}

func (f *fragmentFetch) askSource(source cluster.SlotHolder, stripes []*missingStripe, round *host.Round) {
	request, byteCount := wire.FetchFragments{Allocation: f.allocation, Addresses: make([]wire.FragmentAddress, len(stripes))}, 0
	for i, stripe := range stripes {
		request.Addresses[i] = wire.FragmentAddress{Blob: stripe.blob.ID, Stripe: stripe.index, Slot: source.Slot}
		byteCount += erasure.GetFragmentSize(stripe.size)
	}
	key := host.BatchKey{Peer: source.Node, IsRetry: f.isRetry, IsRun: f.isRun}
	f.rebuilder.FetchFragmentsBatched(key, request, byteCount, func(reply *wire.FetchFragmentsReply) {
		hasAnswered := len(reply.Fragments) == len(stripes)
		if hasAnswered {
			f.addFragments(source.Slot, stripes, reply.Fragments)
		}
		if !hasAnswered || reply.HasUnreadable {
			f.mutex.Lock()
			f.silent.Add(source.Slot)
			f.mutex.Unlock()
		}
		round.FinishCall(nil)
	})
}

func (f *fragmentFetch) addFragments(slot cluster.Slot, stripes []*missingStripe, fragments [][]byte) {
	for i, stripe := range stripes {
		if erasure.Verify(stripe.blob.ID, stripe.index, slot, fragments[i]) {
			f.mutex.Lock()
			stripe.fragments[slot] = fragments[i]
			f.mutex.Unlock()
		}
	}
}

// getPossibleSlots returns, after the last round, the slots whose fragments of stripe exist or may exist.
func (f *fragmentFetch) getPossibleSlots(stripe *missingStripe) cluster.SlotSet {
	possible := f.silent
	if stripe.isUnreadable || f.rebuilder.isSalvaging(f.allocation) {
		possible.Add(f.slot)
	}
	for slot, fragment := range stripe.fragments {
		if fragment != nil {
			possible.Add(cluster.Slot(slot))
		}
	}
	return possible
}
