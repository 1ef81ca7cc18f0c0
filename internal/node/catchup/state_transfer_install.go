package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// peerMajority peers with one digest end a poll, because the others cannot outnumber them.
const peerMajority = cluster.MemberCount / 2

// After a state transfer that does not fit, a run pauses for noSpaceRetryDelay, plus noSpacePauseFactor times its duration.
const (
	noSpaceRetryDelay  = 2 * time.Second
	noSpacePauseFactor = 4
)

// The throttle charges keyCost for each key of a page and each written one, and reconciliationStepCost for the reads of a step.
const (
	keyCost                = scheduler.ReadCost / 2
	reconciliationStepCost = 2 * time.Millisecond
)

// freedSpaceTimeout is for how long the last records of a deleted allocation wait for the space of its fragments.
// They then use the reserve, because its other keys are deleted only after the state transfer.
const freedSpaceTimeout = 30 * time.Second

var (
	errSpaceNotFreed            = errors.New("the deleted allocation's fragments still occupy the space for its records")
	errStateTransferRefused     = errors.New("state transfer is not ahead of the replica")
	errStateTransferUnconfirmed = errors.New("too few peers have the state transfer's state digest")
	errPageUnconfirmed          = errors.New("too few peers have the content of the state transfer's page")
)

// stateTransferRequest merges the requests for a state transfer of one allocation, until a run has ended.
type stateTransferRequest struct {
	// peer is asked first, unless it is 0.
	peer     cluster.NodeID
	isUrgent bool
	waiters  []func(isInstalled bool)
}

// requestStateTransfer has one task for each allocation, because the pages of two state transfers must not mix.
func (r *Replicator) requestStateTransfer(allocation cluster.AllocationID, request stateTransferRequest) {
	r.mutex.Lock()
	merged, isPending := r.stateTransferRequests[allocation]
	merged.peer, merged.isUrgent = request.peer, merged.isUrgent || request.isUrgent
	merged.waiters = append(merged.waiters, request.waiters...)
	r.stateTransferRequests[allocation] = merged
	r.mutex.Unlock()
	if request.isUrgent {
		r.installations.Add(allocation, scheduler.Urgent)
	} else if !isPending {
		r.installations.Add(allocation, 0)
	}
}

// ExpediteStateTransfer exempts the installation of a replica from the throttle. It may be called with the replica locked.
func (r *Replicator) ExpediteStateTransfer(allocation cluster.AllocationID) {
	if request, _ := r.getStateTransferRequest(allocation); !request.isUrgent {
		r.requestStateTransfer(allocation, stateTransferRequest{peer: request.peer, isUrgent: true})
	}
}

func (r *Replicator) getStateTransferRequest(allocation cluster.AllocationID) (request stateTransferRequest, isPending bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request, isPending = r.stateTransferRequests[allocation]
	return request, isPending
}

// installation is one run: it continues an interrupted state transfer, or else asks one peer after another for a new one.
type installation struct {
	replicator *Replicator
	allocation cluster.AllocationID
	group      *cluster.Group
	// peers[0] is being asked.
	peers        []cluster.SlotHolder
	refusedCount int
	// transfer names the witnesses' state transfers. It stays the same for all peers that the run asks.
	transfer cluster.UniqueID
	// isMeasured means that a state transfer's changes were found to fit.
	isMeasured    bool
	measuredBytes int64
	startedAt     time.Duration
	done          func(scheduler.Outcome)
}

