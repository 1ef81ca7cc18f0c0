package sim

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"time"
)

// maxTailLength is the most that coordinators leave tentative, however often their recoveries fail.
const maxTailLength = 8

// allocationModel is the sequential specification of one allocation: a single,
// fault-free copy of the state machine that applies the decided batches in order.
type allocationModel struct {
	// sendTimes has the first Accept of each batch, and delays the slowest requests with an age.
	sendTimes map[history.Hash]time.Duration
	delays    []delayedRequest

	sim     *simulation
	group   *placementGroup
	id      cluster.AllocationID
	store   *memstore.Store
	machine *history.Machine

	// owner is nil except for a data allocation. locations has the data allocations of an owner.
	owner     *allocationModel
	locations []*allocationModel

	// versions[v] is the state at version v. It includes batches whose quorum has
	// replied, even if the replies are lost: their coordinator could have acknowledged them.
	versions []modelVersion
	// declared is the highest version that a coordinator has declared decided.
	declared uint64
	// widelyStored is the highest version that more than W members have decided.
	widelyStored uint64
	// hasTripleBatch means that a batch of width 3 has been sent.
	hasTripleBatch bool
	// unambiguousVersion is the highest one that was decided by all members, or by certificates below format 5.
	unambiguousVersion uint64
	// lastNonTripleVersion is the highest version of a batch of width 1 or 2 that has been sent.
	lastNonTripleVersion uint64
	// reportedStates has the highest state of each member in a reply with a log that has reached a process.
	reportedStates map[*process]map[*machine]memberState
	// logStartTimes has the latest beginning that each member's reply log has shown. A restart, an admission or a state transfer moves it.
	logStartTimes map[*machine]time.Duration
	// datedCommits has the first Commit with a DecisionLag that has reached a member, for each version.
	datedCommits map[datedCommitKey]datedCommit
	// decidingBallot is the one under which the latest version was decided.
	decidingBallot cluster.Ballot

	// batches has every batch that was sent. parsed avoids parsing one for each recipient.
	batches map[history.Hash]*history.SealedBatch
	parsed  map[*byte]*history.SealedBatch
	ballots map[cluster.Ballot]*ballotProgress

	operations map[cluster.UniqueID]*operation
	// routedWrites is indexed by author.
	routedWrites map[string]*routedWrite
	applied      []*operation
	blobs        map[cluster.UniqueID]*blobModel
	// stagedBlobs lists each blob that a client began to stage.
	stagedBlobs []cluster.UniqueID
	// snapshots is nil until the first is created.
	snapshots map[string]expectedSnapshot
}

type modelVersion struct {
	batch *history.SealedBatch
	state history.State
	view  kv.Snapshot
}

type blobModel struct {
	stripes     []*stripeModel
	isStaged    bool
	isCollected bool
	// namedVersion is that of the batch which first named the blob, or 0.
	namedVersion uint64
	// confirmingWrites have made the blob current as staged or shared content.
	confirmingWrites []*operation
}

type stripeModel struct {
	// joinEpochs[slot] has bit e set if the member that joined at epoch e stored its fragment.
	joinEpochs [cluster.MemberCount]uint64
	// isLost means that faults have left fewer than K fragments.
	isLost bool
}

func newAllocationModel(g *placementGroup, id cluster.AllocationID) *allocationModel {
	store := memstore.New(memstore.SyncAutomatic)
	return &allocationModel{
		sim: g.simulation, group: g, id: id, store: store, machine: history.NewMachine(id),
		versions:     []modelVersion{{view: store.NewSnapshot()}},
		batches:      map[history.Hash]*history.SealedBatch{},
		parsed:       map[*byte]*history.SealedBatch{},
		ballots:      map[cluster.Ballot]*ballotProgress{},
		operations:   map[cluster.UniqueID]*operation{},
		routedWrites: map[string]*routedWrite{},
		blobs:        map[cluster.UniqueID]*blobModel{},

		logStartTimes: map[*machine]time.Duration{},
		datedCommits:  map[datedCommitKey]datedCommit{},
	}
}

func (m *allocationModel) getLatest() *modelVersion { return &m.versions[len(m.versions)-1] }

func (m *allocationModel) getBlob(id cluster.UniqueID) *blobModel {
	if m.blobs[id] == nil {
		m.blobs[id] = new(blobModel)
	}
	return m.blobs[id]
}

