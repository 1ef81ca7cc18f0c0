package sim

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// client writes to one allocation through the router of its process, or else with a coordinator of its own.
type client struct {
	*process
	model       *allocationModel
	coordinator *coordinator.Coordinator
	// reservation is the last that the client has committed, or nil.
	reservation *staging.Reservation
	// pendingCount counts the writes and reads that have not returned.
	pendingCount int
}

func (s *simulation) newClient(model *allocationModel) *client {
	p := s.newProcess(fmt.Sprintf("client%d", len(s.clients)))
	p.isOldClient = s.upgrade.hasOldClients && len(s.clients)%2 == 0
	c := &client{process: p, model: model, coordinator: coordinator.NewCoordinator(p.env, model.id, coordinator.Options{})}
	s.clients = append(s.clients, c)
	return c
}

// submitWrite makes one attempt at o, unless the client has a router. done may be nil.
func (c *client) submitWrite(o *operation, done func(history.Result, error)) (cancel func(error)) {
	if c.router != nil {
		return c.commitWrite(o, router.Write{Submission: o.submission}, done)
	}
	submission := o.submission
	o.unresolvedCount++
	c.pendingCount++
	if c.sim.trace != nil {
		c.sim.logf("%s submits %v: %v %q", c.name, submission.Operation.ID, submission.Operation.Changes[0].Kind,
			submission.Operation.Changes[0].Path)
	}
	a := c.beginAttempt(o, submission.BaseVersionFixed)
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

// startRead runs and checks a read. done may be nil.
func (c *client) startRead(query history.Query, done func(*coordinator.ReadResult, error)) {
	minVersion := c.model.declared
	c.pendingCount++
	c.routes[routeRead].expiresAt = 0
	c.sim.logf("%s reads %q", c.name, query.Path)
	if c.router != nil && c.home.IsZero() && !c.isReadOnly && c.sim.drawChance(c.sim.openForWritingRate) {
		c.router.ExpectWrite(c.model.id)
	}
	options := coordinator.ReadOptions{Query: query, WithData: true}
	options.WithCurrentVersion = query.Kind == history.QueryList && query.Path == prefixes[0]
	c.coordinator.Read(options, func(result *coordinator.ReadResult, err error) {
		c.pendingCount--
		c.sim.logf("%s: read of %q returns error %v", c.name, query.Path, err)
		c.model.checkReadResult(&options, minVersion, c.isOldClient, result, err)
		if done != nil {
			done(result, err)
		}
	})
}
