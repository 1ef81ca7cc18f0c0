package node

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxPrefixWorkTime bounds the progress that an evaluation, and then its commit, can claim. A hung disk gains no more.
	maxPrefixWorkTime = 10 * time.Second
	// commitTimeFactor is the time until a batch is committed and synced, as a multiple of its evaluation.
	commitTimeFactor = 3
)

// prefixWork records when the node works on a change of a prefix. That delays the other
// requests of its allocation and its connection, whose senders cannot tell it from a hang.
type prefixWork struct {
	clock wire.Clock

	mutex        sync.Mutex
	runningCount int
	// evaluationDeadline applies while an evaluation runs, and commitDeadline afterwards.
	evaluationDeadline, commitDeadline time.Duration
}

// BeginEvaluation implements replica.PrefixObserver.
func (w *prefixWork) BeginEvaluation() (endEvaluation func()) {
	startedAt := w.clock.GetElapsed()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCount++
	w.evaluationDeadline = max(w.evaluationDeadline, startedAt+maxPrefixWorkTime)
	return func() {
		now := w.clock.GetElapsed()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.runningCount--
		w.commitDeadline = max(w.commitDeadline, now+min(commitTimeFactor*(now-startedAt), maxPrefixWorkTime))
	}
}

// HasPrefixWork reports whether the node evaluates a change of a prefix, or may still be committing one.
func (n *Node) HasPrefixWork() bool {
	w := &n.prefixWork
	now := w.clock.GetElapsed()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return (w.runningCount > 0 && now < w.evaluationDeadline) || now < w.commitDeadline
}