func (m *allocationModel) getStripe(id cluster.UniqueID, index uint32) *stripeModel {
	blob := m.getBlob(id)
	for len(blob.stripes) <= int(index) {
		blob.stripes = append(blob.stripes, new(stripeModel))
	}
	return blob.stripes[index]
}

// listLiveBlobs returns the blobs that the latest version names, possibly more than once.
func (m *allocationModel) listLiveBlobs() (blobs []history.Blob) {
	if !m.getLatest().state.Deleted {
		for blob := range history.ScanBlobs(m.store, m.id) {
			blobs = append(blobs, blob)
		}
	}
	return blobs
}

func (m *allocationModel) isLive(id cluster.UniqueID) bool {
	for _, blob := range m.listLiveBlobs() {
		if blob.ID == id {
			return true
		}
	}
	return false
}

// findAncestor returns the last batch up to version of the history that ends with head.
func (m *allocationModel) findAncestor(head history.Head, version uint64) history.Head {
	for head.Version > version {
		head = history.Head{Version: head.Version - 1, Hash: m.batches[head.Hash].Parent}
	}
	return head
}

// decideBatch adds head and its ancestors to the decided history, and checks agreement.
func (m *allocationModel) decideBatch(head history.Head, ballot cluster.Ballot) {
	if head.Version < uint64(len(m.versions)) {
		if decided := m.versions[head.Version].state.Head; decided != head {
			m.sim.failf("agreement: version %d of %v is decided as %.8s and as %.8s", head.Version, m.id, decided.Hash, head.Hash)
		}
		return
	}
	m.decideBatch(m.findAncestor(head, head.Version-1), ballot)
	m.applyBatch(m.batches[head.Hash])
	m.decidingBallot = ballot
}

func (m *allocationModel) declareDecided(coordinator *process, head history.Head) {
	m.decideBatch(head, coordinator.ballots[m.id.Serial])
	m.declared = max(m.declared, head.Version)
}

func (m *allocationModel) applyBatch(batch *history.SealedBatch) {
	s := m.sim
	effects := m.machine.Apply(m.store, m.getLatest().state, batch)
	m.store.Write(effects.Writes.AppendMutations(nil))
	m.versions = append(m.versions, modelVersion{batch: batch, state: effects.State, view: m.store.NewSnapshot()})
	s.mark(markDecidedBatches)
	s.markIf(len(batch.Undone) > 0, markRollback)
	s.markIf(len(batch.Operations) > 1, markSharedBatch)
	if s.trace != nil {
		s.logf("decided: %v version %d, %.8s, results %v", m.id, batch.Version, batch.Hash, listStatuses(effects.Outcome.Results))
	}
	m.checkRemoteBlobs(batch, effects)
	m.checkRelocations(batch)
	m.checkSnapshots(batch, effects)
	for _, blob := range effects.Named {
		m.checkNamedBlob(blob, batch)
	}
	for i := range batch.Operations {
		m.recordResult(&batch.Operations[i], effects.Outcome.Results[i])
	}
	for i := range batch.Operations {
		m.recordContent(batch, &batch.Operations[i], &effects.Outcome.Results[i])
	}
}

