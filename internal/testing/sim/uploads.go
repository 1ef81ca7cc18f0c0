package sim

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// stripeSize exceeds each inline payload of the workload, which is always one stripe.
const stripeSize = 120

func init() { erasure.SetSimulatedStripeSize(stripeSize) }

// stagedSizes cover a partial and a full last stripe, and more stripes than the window.
var stagedSizes = []int{24, 24, stripeSize, stripeSize + 8, 2 * stripeSize, 3*stripeSize + 24, (staging.MaxWindow+1)*stripeSize + 8}

// streamedUpload does what package transfer does with a body, whose stripes may arrive slowly.
type streamedUpload struct {
	client *client
	upload *staging.Upload
	unsent []byte
	// maxInputDelay bounds the wait for each stripe of the body.
	maxInputDelay time.Duration
	done          func(error)
}

func (s *simulation) drawStagedContent() []byte { return s.drawBytes(drawElement(s, stagedSizes...)) }

// startStagedWrite uploads content for change, and commits it. proceed, unless nil, follows a success.
func (c *client) startStagedWrite(change history.Change, content []byte, proceed func(history.Result)) {
	c.stageContent(change, content, func(o *operation) { c.commitContent(o, proceed) })
}

// replaceConfirmedHolders commits a blob that only W members hold, and replaces members between its confirmation and its submission.
func (g *placementGroup) replaceConfirmedHolders() {
	c, absent := g.drawClient(), g.drawSlots(cluster.MemberCount-cluster.WriteQuorum)
	isStepEnded := false
	replaceHolders := func() {
		if !isStepEnded {
			isStepEnded = true
			g.setIsolation(absent, false)
			g.replaceMembers()
			c.refreshMap()
		}
	}
	g.setIsolation(absent, true)
	g.runWithHealthyNetwork(func() {
		c.stageContent(history.Change{Kind: history.ChangePut, Path: g.drawPath()}, g.drawStagedContent(), func(o *operation) {
			c.commitContent(o, nil).afterConfirmation = replaceHolders
		})
		g.clock.AdvanceUntil(100*time.Millisecond, func() bool { return isStepEnded })
	})
	isStepEnded = true
	g.setIsolation(absent, false)
}

// isolateStagedHolders stages a blob on 9 members, and isolates three of them as the tenth returns. Then W members accept, and 6 hold it.
func (g *placementGroup) isolateStagedHolders() {
	c, lost := g.drawClient(), g.drawSlots(cluster.MemberCount-cluster.WriteQuorum+1)
	var absent cluster.SlotSet
	absent.Add(slices.Collect(lost.All())[0])
	isStepEnded := false
	g.setIsolation(absent, true)
	g.runWithHealthyNetwork(func() {
		c.stageContent(history.Change{Kind: history.ChangePut, Path: g.drawPath()}, g.drawStagedContent(), func(o *operation) {
			c.AfterFunc(10*time.Millisecond, func() {
				if !isStepEnded {
					g.setIsolation(absent, false)
					g.setIsolation(lost&^absent, true)
				}
				c.commitContent(o, nil)
			})
		})
		g.clock.Advance(100 * time.Millisecond)
	})
	isStepEnded = true
	g.setIsolation(lost, false)
}

// stageContent uploads content for change. If that succeeds, it passes commit the operation.
func (c *client) stageContent(change history.Change, content []byte, commit func(*operation)) {
	c.drawPlacement(func(placement staging.Placement) { c.stagePlacedContent(change, content, placement, commit) })
}

func (c *client) stagePlacedContent(change history.Change, content []byte, placement staging.Placement, commit func(*operation)) {
	s := c.sim
	setContent(&change, content)
	s.logf("%s uploads %d bytes", c.name, len(content))
	upload := c.stager.StartUpload(c.model.id, drawElement[uint32](s, 1, 3, staging.MaxBlobStripes), new(deadline.Deadline))
	upload.Placement = placement
	u := &streamedUpload{client: c, upload: upload, unsent: content}
	u.maxInputDelay = drawElement(s, 0, 0, 0, 0, 0, time.Millisecond, 20*time.Millisecond, 500*time.Millisecond)
	u.done = func(err error) {
		change.Content.Staged = upload.GetBlobs()
		s.logf("%s: upload of blobs %v returns error %v", c.name, change.Content.Staged, err)
		s.markIf(err != nil, markUploadFailed)
		c.pendingCount--
		if err != nil {
			c.forgetBlobs(change.Content.Staged)
			return
		}
		commit(c.newOperation(change))
	}
	c.pendingCount++
	c.scheduleCancellation(u.upload.Cancel)
	u.sendNextStripe()
}

func (c *client) forgetBlobs(blobs []history.Blob) {
	for _, blob := range blobs {
		c.stager.ForgetBlob(blob.GetAllocation(c.model.id), blob.ID)
	}
}

