package gc

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// keptPageLength bounds the runs of one check and of one release.
	keptPageLength = 128
	// delayPerKeptFile lengthens the pause between two passes, so that their cost is bounded for any number of files.
	delayPerKeptFile = 10 * time.Millisecond
	// delayPerReadFile does the same for each current file, after a pass that has read them all.
	delayPerReadFile = 100 * time.Microsecond
)

// releasePass visits each run of kept files once, and releases those whose successors all have SuccessorQuorum holders.
// Only the allocation's prune task uses it.
type releasePass struct {
	// horizon is that of the state at the start. Each file that the pass checks follows all that were kept up to it.
	horizon uint64
	// next has the start of the next page.
	next history.KeptRange
	// isScanned is set once a page has included the last run.
	isScanned bool
	// released has the ranges of the last release. Its work limit may have left some of their files.
	released []history.KeptRange
	// moved has the paths whose moved file lacks holders, until listUnneededPage has judged them.
	// unneeded has those that remain to be released.
	moved           map[string]movedPath
	unneeded        []history.KeptRange
	hasReadAllFiles bool
	// cause describes the first run that stays kept.
	cause error
	// lostDigest covers the current files that cannot be rebuilt. lostRuns has up to keptPageLength of the runs that they keep.
	lostDigest uint64
	lostRuns   []history.KeptRun
}

// chooseReleaseStep is choosePruneStep for the next page of kept files.
func (c *Collector) chooseReleaseStep(allocation cluster.AllocationID, group *cluster.Group, t *tracker, done func(error)) func() {
	if t.pass == nil {
		t.pass = &releasePass{horizon: t.state.Horizon, moved: map[string]movedPath{}}
	}
	pass, head := t.pass, t.state.Head.Version
	finishStep := func(released []history.KeptRange, isLast bool) {
		if isLast {
			released = append(released, c.finishPass(allocation, t, pass)...)
		}
		if len(released) == 0 {
			c.prunes.Add(allocation, 0)
			done(nil)
			return
		}
		c.submitPrune(allocation, t, head, history.Change{Version: pass.horizon, Prune: c.makeRelease(t, released)}, done)
	}
	request := &wire.CheckPrune{Allocation: allocation, Epoch: group.Epoch, Version: pass.horizon}
	return func() {
		c.checkMembers(group, t, request, func(_ []*wire.CheckPruneReply, err error) {
			if err != nil {
				pass.recordFailure(err)
				finishStep(nil, true)
				return
			}
			c.checkKeptPage(allocation, pass, finishStep)
		})
	}
}

// makeRelease names whole paths before format 5, where each has one run. It must follow the check, whose state may have been upgraded.
func (c *Collector) makeRelease(t *tracker, ranges []history.KeptRange) *history.PruneOptions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.state.Format >= 5 {
		// An encoding below wire version 5 omits the ranges, and must then release nothing else.
		return &history.PruneOptions{ReleasedRanges: ranges, KeepsReplaced: true}
	}
	options := new(history.PruneOptions)
	for _, released := range ranges {
		options.ReleasedPaths = append(options.ReleasedPaths, released.Path)
	}
	return options
}

// recordFailure keeps a pass that has not seen all paths from judging the set of lost files.
func (p *releasePass) recordFailure(cause error) { p.cause, p.lostRuns = cause, nil }

// checkKeptPage calls done with the ranges of the next page that may be released.
func (c *Collector) checkKeptPage(allocation cluster.AllocationID, pass *releasePass, done func(ranges []history.KeptRange, isLast bool)) {
	check := newHolderCheck(c.ForeignEnvironment, allocation)
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		pass.recordFailure(errBehind)
		done(nil, true)
		return
	}
	if pass.isScanned && len(pass.released) == 0 {
		unneeded := pass.listUnneededPage(snapshot, allocation, &state)
		snapshot.Close()
		done(unneeded, len(unneeded) == 0)
		return
	}
	page := pass.loadNextPage(snapshot, &state, check)
	snapshot.Close()
	check.countHolders(func() {
		pass.released = nil
		for index, run := range page {
			if pass.judgeRun(run, check.getSuccessorHolders(index)) {
				pass.released = append(pass.released, run.KeptRange)
			}
		}
		done(pass.released, pass.isScanned && len(pass.released)+len(pass.moved) == 0)
	})
}

