package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// polledMemberCount hides one member that is slow or has missed the commit.
	polledMemberCount = 2
	logPageSize       = 256
	// readTimeout ends the follower of a process that has stopped its timers.
	readTimeout = time.Minute
)

// MakeLogQuery returns the query for the next batches after version.
func MakeLogQuery(version uint64) history.Query {
	return history.Query{Kind: history.QueryLog, AtVersion: true, Version: version + 1, Limit: logPageSize}
}

// follower fills a buffer. A member answers only with committed batches, which are never undone, so one reply suffices.
// A quorum is needed only to learn that there is no further one.
type follower struct {
	hub        *Hub
	allocation cluster.AllocationID
	events     *buffer
	// Each slot in pending owes one element to replies, and is not asked again before that.
	pending cluster.SlotSet
	replies chan memberReply
}

type memberReply struct {
	slot cluster.Slot
	// answer is nil after a failure.
	answer []byte
}

// pollMembers reports whether a member has returned new batches within wire.LongPollDuration.
func (f *follower) pollMembers() bool {
	timer := time.NewTimer(wire.LongPollDuration)
	defer timer.Stop()
	for asked := f.askMembers(); asked != 0; {
		select {
		case reply := <-f.replies:
			f.pending.Remove(reply.slot)
			var answer history.Answer
			if asked.Has(reply.slot) && codec.Decode(reply.answer, &answer) == nil && len(answer.Log) > 0 {
				return f.events.appendLog(answer.Log)
			}
			asked.Remove(reply.slot)
		case <-timer.C:
			return false
		}
	}
	return false
}

func (f *follower) askMembers() (asked cluster.SlotSet) {
	env, query := f.hub.env, MakeLogQuery(f.events.getLastVersion())
	group := env.Directory.GetGroup(f.allocation.Group)
	request := &wire.Read{Allocation: f.allocation, Query: query, MinVersion: query.Version, WithAnswer: true, IsLongPoll: true}
	for _, index := range rand.Perm(cluster.MemberCount) {
		if group == nil || asked.Count() == polledMemberCount {
			break
		}
		slot, node := cluster.Slot(index), group.Members[index].Node
		if f.pending.Has(slot) || env.Transport.GetHealth(node) != wire.HealthUp {
			continue
		}
		asked.Add(slot)
		f.pending.Add(slot)
		reply := new(wire.ReadReply)
		// A foreground connection would be pinged every few milliseconds while the call is pending.
		env.Transport.Call(node, wire.ClassProbe, request, reply, func(err error) {
			if err != nil || reply.Status != wire.StatusOK {
				reply.Answer = nil
			}
			f.replies <- memberReply{slot, reply.Answer}
		})
	}
	return asked
}

// runQuery returns nil unless a quorum answers with history.StatusOK.
func (f *follower) runQuery(query history.Query) *history.Answer {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	result, err := wait.ForCallback(ctx, func(done func(*coordinator.ReadResult, error)) {
		f.hub.getCoordinator(f.allocation).Read(coordinator.ReadOptions{Query: query}, done)
	})
	if err != nil || result.Answer.Status != history.StatusOK {
		return nil
	}
	return &result.Answer
}

func (f *follower) readHead() bool {
	answer := f.runQuery(history.Query{Kind: history.QueryState})
	if answer != nil {
		f.events.startAfter(answer.Version)
	}
	return answer != nil
}

// readQuorum also finds an acknowledged batch whose coordinator has crashed before its Commit.
func (f *follower) readQuorum() bool {
	answer := f.runQuery(MakeLogQuery(f.events.getLastVersion()))
	return answer != nil && f.events.appendLog(answer.Log)
}