func listStatuses(results []history.Result) (statuses []history.Status) {
	for _, result := range results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

// checkNamedBlob requires that each stripe of a newly decided blob has had W fragments. Those of a
// staged blob count only on members of the epoch in which its batch was created.
func (m *allocationModel) checkNamedBlob(named history.Blob, batch *history.SealedBatch) {
	s, blob := m.sim, m.getBlob(named.ID)
	blob.namedVersion = batch.Version
	for stripe := range erasure.CountStripes(named.Size) {
		storedCount := 0
		for slot, member := range m.group.epochs[batch.Ballot.Epoch].Members {
			epochs := m.getStripe(named.ID, stripe).joinEpochs[slot]
			storedCount += countTrue(epochs>>member.JoinEpoch&1 != 0 || (!blob.isStaged && epochs != 0))
		}
		if storedCount < cluster.WriteQuorum {
			s.failf("durability: version %d names blob %v, whose stripe %d only %d members have stored",
				batch.Version, named.ID, stripe, storedCount)
		}
	}
	if blob.isCollected {
		s.failf("collection: version %d names blob %v, of which a fragment was collected", batch.Version, named.ID)
	}
}

// observeFragmentWrite checks that no member deletes an intact fragment that is, or will be, needed.
func (s *simulation) observeFragmentWrite(d *disk, mutation kv.Mutation) {
	allocation, address := replica.ParseFragmentKey(mutation.Key)
	p, model := d.process, s.getModel(allocation)
	if erasure.IsExtraSlot(address.Slot) {
		// An extra fragment is needed until the decision. After an earlier deletion, its batch must never be decided.
		if mutation.Value != nil || model.isLive(address.Blob) {
			return
		}
		address.Slot -= cluster.MemberCount
	}
	stripe, cached := model.getStripe(address.Blob, address.Stripe), p.GetGroup(allocation.Group)
	if mutation.Value != nil {
		membership, _ := host.GetMembership(cached, p.machine.id)
		stripe.joinEpochs[address.Slot] |= 1 << membership.JoinEpoch
		// An incoming node may not know yet that it has become the member.
		if member := model.group.getGroup().Members[address.Slot]; member.Node == p.machine.id && cached.Incoming.Node == member.Node {
			stripe.joinEpochs[address.Slot] |= 1 << member.JoinEpoch
		}
		s.markIf(cached.Incoming.Node == p.machine.id, markFragmentCopiedAhead)
		s.markIf(d.Get(mutation.Key) != nil && !d.hasFragment(allocation, address), markCorruptFragmentFound)
		return
	}
	if !p.isCurrentMember(model.group, address.Slot) {
		return
	}
	// A fragment that fails its reads counts too: the node cannot know that the fault is permanent.
	if d.Get(mutation.Key) == nil {
		return
	}
	if model.isLive(address.Blob) {
		s.failf("collection: %s deletes its fragment of the live blob %v", p.name, address.Blob)
	}
	model.getBlob(address.Blob).isCollected = true
	s.mark(markFragmentCollected)
}

// observeExtraDeletion checks that a member keeps an extra fragment until it has committed its batch, or that can never be decided.
// It follows the header of the same write.
func (s *simulation) observeExtraDeletion(d *disk, key []byte) {
	allocation, address := replica.ParseFragmentKey(key)
	model := s.getModel(allocation)
	header, blob := d.getHeader(model), model.getBlob(address.Blob)
	switch {
	case !d.process.isCurrentMember(model.group, address.Slot-cluster.MemberCount):
	case blob.namedVersion == 0:
		blob.isCollected = true
	case blob.namedVersion > header.State.Head.Version && model.isLive(address.Blob):
		s.failf("collection: %s deletes its extra fragment of blob %v before it commits version %d",
			d.process.name, address.Blob, blob.namedVersion)
	}
}

// checkHeader checks a member's state after each of its writes.
func (m *allocationModel) checkHeader(p *process, previous, header *replica.Header) {
	s, head := m.sim, header.State.Head
	if head.Version > m.declared || header.State != m.versions[head.Version].state {
		s.failf("agreement: %s commits version %d of %v as %.8s, which is not the decided state", p.name, head.Version, m.id, head.Hash)
	}
	if header.Certificate.Version > head.Version+uint64(len(header.TailWithoutFragments)) {
		s.failf("certificate of %s covers version %d, which is above its history", p.name, header.Certificate.Version)
	}
	if len(header.TailWithoutFragments) > maxTailLength {
		s.failf("%s has %d tentative batches", p.name, len(header.TailWithoutFragments))
	}
	if !p.isCurrentMember(m.group, header.Slot) || (header.Slot != previous.Slot && previous.Promised.Epoch > 0) {
		return
	}
	if header.Promised.IsBelow(previous.Promised) || head.Version < previous.State.Head.Version {
		s.failf("%s goes back from ballot %v and version %d to %v and %d",
			p.name, previous.Promised, previous.State.Head.Version, header.Promised, head.Version)
	}
	s.markIf(header.AdmittedEpoch == 0 && header.Promised.Counter > 0 && m.id.CreationEpoch > 1 &&
		p.GetGroup(m.id.Group).Members[m.group.slots[p.machine]].JoinEpoch == m.id.CreationEpoch, markLateAllocation)
	s.markIf(previous.Installing && !header.Installing, markStateTransferInstalled)
	s.markIf(header.AdmittedEpoch > max(previous.AdmittedEpoch, m.id.CreationEpoch), markMemberAdmitted)
	s.markIf(header.MissingFragments < previous.MissingFragments && head == previous.State.Head, markFragmentRebuilt)
	s.markIf(header.Certificate.IsBelow(previous.Certificate), markCertificateClipped)
}
