package sim

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// sharingKinds are the changes of drawOperation that make committed content current again.
var sharingKinds = []history.ChangeKind{history.ChangeCopy, history.ChangeCopyVersion, history.ChangeRestore, history.ChangeRestorePrefix}

// sharingScenarios each store content, and then pass proceed the start of a write that shares it.
var sharingScenarios = []func(c *client, proceed func(share func())){
	(*client).prepareCopy, (*client).prepareCopy, (*client).prepareRestore, (*client).prepareCompletion, (*client).preparePartCopy,
	(*client).prepareOverlappedRestore,
}

// startSharingScenario runs all steps under the schedule's faults.
func (g *placementGroup) startSharingScenario() {
	drawElement(g.simulation, sharingScenarios...)(g.drawClient(), func(share func()) { share() })
}

// shareDegradedContent stores content while some members are cut off, and shares it after others have been lost.
// Random faults rarely let a scenario reach its last step, and then leave fewer than W members complete.
func (g *placementGroup) shareDegradedContent() {
	c, absent := g.drawClient(), g.drawSlots(0, 1, 2, 3, 3, 3)
	var share func()
	g.setIsolation(absent, true)
	g.runWithHealthyNetwork(func() {
		drawElement(g.simulation, sharingScenarios...)(c, func(prepared func()) { share = prepared })
		g.clock.AdvanceUntil(100*time.Millisecond, func() bool { return share != nil })
	})
	g.setIsolation(absent, false)
	if share == nil {
		return
	}
	loseMembers := drawElement(g.simulation, g.replaceMembers, g.isolateFewMembers, g.isolateFewMembers)
	// A later loss falls between two attempts.
	g.clock.AfterFunc(g.drawDuration(0, 0, 0, 2*time.Millisecond), loseMembers)
	c.AfterFunc(0, share)
	g.clock.Advance(g.drawDuration(2*time.Millisecond, 50*time.Millisecond) + 2*time.Millisecond)
}

// isolateFewMembers leaves a write quorum.
func (g *placementGroup) isolateFewMembers() {
	slots := g.drawSlots(1, 1, 2, 3)
	g.setIsolation(slots, true)
	g.scheduleFaultEnd(func() { g.setIsolation(slots, false) })
}

// submitThen calls proceed if o succeeds.
func (c *client) submitThen(o *operation, proceed func(history.Result)) {
	c.submitWrite(o, func(result history.Result, err error) {
		if err == nil && result.Status == history.StatusOK {
			proceed(result)
		}
	})
}

// storeFile calls proceed if an inline or a staged put succeeds.
func (c *client) storeFile(path string, proceed func(history.Result)) {
	if c.sim.drawChance(4) {
		c.submitThen(c.newInlinePut(path), proceed)
		return
	}
	c.startStagedWrite(history.Change{Kind: history.ChangePut, Path: path}, c.sim.drawStagedContent(), proceed)
}

// prepareCopy stores two files. The second may replace the first while that is copied.
func (c *client) prepareCopy(proceed func(share func())) {
	s := c.sim
	order := s.random.Perm(len(paths))
	source, replacement, target := paths[order[0]], paths[order[1]], paths[order[2]]
	replaceSource := func() {
		if s.drawChance(3) {
			c.submitWrite(c.newInlinePut(source), nil)
			return
		}
		c.submitWrite(c.newOperation(history.Change{Kind: history.ChangeRename, Path: source, Source: replacement}), nil)
	}
	share := func() {
		r := c.commitContent(c.newOperation(history.Change{Kind: history.ChangeCopy, Path: target, Source: source}), nil)
		switch s.random.IntN(4) {
		case 0, 1:
			r.afterConfirmation = sync.OnceFunc(replaceSource)
		case 2:
			c.AfterFunc(s.drawDuration(0, 2*time.Millisecond, 10*time.Millisecond), replaceSource)
		}
	}
	c.storeFile(replacement, func(history.Result) {
		c.storeFile(source, func(history.Result) { proceed(share) })
	})
}

// prepareRestore stores a file and deletes it.
func (c *client) prepareRestore(proceed func(share func())) {
	path := c.sim.drawPath()
	c.storeFile(path, func(stored history.Result) {
		restore := history.Change{Kind: history.ChangeRestore, Path: path, Version: stored.Version}
		if c.sim.drawChance(2) {
			restore.Kind, restore.Path = history.ChangeRestorePrefix, path[:len(prefixes[0])]
		}
		c.submitThen(c.newOperation(history.Change{Kind: history.ChangeDelete, Path: path}), func(history.Result) {
			proceed(func() { c.commitContent(c.newOperation(restore), nil) })
		})
	})
}

// prepareOverlappedRestore stores a file, and restores its prefix. After the confirmation, which
// finds the file unchanged, a put gives it a new blob with the same bytes. That is no conflict.
func (c *client) prepareOverlappedRestore(proceed func(share func())) {
	path := c.sim.drawPath()
	first := c.newInlinePut(path)
	putAgain := func() {
		second := c.newOperation(first.submission.Operation.Changes...)
		second.submission.Payloads = first.submission.Payloads
		c.submitWrite(second, nil)
	}
	c.submitThen(first, func(stored history.Result) {
		restore := history.Change{Kind: history.ChangeRestorePrefix, Path: path[:len(prefixes[0])], Version: stored.Version}
		proceed(func() { c.commitContent(c.newOperation(restore), nil).afterConfirmation = sync.OnceFunc(putAgain) })
	})
}

// multipartUpload has one part, because only the last one may be smaller than history.MinPartSize.
type multipartUpload struct {
	client   *client
	creation *operation
	// part has the path, the ID and the part number. content has the digest in the upload's attributes.
	part    history.Change
	content []byte
}

// createUpload calls proceed if the creation succeeds.
func (c *client) createUpload(proceed func(*multipartUpload)) {
	s := c.sim
	u := &multipartUpload{client: c, content: s.drawStagedContent()}
	u.part = history.Change{
		Kind: history.ChangePutPart, Path: s.drawPath(), Upload: cluster.UniqueID{Origin: s.random.Uint64()}, PartNumber: 1,
	}
	create := u.part
	setContent(&create, u.content)
	create.Kind, create.Content = history.ChangeCreateCheckedUpload, history.Content{}
	u.creation = c.newOperation(create)
	c.submitThen(u.creation, func(history.Result) { proceed(u) })
}

func (u *multipartUpload) completeUpload(part history.Result) {
	change := u.part
	change.Kind, change.Parts = history.ChangeCompleteUpload, []history.CompletedPart{{Number: 1, ETag: part.ETag}}
	completion := u.client.newOperation(change)
	completion.creation = u.creation
	u.client.commitContent(completion, nil)
}

func (c *client) prepareCompletion(proceed func(share func())) {
	c.createUpload(func(u *multipartUpload) {
		c.startStagedWrite(u.part, u.content, func(part history.Result) {
			proceed(func() { u.completeUpload(part) })
		})
	})
}

// preparePartCopy copies from an offset, so that the file is never a whole inline blob, whose digest a read would check.
func (c *client) preparePartCopy(proceed func(share func())) {
	source := c.sim.drawPath()
	c.storeFile(source, func(history.Result) {
		c.createUpload(func(u *multipartUpload) {
			change := u.part
			change.Kind, change.Source = history.ChangeCopyPart, source
			change.Offset, change.Length = drawElement[int64](c.sim, 1, 1, stripeSize+1), history.ToEnd
			proceed(func() { c.commitContent(c.newOperation(change), u.completeUpload) })
		})
	})
}