func (u *streamedUpload) sendNextStripe() {
	c, data := u.client, u.unsent[:min(stripeSize, len(u.unsent))]
	if len(data) == 0 {
		u.upload.Finish(u.done)
		return
	}
	u.unsent = u.unsent[len(data):]
	isWaiting := false
	u.upload.AddStripe(len(data), func(stripe *staging.Stripe, err error) {
		c.sim.markIf(isWaiting && err == nil, markWindowFull)
		if err != nil {
			u.upload.Finish(u.done)
			return
		}
		if stripe.Index == 0 {
			for _, model := range append([]*allocationModel{c.model}, c.model.locations...) {
				model.getBlob(stripe.Blob).isStaged = true
			}
			c.model.stagedBlobs = append(c.model.stagedBlobs, stripe.Blob)
		}
		// The stripes are encoded in parallel, so they may be sent in any order.
		c.AfterFunc(c.sim.drawDuration(baseLatency), func() {
			fragments := erasure.Encode(stripe.Blob, stripe.Index, data)
			// The caller reuses the memory, so a fragment that is sent after this callback would be corrupt.
			stripe.Send(&fragments, func() { fragments = erasure.Fragments{} })
		})
		c.AfterFunc(c.sim.drawDuration(u.maxInputDelay), u.sendNextStripe)
	})
	isWaiting = true
}

// scheduleCancellation sometimes ends the caller's context.
func (c *client) scheduleCancellation(cancel func(error)) {
	if c.sim.drawChance(16) {
		c.AfterFunc(c.sim.drawDuration(time.Millisecond, 30*time.Millisecond), func() { cancel(context.Canceled) })
	}
}

// commitContent commits o, which has staged or shared content. proceed, unless nil, follows a success.
func (c *client) commitContent(o *operation, proceed func(history.Result)) *contentRouter {
	r := &contentRouter{client: c, template: o, afterConfirmation: func() {}}
	o.evidence = newContentEvidence(c.process)
	c.pendingCount++
	write := router.Write{Allocation: c.model.id, Submission: o.submission}
	cancel := c.stager.Commit(r, write, func(result history.Result, err error) {
		c.pendingCount--
		c.forgetBlobs(o.submission.Operation.Changes[0].Content.Staged)
		if err != nil || result.Status != history.StatusOK {
			return
		}
		c.model.checkConfirmation(r.last)
		c.sim.markIf(r.operationCount > 1, markCopyRepeated)
		if proceed != nil {
			proceed(result)
		}
	})
	c.scheduleCancellation(cancel)
	return r
}

// contentRouter implements staging.Router for one write. Each call of Commit is a new operation with the start of template.
type contentRouter struct {
	client         *client
	template, last *operation
	operationCount int
	// afterConfirmation precedes each attempt.
	afterConfirmation func()
}

// observeConfirmations discards the evidence of an attempt that ended before it sent its operation.
func (r *contentRouter) observeConfirmations(confirm router.Confirmer) router.Confirmer {
	if confirm == nil {
		// The check of the acknowledgement reports this defect.
		confirm = func(_ *coordinator.Submission, _ time.Duration, done func(error)) func() {
			done(nil)
			return func() {}
		}
	}
	return func(submission *coordinator.Submission, timeout time.Duration, done func(error)) func() {
		r.template.evidence.discardChecks()
		return confirm(submission, timeout, func(err error) {
			r.template.evidence.confirmedAt = r.client.GetElapsed()
			r.afterConfirmation()
			done(err)
		})
	}
}

func (r *contentRouter) GetCoordinator(cluster.AllocationID) *coordinator.Coordinator {
	return r.client.coordinator
}

// Commit makes a single attempt if the client has no router, and may delay it after the confirmation.
func (r *contentRouter) Commit(write router.Write, done func(history.Result, error)) (cancel func(error)) {
	if write.Allocation != r.client.model.id {
		return r.client.commitInDataAllocation(write, done)
	}
	c, o := r.client, new(*r.template)
	o.submission = write.Submission
	o.submission.Operation.ID = c.env.IDs.NewID()
	c.model.operations[o.submission.Operation.ID] = o
	r.last = o
	r.operationCount++
	write.Confirm = r.observeConfirmations(write.Confirm)
	if c.router != nil {
		return c.commitWrite(o, write, done)
	}
	cancelConfirmation := write.Confirm(&o.submission, time.Second, func(err error) {
		if err != nil {
			done(history.Result{}, err)
			return
		}
		c.AfterFunc(c.sim.drawDuration(0, time.Millisecond, 200*time.Millisecond), func() { c.submitWrite(o, done) })
	})
	return func(error) { cancelConfirmation() }
}
