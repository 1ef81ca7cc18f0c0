package router

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A home that is bypassed returns neither a base version nor a result. The origin gets both from the members.
const (
	// baseReadDelay applies while the home answers other requests. A silent home gets only checkInterval.
	baseReadDelay = 4 * checkInterval
	// maxKnownVersionAge is far below the default retention, so the log still has the batches above a forwarded known version.
	maxKnownVersionAge = 10 * time.Minute
	// refreshTimeout bounds the delay at an origin that reaches its home, but not the members.
	refreshTimeout = 100 * time.Millisecond
)

var errResultPruned = errors.New("members no longer have the result of an earlier attempt")

// readBaseVersion gives the later attempts a base version from now. Their own would include the writes that complete meanwhile.
func (w *routedWrite) readBaseVersion(done func()) {
	w.isBaseRequested = true
	w.entry.ReadBaseVersion(func(baseVersion uint64) {
		if baseVersion != history.NoBaseVersion {
			w.recordKnownVersion()
		}
		w.events.Run(func() {
			w.originBase = min(w.originBase, baseVersion)
			w.hasTimelyBase = w.hasTimelyBase || (baseVersion != history.NoBaseVersion && w.router.getElapsed() <= w.baseDeadline)
			done()
		})
	})
}

// applyOriginBase precedes each attempt, because a coordinator owns the submission during one.
func (w *routedWrite) applyOriginBase() {
	s := &w.Submission
	if w.needsBase && w.originBase != history.NoBaseVersion && (!s.BaseVersionFixed || w.originBase < s.Operation.BaseVersion) {
		s.Operation.BaseVersion, s.BaseVersionFixed = w.originBase, true
	}
}

func (w *routedWrite) recordKnownVersion() {
	// The clock is read last, so that the sample's time is not too early.
	version := w.entry.GetKnownVersion()
	now := w.router.getElapsed()
	w.entry.knownVersions.addSample(versionSample{version: version, knownAt: now})
	w.entry.versionExpiresAt.Store(int64(now + maxKnownVersionAge))
}

func (w *routedWrite) needsVersionRefresh(now time.Duration) bool {
	return !w.isBaseRequested && !w.hasUnresolvedCopy && int64(now) >= w.entry.versionExpiresAt.Load() &&
		w.chooseRoute(now).home != w.router.config.Self
}

// refreshKnownVersion continues the write after a read, or after refreshTimeout.
func (w *routedWrite) refreshKnownVersion() {
	resume := sync.OnceFunc(func() {
		if w.cancelCause != nil {
			w.failWrite(w.cancelCause)
		} else {
			w.confirmContent()
		}
	})
	w.interruptStep = resume
	w.router.env.Clock.AfterFunc(refreshTimeout, func() { w.events.Run(resume) })
	w.readBaseVersion(resume)
}

// searchLog finds the result of an unresolved copy, in the batches from version on, after a later copy was decided as stale.
func (w *routedWrite) searchLog(home wire.Home, version uint64) {
	// A copy in a later batch is stale too.
	lastVersion := w.Submission.Operation.KnownVersion + history.DuplicateWindow + 1
	if version > lastVersion {
		w.hasUnresolvedCopy = false
		w.handleResult(home, history.Result{Status: history.StatusStale}, w.router.getElapsed())
		return
	}
	w.interruptStep = func() { w.failWrite(w.cancelCause) }
	query := history.Query{
		Kind: history.QueryLog, AtVersion: true, Version: version, Limit: uint32(lastVersion + 1 - version), WithSummaries: true,
	}
	w.entry.Read(coordinator.ReadOptions{Query: query}, func(read *coordinator.ReadResult, err error) {
		w.events.Run(func() {
			switch {
			case w.done == nil:
			case err != nil:
				w.failWrite(fmt.Errorf("read the result of an earlier attempt: %w", err))
			case read.Answer.Version < version:
				// The read includes the batch of the stale copy.
				w.searchLog(home, lastVersion+1)
			case len(read.Answer.Log) == 0 || read.Answer.Log[0].Batch.Version != version:
				w.failWrite(errResultPruned)
			default:
				w.searchLogPage(home, read.Answer.Log)
			}
		})
	})
}

func (w *routedWrite) searchLogPage(home wire.Home, page []history.LogEntry) {
	for _, logEntry := range page {
		for index, result := range logEntry.Results {
			if logEntry.Batch.Operations[index].ID == w.Submission.Operation.ID && result.Status != history.StatusStale {
				result.Duplicate = true
				w.handleResult(home, result, w.router.getElapsed())
				return
			}
		}
	}
	w.searchLog(home, page[len(page)-1].Batch.Version+1)
}
