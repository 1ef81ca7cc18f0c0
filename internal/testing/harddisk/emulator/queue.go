//go:build linux

package main

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/harddisk"
)

// maxQueueingTime is the age from which a request precedes those near the head.
const maxQueueingTime = 100 * time.Millisecond

type request struct {
	harddisk.Transfer
	arrivalTime time.Time
	done        chan struct{}
}

// requestQueue serves one request at a time, and reorders the others as a drive does.
type requestQueue struct {
	model    *harddisk.Model
	arrivals chan *request
	// pending is in order of arrival.
	pending []*request
}

func startRequestQueue(model *harddisk.Model) *requestQueue {
	q := &requestQueue{model: model, arrivals: make(chan *request, 1024)}
	go q.serveRequests()
	return q
}

func (q *requestQueue) runTransfer(transfer harddisk.Transfer) {
	queued := &request{transfer, time.Now(), make(chan struct{})}
	q.arrivals <- queued
	<-queued.done
}

// serveRequests keeps its own completion time, so a late timer does not reduce the throughput.
func (q *requestQueue) serveRequests() {
	var completionTime time.Time
	for {
		q.receiveArrivals()
		next := q.selectRequest()
		if completionTime.Before(next.arrivalTime) {
			completionTime = next.arrivalTime
		}
		if q.model.GetPositioningTime(next.Offset) == harddisk.SeekTime {
			// The parts of one large transfer arrive in any order, so its first is chosen after the seek.
			sleepUntil(completionTime.Add(harddisk.SeekTime))
			q.receiveArrivals()
			next = q.findStartOfRun(next)
		}
		q.pending = slices.DeleteFunc(q.pending, func(other *request) bool { return other == next })
		completionTime = completionTime.Add(q.model.ChargeTransfer(next.Transfer))
		sleepUntil(completionTime)
		close(next.done)
	}
}

func (q *requestQueue) receiveArrivals() {
	for len(q.pending) == 0 || len(q.arrivals) > 0 {
		q.pending = append(q.pending, <-q.arrivals)
	}
}

// selectRequest returns the request with the shortest positioning time. An old one precedes all but the continuation of a transfer.
func (q *requestQueue) selectRequest() *request {
	nearest := slices.MinFunc(q.pending, func(a, b *request) int {
		return int(q.model.GetPositioningTime(a.Offset) - q.model.GetPositioningTime(b.Offset))
	})
	if time.Since(q.pending[0].arrivalTime) > maxQueueingTime && q.model.GetPositioningTime(nearest.Offset) > 0 {
		return q.pending[0]
	}
	return nearest
}

func (q *requestQueue) findStartOfRun(start *request) *request {
	for {
		index := slices.IndexFunc(q.pending, func(other *request) bool { return other.Length > 0 && other.GetEnd() == start.Offset })
		if index < 0 {
			return start
		}
		start = q.pending[index]
	}
}

// sleepUntil avoids time.Sleep, which rounds up to 1 ms.
func sleepUntil(deadline time.Time) {
	for delay := time.Until(deadline); delay > 0; delay = time.Until(deadline) {
		timeout := unix.NsecToTimespec(int64(delay))
		_ = unix.Nanosleep(&timeout, nil) // The loop repeats an interrupted sleep.
	}
}
