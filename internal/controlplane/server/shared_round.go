package server

import (
	"sync"
	"time"
)

// A round that several callers have shared is followed by a pause of a part of its duration. Callers that make one change
// after another then join the next round together. Without it they form two sets, each of which also waits for the other's round.
const (
	roundPauseDivisor = 3
	maxRoundPause     = 50 * time.Millisecond
)

// sharedRound lets concurrent changes share a round. It runs one at a time, and is safe for concurrent use.
type sharedRound struct {
	mutex     sync.Mutex
	next      *pendingRound
	isRunning bool
}

type pendingRound struct {
	run         func() recorderSet
	callerCount int
	// done is closed once recorders is set.
	done      chan struct{}
	recorders recorderSet
}

// joinRound returns the result of a round that begins after the call. That round uses the run of its first caller.
func (r *sharedRound) joinRound(run func() recorderSet) recorderSet {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &pendingRound{run: run, done: make(chan struct{})}
	}
	round := r.next
	round.callerCount++
	if !r.isRunning {
		r.isRunning = true
		go r.runRounds()
	}
	r.mutex.Unlock()
	<-round.done
	return round.recorders
}

func (r *sharedRound) runRounds() {
	for round := r.takeNextRound(); round != nil; round = r.takeNextRound() {
		startTime := time.Now()
		round.recorders = round.run()
		close(round.done)
		if round.callerCount > 1 {
			time.Sleep(min(time.Since(startTime)/roundPauseDivisor, maxRoundPause))
		}
	}
}

func (r *sharedRound) takeNextRound() (round *pendingRound) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	round, r.next, r.isRunning = r.next, nil, r.next != nil
	return round
}
