package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// An append is conditional on the version that it extends, because its writer computes the attributes, the ETag and the
// compaction from that version. Appenders that compete therefore take turns, in the order of a queue that the members keep.
//
// The queue is the list of lock records of an ID that no file has, and a ticket is a shared lock in it. An append without
// a ticket takes and releases an exclusive lock there, so it fails while anyone waits. No append relies on the queue for its safety.

const (
	// appendQueueBit turns the ID of a file into that of its queue.
	appendQueueBit = 1 << 63
	// turnTimeout is how long a ticket may be first before a waiter takes its owner for dead. It doubles for each further ticket of an append.
	turnTimeout         = 2 * time.Second
	maxTurnTimeoutShift = 5
	maxEvictedTickets   = 16
	overtakenTimeout    = 20 * time.Second
	// A waiter polls at least once in intervalPerTicket for each ticket before its own, and once in maxQueueInterval.
	intervalPerTicket = 50 * time.Millisecond
	maxQueueInterval  = time.Second
)

// MaxFileID is below the ID of every queue.
const MaxFileID = appendQueueBit - 1

// IsQueueChange reports whether change only concerns the queue of an append.
func IsQueueChange(change history.Change) bool {
	return change.Lock != nil && change.Lock.FileID > MaxFileID
}

// AppendTicket is the position of one append in the queue of its file, at first none.
type AppendTicket struct {
	handle          *Handle
	queue           LockOptions
	lease, sequence uint64
	// mayBeQueued means that the queue may have the ticket's record.
	mayBeQueued bool
}

// AddTo completes an attempt of the append. The operation leaves the queue, or fails with ErrLocked if it would overtake a ticket.
func (t *AppendTicket) AddTo(m *Mutation) {
	if !t.mayBeQueued {
		m.AddChange(t.queue.makeChange(t.lease, t.sequence, history.LockRange{IsExclusive: true}))
	}
	m.AddChange(t.queue.makeChange(t.lease, t.sequence))
}

// RepeatAppend calls attempt until it returns anything but ErrConcurrentWrite, ErrLocked or ErrVersionPruned.
// After each of those, rebase must move the appended bytes to the end of the current version, and report whether that is another one.
// file has the Allocation, FileID, Path and Timeout. That, or else overtakenTimeout, bounds the attempts that other kinds of write precede.
func (h *Handle) RepeatAppend(
	ctx context.Context, file LockOptions, attempt func(*AppendTicket) error, rebase func() (hasChanged bool, _ error),
) error {
	file.FileID |= appendQueueBit
	t := &AppendTicket{handle: h, queue: file, lease: rand.Uint64() | 1}
	defer t.leaveQueue()
	var firstTurnAt time.Time
	for attemptCount := 1; ; attemptCount++ {
		err := attempt(t)
		switch {
		case err == nil:
			t.mayBeQueued = false
			return nil
		case errors.Is(err, ErrVersionPruned), errors.Is(err, ErrConcurrentWrite) && attemptCount == 1:
			// The base may be old, although nobody competes.
		case !errors.Is(err, ErrConcurrentWrite) && !errors.Is(err, ErrLocked):
			return err
		case !firstTurnAt.IsZero() && time.Since(firstTurnAt) > cmp.Or(file.Timeout, overtakenTimeout):
			return fmt.Errorf("%w: other changes preceded each of %d attempts", ErrUnavailable, attemptCount)
		default:
			if err := t.waitForTurn(ctx); err != nil {
				return err
			}
			if firstTurnAt.IsZero() {
				firstTurnAt = time.Now()
			}
		}
		if hasChanged, rebaseErr := rebase(); rebaseErr != nil {
			return rebaseErr
		} else if !hasChanged && errors.Is(err, ErrVersionPruned) {
			return err
		}
	}
}

// waitForTurn returns once the ticket is first, or after a delay if the queue is full.
func (t *AppendTicket) waitForTurn(ctx context.Context) error {
	var firstLease uint64
	var firstSince time.Time
	startedAt, maxIndex := time.Now(), 0
	for isQueued := t.mayBeQueued; ; {
		if !isQueued {
			t.sequence, t.mayBeQueued = t.sequence+1, true
			err := t.commitChanges(ctx, t.queue.makeChange(t.lease, t.sequence, history.LockRange{}))
			if errors.Is(err, ErrTooLarge) {
				t.mayBeQueued = false
				wait.Sleep(ctx, rand.N(maxQueueInterval))
				return ctx.Err()
			}
			if err != nil {
				return err
			}
		}
		tickets, err := t.handle.readLocks(ctx, &t.queue)
		index := slices.IndexFunc(tickets, func(queued history.Lock) bool { return queued.Lease == t.lease })
		if err != nil || index == 0 {
			return err
		}
		if isQueued = index > 0; !isQueued {
			continue
		}
		if tickets[0].Lease != firstLease {
			firstLease, firstSince = tickets[0].Lease, time.Now()
		}
		// A waiter sleeps for half of its expected wait, because each poll reads all tickets.
		maxIndex = max(maxIndex, index)
		expectedWait := time.Since(startedAt) * time.Duration(index) / time.Duration(maxIndex-index+1)
		maxInterval := min(time.Duration(index)*intervalPerTicket, maxQueueInterval)
		// The nearest waiter that is alive acts first, so all tickets before it are dead.
		if time.Since(firstSince) > turnTimeout<<min(tickets[0].Sequence-1, maxTurnTimeoutShift)+maxInterval {
			if err := t.evictTickets(ctx, selectEvicted(tickets, index)); err != nil {
				return err
			}
		} else if !wait.Sleep(ctx, min(expectedWait/2, maxInterval)) {
			return ctx.Err()
		}
	}
}

// selectEvicted returns the tickets before index, and if those are several, also the later ones. The appends of one process die together,
// and each further series of their tickets would delay the waiters behind it by another turn.
func selectEvicted(tickets []history.Lock, index int) []history.Lock {
	if index == 1 {
		return tickets[:1]
	}
	return slices.Delete(tickets, index, index+1)
}

// evictTickets harms no owner that is alive: it takes another ticket, with a longer turn.
func (t *AppendTicket) evictTickets(ctx context.Context, tickets []history.Lock) error {
	for evicted := range slices.Chunk(tickets, maxEvictedTickets) {
		var removals []history.Change
		for i := range evicted {
			removals = append(removals, t.queue.makeChange(evicted[i].Lease, evicted[i].Sequence))
		}
		if err := t.commitChanges(ctx, removals...); err != nil {
			return err
		}
	}
	return nil
}

// commitChanges never returns ErrOutcomeUnknown, because the appended bytes are certainly not stored.
func (t *AppendTicket) commitChanges(ctx context.Context, changes ...history.Change) error {
	m := &Mutation{Operation: history.Operation{Changes: changes}}
	_, err := t.handle.BeginCall().CommitConditional(ctx, t.queue.Allocation, m, t.queue.Timeout)
	if err = TranslateError(err); errors.Is(err, ErrOutcomeUnknown) {
		return fmt.Errorf("%w: no quorum has answered a request to the queue of appends", cmp.Or(ctx.Err(), ErrUnavailable))
	}
	return err
}

// leaveQueue spares the next waiter the turnTimeout after a failed append.
func (t *AppendTicket) leaveQueue() {
	if t.mayBeQueued {
		t.handle.engine.startCleanup(func(ctx context.Context) {
			_ = t.commitChanges(ctx, t.queue.makeChange(t.lease, t.sequence)) // After a failure, a waiter evicts the ticket.
		})
	}
}