// judgeRun reports whether run may be released, and otherwise records why not.
func (p *releasePass) judgeRun(run history.KeptRun, holders successorHolders) (isReleased bool) {
	switch {
	case holders.renamed.confirmed < SuccessorQuorum:
		run.Current, run.IsMoved = run.Renamed, true
		p.recordBlocked(run, holders.renamed.holderCounts)
	case run.IsMoved || run.Replacement != nil || run.Former != nil:
		return p.judgeUnloggedRun(run, holders)
	case holders.current.confirmed < SuccessorQuorum:
		p.recordBlocked(run, holders.current.holderCounts)
	default:
		return true
	}
	return false
}

// loadNextPage returns the runs that the last release did not finish, or else the next ones. It adds their successors to check.
func (p *releasePass) loadNextPage(reader kv.Reader, state *history.State, check *holderCheck) (page []history.KeptRun) {
	for _, released := range p.released {
		if run, isFound := p.findRemainder(reader, check.owner, state, released); isFound {
			page = append(page, run)
			check.addSuccessors(run)
		}
	}
	if len(page) > 0 || p.isScanned {
		return page
	}
	for run := range history.ScanKeptRuns(reader, check.owner, state, p.next) {
		if p.next = run.KeptRange; len(page) == keptPageLength || check.rangeCount >= wire.MaxCheckedRanges {
			return page
		}
		page = append(page, run)
		check.addSuccessors(run)
	}
	p.isScanned = true
	return page
}

// findRemainder returns the files that the work limit of their release has left.
func (p *releasePass) findRemainder(
	reader kv.Reader, allocation cluster.AllocationID, state *history.State, released history.KeptRange,
) (history.KeptRun, bool) {
	released.LastVersion = min(released.LastVersion, p.horizon)
	return history.FindKeptRun(reader, allocation, state, released)
}

func (p *releasePass) recordBlocked(run history.KeptRun, counts holderCounts) {
	if p.cause == nil {
		subject := "current file"
		if run.IsMoved {
			subject = "file that was renamed from"
		}
		p.cause = fmt.Errorf("%d members confirm the %s %q, whose earlier content in version %d is kept until %d do",
			counts.confirmed, subject, run.Path, run.GetReadableVersion(), SuccessorQuorum)
	}
	if counts.possible < cluster.DataCount {
		p.lostDigest += xxh3.HashStringSeed(run.Path, run.Current.Version)
		if len(p.lostRuns) < keptPageLength {
			p.lostRuns = append(p.lostRuns, run)
		}
	}
}

// finishPass returns the ranges that lost files keep, once the set of those has been the same for Timeouts.LostFile.
func (c *Collector) finishPass(allocation cluster.AllocationID, t *tracker, pass *releasePass) (waived []history.KeptRange) {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.keptCause == nil {
		t.keptUptime = now
	}
	t.pass, t.keptCause = nil, pass.cause
	if pass.cause != nil {
		t.nextPassUptime = now + t.getRetryDelay() + time.Duration(t.state.KeptFileCount)*delayPerKeptFile
		if pass.hasReadAllFiles {
			t.nextPassUptime += time.Duration(t.state.FileCount) * delayPerReadFile
		}
	}
	if len(pass.lostRuns) == 0 {
		// A file that has regained its fragments gets a new timeout if it is lost again.
		if pass.isScanned && pass.lostDigest == 0 && t.lostFile.version != 0 {
			t.lostFile = observation{}
			c.scheduleFlush(allocation)
		}
		return nil
	}
	if t.lostFile.version != pass.lostDigest {
		t.lostFile = observation{pass.lostDigest, now}
		c.scheduleFlush(allocation)
		c.logLostFile(allocation, pass.lostRuns[0])
	}
	if c.Timeouts.LostFile == 0 || now-t.lostFile.uptime < c.Timeouts.LostFile {
		return nil
	}
	for _, kept := range pass.lostRuns {
		c.logger.Warn("pruning earlier versions of a file that cannot be rebuilt", "allocation", allocation, "path", kept.Path)
		waived = append(waived, kept.KeptRange)
	}
	return waived
}

// logLostFile advises no change of a renamed file's former path, where an intact file may be. Its last version may be the lost one.
func (c *Collector) logLostFile(allocation cluster.AllocationID, kept history.KeptRun) {
	if kept.IsMoved {
		c.logger.Warn("pruning waits because a renamed file cannot be rebuilt; `ostraka status` names its current path. "+
			"Its earlier versions are kept at former_path",
			"allocation", allocation, "former_path", kept.Path)
		return
	}
	c.logger.Warn("pruning waits because a current file cannot be rebuilt; restore or delete it",
		"allocation", allocation, "path", kept.Path, "restorable_version", kept.GetReadableVersion())
}