func (r *Replicator) runInstallation(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	s := &installation{replicator: r, allocation: allocation, transfer: r.Environment.IDs.NewID(), done: done}
	// Only a replica that still answers has anything to lose by a state transfer that turns out not to fit.
	s.isMeasured = r.Inventory.GetEntry(allocation).Version == 0 || !replica.IsBudgetLimited(r.Store)
	s.startedAt = r.Environment.Clock.GetElapsed()
	request, isPending := r.getStateTransferRequest(allocation)
	s.group, _ = r.FindMembership(allocation.Group)
	if s.group != nil && (isPending || r.Inventory.GetEntry(allocation).IsInstalling) {
		s.peers = r.SortByHealth(r.ListPeers(s.group))
	}
	if index := slices.IndexFunc(s.peers, func(peer cluster.SlotHolder) bool { return peer.Node == request.peer }); index > 0 {
		s.peers[0], s.peers[index] = s.peers[index], s.peers[0]
	}
	var interrupted *replica.Installation
	if len(s.peers) > 0 {
		r.Replicas.WithReplica(allocation, func(locked *replica.Replica) { interrupted = locked.ResumeInstallation() })
	}
	switch {
	case interrupted == nil:
		s.askNextPeer()
	case interrupted.Phase == replica.PhaseCopy:
		s.resumeCopy(interrupted)
	default:
		s.reconcileReplica(interrupted)
	}
}

// runPaced calls step once the throttle allows it.
func (s *installation) runPaced(step func(isUrgent bool)) {
	r := s.replicator
	pending, _ := r.getStateTransferRequest(s.allocation)
	if delay := r.Throttle.GetDelay(scheduler.RoleTarget); delay > 0 && !pending.isUrgent {
		// Polling notices a request that has become urgent.
		r.Environment.Clock.AfterFunc(min(delay, scheduler.TimerResolution), func() { s.runPaced(step) })
	} else {
		step(pending.isUrgent)
	}
}

func (s *installation) askNextPeer() {
	if len(s.peers) == 0 {
		s.finish(false)
	} else {
		s.fetchPage(&wire.FetchStateTransfer{Allocation: s.allocation})
	}
}

// fetchPage asks peers[0] for the first page, or for the next one to measure.
func (s *installation) fetchPage(request *wire.FetchStateTransfer) {
	s.runPaced(func(isUrgent bool) {
		request.IsUrgent = isUrgent
		s.callSource(s.peers[0].Node, request, func(reply *wire.FetchStateTransferReply, err error) {
			switch {
			case err != nil:
				s.skipPeer(err)
			case !s.isMeasured && !reply.State.Deleted:
				s.measurePage(reply, request.After)
			default:
				s.confirmState(reply)
			}
		})
	})
}

func (s *installation) callSource(peer cluster.NodeID, request *wire.FetchStateTransfer, done func(*wire.FetchStateTransferReply, error)) {
	r, reply := s.replicator, &wire.FetchStateTransferReply{}
	r.Throttle.RecordCost(scheduler.RoleTarget, 4*scheduler.MessageCost)
	r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, func(err error) {
		done(reply, wire.GetReplyError(reply.Status, err))
	})
}

// measurePage is a step of a transfer that stores nothing. If all pages fit, the real one follows.
func (s *installation) measurePage(reply *wire.FetchStateTransferReply, after []byte) {
	r := s.replicator
	r.Throttle.RecordCost(scheduler.RoleTarget, GetPageCost(reply))
	if after == nil {
		s.measuredBytes = 0
	}
	page, view := makeStateTransferPage(reply, after), r.Store.NewSnapshot()
	// The budget allows for two copies of each byte. Deletions come in small writes, between which the store frees the log's copy.
	changedBytes, deletedBytes := page.MeasureDifferences(view, s.allocation)
	s.measuredBytes += changedBytes + deletedBytes/2
	view.Close()
	switch {
	case s.measuredBytes > r.Store.GetMetadataBudget():
		s.skipPeer(wire.ErrNoSpace)
	case IsLastPage(reply):
		s.isMeasured = true
		s.askNextPeer()
	default:
		s.fetchPage(&wire.FetchStateTransfer{Allocation: s.allocation, Transfer: reply.Transfer, After: reply.Page[len(reply.Page)-1].Key})
	}
}

func makeStateTransferPage(reply *wire.FetchStateTransferReply, after []byte) *replica.StateTransferPage {
	return &replica.StateTransferPage{After: after, Entries: reply.Page, IsLast: IsLastPage(reply)}
}

