package gc

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// keptPageLength bounds the paths of one check and of one release.
	keptPageLength = 128
	// delayPerKeptFile lengthens the pause between two passes, so that their cost is bounded for any number of files.
	delayPerKeptFile = 10 * time.Millisecond
	// delayPerReadFile does the same for each current file, after a pass that has read them all.
	delayPerReadFile = 100 * time.Microsecond
)

// releasePass visits each path with kept files once, and releases those whose successor is deleted or has SuccessorQuorum holders.
// Only the allocation's prune task uses it.
type releasePass struct {
	// horizon is that of the state at the start. Each file that the pass checks follows all that were kept up to it.
	horizon  uint64
	nextPath string
	// isScanned is set once a page has included the last path.
	isScanned bool
	// released has the paths of the last release. Its work limit may have left some of their files.
	released []string
	// moved has the renamed paths that lack holders, until listUnneededPage has judged them. unneeded has those that remain to be released.
	moved           map[string]movedPath
	unneeded        []string
	hasReadAllFiles bool
	// cause describes the first path that stays kept.
	cause error
	// lostDigest covers the current files that cannot be rebuilt. lostPaths has up to keptPageLength of their paths.
	lostDigest uint64
	lostPaths  []history.KeptPath
}

// chooseReleaseStep is choosePruneStep for the next page of kept files.
func (c *Collector) chooseReleaseStep(allocation cluster.AllocationID, group *cluster.Group, t *tracker, done func(error)) func() {
	if t.pass == nil {
		t.pass = &releasePass{horizon: t.state.Horizon, moved: map[string]movedPath{}}
	}
	pass, head := t.pass, t.state.Head.Version
	finishStep := func(released []string, isLast bool) {
		if isLast {
			released = append(released, c.finishPass(allocation, t, pass)...)
		}
		if len(released) == 0 {
			c.prunes.Add(allocation, 0)
			done(nil)
			return
		}
		c.submitPrune(allocation, t, head, history.Change{Version: pass.horizon, Prune: &history.PruneOptions{ReleasedPaths: released}}, done)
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

// recordFailure keeps a pass that has not seen all paths from judging the set of lost files.
func (p *releasePass) recordFailure(cause error) { p.cause, p.lostPaths = cause, nil }

// checkKeptPage calls done with the paths of the next page whose kept files may be released.
func (c *Collector) checkKeptPage(allocation cluster.AllocationID, pass *releasePass, done func(released []string, isLast bool)) {
	check := c.newHolderCheck(allocation)
	snapshot, _ := c.openSnapshot(allocation)
	if snapshot == nil {
		pass.recordFailure(errBehind)
		done(nil, true)
		return
	}
	if pass.isScanned && len(pass.released) == 0 {
		unneeded := pass.listUnneededPage(snapshot, allocation)
		snapshot.Close()
		done(unneeded, len(unneeded) == 0)
		return
	}
	page := pass.loadNextPage(snapshot, check)
	snapshot.Close()
	check.countHolders(func() {
		var released []string
		for index, kept := range page {
			currentIndex, replacementIndex, formerIndex := 3*index, 3*index+1, 3*index+2
			// After a deletion, only unreadable former files count, so that it frees space without three members.
			if kept.Current == nil && check.counts[formerIndex].confirmed >= cluster.DataCount {
				kept.Former = nil
			}
			// Once the current file is confirmed, a path with former files is judged like one without a file.
			if kept.Former != nil && check.counts[currentIndex].confirmed >= SuccessorQuorum {
				kept.Current, kept.IsMoved, currentIndex = kept.Former, true, formerIndex
			}
			switch counts := check.counts[currentIndex]; {
			case check.counts[replacementIndex].confirmed < SuccessorQuorum:
				kept.Current, kept.IsMoved = kept.Replacement, true
				pass.recordBlocked(kept, check.counts[replacementIndex])
			case counts.confirmed >= SuccessorQuorum:
				released = append(released, kept.Path)
			case kept.IsMoved:
				entry := movedPath{kept, counts, check.unconfirmed[currentIndex]}
				// Beside an unconfirmed last file, only unreadable former files count, so that a deletion frees space without three members.
				if former := check.counts[formerIndex]; currentIndex != formerIndex && former.confirmed < cluster.DataCount {
					// entry.counts stays that of the last file, because Timeouts.LostFile also releases what that file protects.
					entry.unconfirmed = slices.Concat(entry.unconfirmed, check.unconfirmed[formerIndex])
				}
				pass.moved[kept.Path] = entry
			default:
				pass.recordBlocked(kept, counts)
			}
		}
		pass.released = released
		done(released, pass.isScanned && len(released)+len(pass.moved) == 0)
	})
}

// loadNextPage returns the paths that the last release did not finish, or else the next ones. It adds their successors to check.
func (p *releasePass) loadNextPage(reader kv.Reader, check *holderCheck) (page []history.KeptPath) {
	for _, path := range p.released {
		if kept, isFound := history.FindKeptPath(reader, check.owner, path, p.horizon); isFound {
			page = append(page, kept)
			check.addSuccessors(kept)
		}
	}
	if len(page) > 0 || p.isScanned {
		return page
	}
	for kept := range history.ScanKeptPaths(reader, check.owner, p.nextPath) {
		if p.nextPath = kept.Path; len(page) == keptPageLength || check.rangeCount >= wire.MaxCheckedRanges {
			return page
		}
		page = append(page, kept)
		check.addSuccessors(kept)
	}
	p.isScanned = true
	return page
}

func (p *releasePass) recordBlocked(kept history.KeptPath, counts holderCounts) {
	if p.cause == nil {
		subject := "current file"
		if kept.IsMoved {
			subject = "file that was renamed from"
		}
		p.cause = fmt.Errorf("%d members confirm the %s %q, whose earlier content in version %d is kept until %d do",
			counts.confirmed, subject, kept.Path, kept.LastVersion, SuccessorQuorum)
	}
	if counts.possible < cluster.DataCount {
		p.lostDigest += xxh3.HashStringSeed(kept.Path, kept.Current.Version)
		if len(p.lostPaths) < keptPageLength {
			p.lostPaths = append(p.lostPaths, kept)
		}
	}
}

// finishPass returns the paths of lost files, once the set of those has been the same for Timeouts.LostFile.
func (c *Collector) finishPass(allocation cluster.AllocationID, t *tracker, pass *releasePass) (waived []string) {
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
	if len(pass.lostPaths) == 0 {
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
		c.logLostFile(allocation, pass.lostPaths[0])
	}
	if c.Timeouts.LostFile == 0 || now-t.lostFile.uptime < c.Timeouts.LostFile {
		return nil
	}
	for _, kept := range pass.lostPaths {
		c.logger.Warn("pruning earlier versions of a file that cannot be rebuilt", "allocation", allocation, "path", kept.Path)
		waived = append(waived, kept.Path)
	}
	return waived
}

// logLostFile advises no change of a renamed file's former path, where an intact file may be. Its LastVersion may be the lost one.
func (c *Collector) logLostFile(allocation cluster.AllocationID, kept history.KeptPath) {
	if kept.IsMoved {
		c.logger.Warn("pruning waits because a renamed file cannot be rebuilt; `ostraka status` names its current path. "+
			"Its earlier versions are kept at former_path",
			"allocation", allocation, "former_path", kept.Path)
		return
	}
	c.logger.Warn("pruning waits because a current file cannot be rebuilt; restore or delete it",
		"allocation", allocation, "path", kept.Path, "restorable_version", kept.LastVersion)
}
