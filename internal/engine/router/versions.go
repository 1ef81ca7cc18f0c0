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

// A home that is bypassed returns no result. The origin gets it from the members.
const (
	// maxKnownVersionAge is far below the default retention, so the log still has the batches above a forwarded known version.
	maxKnownVersionAge = 10 * time.Minute
	// refreshTimeout bounds the delay at an origin that reaches its home, but not the members.
	refreshTimeout = 100 * time.Millisecond
)

var errResultPruned = errors.New("members no longer have the result of an earlier attempt")

func (e *entry) recordKnownVersion(now time.Duration) {
	if expiresAt := int64(now + maxKnownVersionAge); expiresAt-e.versionExpiresAt.Load() > int64(idlePeriod) {
		e.versionExpiresAt.Store(expiresAt)
	}
}

func (w *routedWrite) needsVersionRefresh(now time.Duration) bool {
	return !w.isVersionRefreshed && !w.hasUnresolvedCopy && int64(now) >= w.entry.versionExpiresAt.Load() &&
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
	w.interruptStep, w.isVersionRefreshed = resume, true
	w.router.env.Clock.AfterFunc(refreshTimeout, func() { w.events.Run(resume) })
	w.entry.RefreshKnownVersion(func(error) { w.events.Run(resume) })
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
