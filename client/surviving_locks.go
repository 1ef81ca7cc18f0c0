package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// errNotVoting means that a member has answered, and has no history to consult.
var errNotVoting = errors.New("member does not vote")

// checkNoSnapshotIsLocked replaces the check of a final batch that cannot be committed. WriteQuorum members have each acknowledged
// lock, so its absence takes the answers of more voters than may lack it, or of every member that is not removed.
func (a *Allocation) checkNoSnapshotIsLocked(ctx context.Context, id cluster.AllocationID) error {
	clusterMap := a.getEngine().GetControl().GetMap()
	group := clusterMap.Groups[id.Group]
	if group == nil {
		return fmt.Errorf("%w: the cluster map lacks group %d", ErrUnavailable, id.Group)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*inspectTimeout)
	defer cancel()
	results := make([]error, cluster.MemberCount)
	var calls sync.WaitGroup
	for slot, member := range group.Members {
		if results[slot] = errNotVoting; !clusterMap.IsRemoved(member.Node) {
			calls.Go(func() { results[slot] = checkMemberHasNoLock(a.newMemberCaller(ctx, member.Node), id, group.Epoch) })
		}
	}
	calls.Wait()
	voterCount, silentCount := 0, 0
	for _, err := range results {
		switch {
		case err == nil:
			voterCount++
		case errors.Is(err, ErrSnapshotLocked):
			return err
		case !errors.Is(err, errNotVoting):
			silentCount++
		}
	}
	if silentCount > 0 && voterCount <= cluster.MemberCount-cluster.WriteQuorum {
		return fmt.Errorf("%w: %d members of group %d do not answer, and may have a locked snapshot; start or remove them",
			ErrUnavailable, silentCount, id.Group)
	}
	return nil
}

// memberCaller sends request to one member. status is a field of reply, and StatusPreempted is no error.
type memberCaller func(request wire.Request, reply codec.Value, status *wire.Status) error

func (a *Allocation) newMemberCaller(ctx context.Context, node cluster.NodeID) memberCaller {
	return func(request wire.Request, reply codec.Value, status *wire.Status) error {
		_, err := wait.ForCallback(ctx, func(done func(struct{}, error)) {
			a.getEngine().GetNodePool().Call(node, wire.ClassForeground, request, reply, func(err error) { done(struct{}{}, err) })
		})
		switch {
		case err != nil:
			return err
		case *status == wire.StatusJoining:
			return errNotVoting
		case *status == wire.StatusPreempted:
			return nil
		}
		return wire.GetReplyError(*status, nil)
	}
}

// checkMemberHasNoLock includes the tentative batches, because one of them may be acknowledged. It uses the member's clock.
func checkMemberHasNoLock(call memberCaller, id cluster.AllocationID, epoch cluster.Epoch) error {
	lockedUntil, hasTail, err := readCommittedLockTime(call, id)
	if err == nil && hasTail {
		// A batch may be committed meanwhile, so the state is read again after the tail.
		var tentativeTime int64
		if tentativeTime, err = readTentativeLockTime(call, id, epoch); err == nil {
			lockedUntil, _, err = readCommittedLockTime(call, id)
			lockedUntil = max(lockedUntil, tentativeTime)
		}
	}
	if err != nil || lockedUntil == 0 {
		return err
	}
	var clock wire.FetchTimeReply
	if err := call(&wire.FetchTime{Allocation: id}, &clock, &clock.Status); err != nil || lockedUntil <= clock.WallTime {
		return err
	}
	return ErrSnapshotLocked
}

func readCommittedLockTime(call memberCaller, id cluster.AllocationID) (lockedUntil int64, hasTail bool, err error) {
	var reply wire.ReadReply
	request := &wire.Read{Allocation: id, Query: history.Query{Kind: history.QueryState}, WithAnswer: true}
	if err := call(request, &reply, &reply.Status); err != nil {
		return 0, false, err
	}
	var answer history.Answer
	if err := codec.Decode(reply.Answer, &answer); err != nil || answer.State == nil {
		return 0, false, err
	}
	return answer.State.Snapshots.LockedUntil, len(reply.Tentative) > 0, nil
}

// readTentativeLockTime sends the member's own promise as the ballot, or else the lowest of epoch. So it fences no coordinator of epoch.
func readTentativeLockTime(call memberCaller, id cluster.AllocationID, epoch cluster.Epoch) (lockedUntil int64, err error) {
	reply := &wire.PrepareReply{Status: wire.StatusPreempted, Promised: cluster.Ballot{Epoch: epoch}}
	for reply.Status == wire.StatusPreempted {
		request := &wire.Prepare{Allocation: id, Ballot: reply.Promised}
		reply = new(wire.PrepareReply)
		if err := call(request, reply, &reply.Status); err != nil {
			return 0, err
		}
	}
	for _, payload := range reply.Tail {
		batch, err := history.ParseBatch(payload.Encoded)
		if err != nil {
			return 0, err
		}
		for _, operation := range batch.Operations {
			for _, change := range operation.Changes {
				if change.Kind == history.ChangeCreateSnapshot {
					lockedUntil = max(lockedUntil, change.Snapshot.LockedUntil)
				}
			}
		}
	}
	return lockedUntil, nil
}
