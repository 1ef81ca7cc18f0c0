package gateway

import (
	"math"
	"runtime"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

// journal/admission.md has the measurements behind these values.
const (
	// activeRequestsPerCore take about 25 ms of that core, which is all the queueing that an admitted request sees in the gateway.
	activeRequestsPerCore = 256
	maxActiveRequests     = 1024
	// maxActiveBucketRequests applies to a bucket's reads and to its writes. It bounds the batches that other requests wait behind.
	maxActiveBucketRequests = 256
	// maxActiveBucketCopies fill a coordinator's pipeline. Each can make every member read and check tens of thousands of extents.
	maxActiveBucketCopies = 32
	// admissionLease exceeds the time of a small request. A longer one waits for its client or for a failed node.
	admissionLease = 250 * time.Millisecond
	// maxQueueDelay counts from a request's arrival in the kernel.
	maxQueueDelay = 2 * time.Second
)

// requestClass separates reads from writes, so that a bucket without a write quorum stays readable.
type requestClass struct {
	bucket  string
	isWrite bool
}

// admission orders the requests of a busy gateway.
type admission struct {
	requests, copies requestQueue
}

func newAdmission() *admission {
	coreCount := runtime.GOMAXPROCS(0)
	return &admission{
		requests: newRequestQueue(min(coreCount*activeRequestsPerCore, maxActiveRequests), maxActiveBucketRequests, admissionLease),
		copies:   newRequestQueue(math.MaxInt, maxActiveBucketCopies, 0),
	}
}

type requestQueue struct {
	*limiter.Admission[requestClass]
}

func newRequestQueue(capacity, classCapacity int, lease time.Duration) requestQueue {
	return requestQueue{limiter.NewAdmission[requestClass](limiter.AdmissionConfig{
		Capacity: capacity, GroupCapacity: classCapacity, Lease: lease,
		GetElapsed: clock.Clock{}.GetElapsed, Schedule: func(delay time.Duration, task func()) { time.AfterFunc(delay, task) },
	})}
}

// waitForTurn returns a ticket that the caller must release, or errSlowDown at maxQueueDelay after startTime.
func (q requestQueue) waitForTurn(r *request, bucket string, startTime time.Time) (*limiter.Ticket, error) {
	startedAt, resumed := clock.Clock{}.GetElapsed()-time.Since(startTime), make(chan bool, 1)
	ticket := &limiter.Ticket{
		Flow: r.accessKey.ID, Cost: 1, Deadline: startedAt + maxQueueDelay, Resume: func(isAdmitted bool) { resumed <- isAdmitted },
	}
	if !q.Admit(requestClass{bucket, r.isWrite()}, ticket) {
		if !<-resumed {
			return nil, errSlowDown
		}
		// The queue may be the effect of a lost quorum, whose refusal is due within 5 s of the arrival.
		r.deadline.RecordRead(startedAt, clock.Clock{}.GetElapsed())
	}
	return ticket, nil
}

// runCopy calls copyFile in its turn. A copy from another bucket moves data, and is paced by that.
func (a *admission) runCopy(r *request, sourceBucket string, copyFile func() (client.CopyResult, error)) (client.CopyResult, error) {
	if sourceBucket == r.bucket {
		ticket, err := a.copies.waitForTurn(r, r.bucket, time.Now())
		if err != nil {
			return client.CopyResult{}, err
		}
		defer a.copies.Release(ticket)
	}
	return copyFile()
}

// admitRequest returns a ticket of a.requests.
func (a *admission) admitRequest(r *request, bucket string) (*limiter.Ticket, error) {
	ticket, err := a.requests.waitForTurn(r, bucket, r.startTime)
	// A write proceeds without its client: see checkCaller.
	if err == nil && !r.isWrite() && time.Since(r.startTime) > minAbandonedAge && r.HasPeerClosed() {
		a.requests.RecordAbandonment(ticket)
		a.requests.Release(ticket)
		return nil, errSlowDown
	}
	return ticket, err
}
