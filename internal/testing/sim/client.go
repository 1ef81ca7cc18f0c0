package sim

import (
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// client writes to one allocation through the router of its process, or else with a coordinator of its own.
type client struct {
	*process
	model       *allocationModel
	coordinator *coordinator.Coordinator
	// pendingCount counts the writes and reads that have not returned.
	pendingCount int
}

func (s *simulation) newClient(model *allocationModel) *client {
	p := s.newProcess(fmt.Sprintf("client%d", len(s.clients)))
	c := &client{process: p, model: model, coordinator: coordinator.NewCoordinator(p.env, model.id, coordinator.Options{})}
	s.clients = append(s.clients, c)
	return c
}

// submitWrite makes one attempt at o, unless the client has a router. done may be nil.
func (c *client) submitWrite(o *operation, done func(history.Result, error)) (cancel func(error)) {
	if c.router != nil {
		return c.commitWrite(o, router.Write{Submission: o.submission, Confirm: o.confirm}, done)
	}
	submission := o.submission
	o.unresolvedCount++
	c.pendingCount++
	if c.sim.trace != nil {
		c.sim.logf("%s submits %v: %v %q", c.name, submission.Operation.ID, submission.Operation.Changes[0].Kind, submission.Operation.Changes[0].Path)
	}
	a := c.beginAttempt(o)
	c.coordinator.Submit(&submission, func(result history.Result, err error) {
		c.endAttempt(a)
		c.pendingCount--
		if c.sim.trace != nil {
			c.sim.logf("%s: write %v returns %q at version %d, error %v", c.name, submission.Operation.ID, result.Status, result.Version, err)
		}
		c.model.checkWriteResult(o, &submission, result, err)
		if done != nil {
			done(result, err)
		}
	})
	return func(error) { c.withdrawWrite(a, &submission) }
}

// withdrawWrite is the cancellation of a caller's context.
func (c *client) withdrawWrite(a *attempt, submission *coordinator.Submission) {
	if c.coordinator.Withdraw(submission) {
		c.endAttempt(a)
		c.pendingCount--
		c.sim.mark(markWithdrawal)
		if !submission.MayBeApplied() {
			c.model.recordRefusal(a.operation)
		}
	}
}

// stageBlob sends the one stripe of o's blob, and confirms it a while after W members have acknowledged it.
func (c *client) stageBlob(o *operation, done func()) {
	blob, group := o.submission.Operation.Changes[0].Content.Staged[0], c.group
	fragments := erasure.Encode(blob.ID, 0, o.stagedContent)
	var acknowledged cluster.SlotSet
	for slot := range cluster.AllSlots.All() {
		request := &wire.Stage{Allocation: c.model.id, Epoch: group.Epoch, Address: wire.FragmentAddress{Blob: blob.ID, Slot: slot}, Fragment: fragments[slot]}
		reply := new(wire.StatusReply)
		c.Call(group.Members[slot].Node, wire.ClassBulk, request, reply, func(err error) {
			if wire.GetReplyError(reply.Status, err) != nil {
				return
			}
			if acknowledged.Add(slot); acknowledged.Count() == cluster.WriteQuorum {
				c.AfterFunc(c.sim.drawDuration(0, time.Millisecond, 200*time.Millisecond), func() { c.confirmBlob(o, blob, done) })
			}
		})
	}
}

// confirmBlob calls done a while after the confirmation has succeeded. Otherwise o is never submitted.
func (c *client) confirmBlob(o *operation, blob history.Blob, done func()) {
	request := coordinator.ConfirmationRequest{Allocation: c.model.id, Staged: []history.Blob{blob}, Timeout: time.Second}
	o.confirm = func(submission *coordinator.Submission, _ time.Duration, done func(error)) func() {
		return coordinator.ConfirmDurability(c.env, request, func(epoch cluster.Epoch, err error) {
			submission.ConfirmedEpoch = epoch
			done(err)
		})
	}
	o.confirm(&o.submission, request.Timeout, func(err error) {
		if err == nil {
			c.AfterFunc(c.sim.drawDuration(0, time.Millisecond, 200*time.Millisecond), done)
		}
	})
}

// startRead runs and checks a read. done may be nil.
func (c *client) startRead(query history.Query, done func(*coordinator.ReadResult, error)) {
	minVersion := c.model.declared
	c.pendingCount++
	c.routes[routeRead].expiresAt = 0
	c.sim.logf("%s reads %q", c.name, query.Path)
	options := coordinator.ReadOptions{Query: query, WithData: true}
	options.WithCurrentVersion = query.Kind == history.QueryList && query.Path == prefixes[0]
	c.coordinator.Read(options, func(result *coordinator.ReadResult, err error) {
		c.pendingCount--
		c.sim.logf("%s: read of %q returns error %v", c.name, query.Path, err)
		c.model.checkReadResult(&options, minVersion, result, err)
		if done != nil {
			done(result, err)
		}
	})
}