// confirmState keeps the state of a diverged member from spreading.
func (s *installation) confirmState(firstPage *wire.FetchStateTransferReply) {
	request := &wire.FetchDigest{Allocation: s.allocation, Version: firstPage.State.Head.Version}
	s.replicator.PollDigests(s.replicator.ListPeers(s.group), request, peerMajority, func(holders DigestHolders) {
		if holders.isConfirmed(firstPage.State.Digest) {
			s.beginCopy(firstPage)
		} else {
			s.skipPeer(errStateTransferUnconfirmed)
		}
	})
}

// reconcileReplica takes the steps that follow the last page. They need no peer.
func (s *installation) reconcileReplica(steps *replica.Installation) {
	r := s.replicator
	if steps.Phase == replica.PhaseCheck {
		if err := steps.CheckCompleteness(r.Store, s.allocation); err != nil {
			r.Replicas.RewriteReplica(s.allocation, steps.Abandon)
			s.skipPeer(err)
			return
		}
	}
	writtenCount, isInstalled, err := 0, false, replica.ErrInstallationEnded
	r.Replicas.RewriteReplica(s.allocation, func(locked *replica.Replica) {
		writtenCount, err = steps.Reconcile(locked)
		isInstalled = err == nil && !locked.GetHeader().Installing
	})
	if err != nil || isInstalled {
		s.finish(isInstalled)
		return
	}
	r.Throttle.RecordCost(scheduler.RoleTarget, reconciliationStepCost+time.Duration(writtenCount)*keyCost)
	r.Environment.Clock.AfterFunc(0, func() { s.runPaced(func(bool) { s.reconcileReplica(steps) }) })
}

func (s *installation) skipPeer(cause error) {
	s.replicator.Logger.Debug("state transfer failed", "allocation", s.allocation, "peer", s.peers[0].Node, "error", cause)
	if errors.Is(cause, wire.ErrNoSpace) {
		// Another peer's state would not fit either. The delay bounds the futile transfers, which stay open at their sources.
		clock := s.replicator.Environment.Clock
		s.replicator.recordLackOfSpace(s.allocation)
		clock.AfterFunc(noSpaceRetryDelay+min(clock.GetElapsed()-s.startedAt, time.Minute)*noSpacePauseFactor, func() { s.finish(false) })
		return
	}
	if errors.Is(cause, errStateTransferRefused) {
		s.refusedCount++
	}
	s.peers = s.peers[1:]
	s.askNextPeer()
}

// GetPageCost returns what the throttle charges for reading or storing the page.
func GetPageCost(reply *wire.FetchStateTransferReply) time.Duration {
	return time.Duration(len(reply.Page)) * keyCost
}

// finish retries while the replica is incomplete, because it answers nothing until then.
func (s *installation) finish(isInstalled bool) {
	r := s.replicator
	r.mutex.Lock()
	waiters := r.stateTransferRequests[s.allocation].waiters
	delete(r.stateTransferRequests, s.allocation)
	r.mutex.Unlock()
	// The waiters schedule their work first, so that the status never misses it.
	for _, waiter := range waiters {
		waiter(isInstalled)
	}
	switch group, _ := r.FindMembership(s.allocation.Group); {
	case group == nil || !r.Inventory.GetEntry(s.allocation).IsInstalling:
		s.done(scheduler.Finished)
	case s.refusedCount >= cluster.WriteQuorum:
		// The replica discarded a tail whose versions no peer has decided. Each recovery decides at least one more.
		r.runRecovery(s.allocation, func(error) { s.done(scheduler.Failed) })
	case s.refusedCount > 0:
		s.relayCommit()
		s.done(scheduler.Failed)
	default:
		s.done(scheduler.Failed)
	}
}

// relayCommit tells the peers that the interrupted state transfer's version is decided. If all that know it
// are gone, the others have only older state transfers, and may need this member to decide the version again.
func (s *installation) relayCommit() {
	r, commit, isDecided := s.replicator, &wire.Commit{Allocation: s.allocation}, false
	r.Replicas.WithReplica(s.allocation, func(replica *replica.Replica) { commit.Decided, isDecided = replica.GetStateTransferHead() })
	if !isDecided {
		return
	}
	for _, peer := range r.ListPeers(s.group) {
		r.Environment.Transport.Send(peer.Node, wire.ClassRepair, commit)
	}
}
