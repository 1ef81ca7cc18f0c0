package gateway

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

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
	// admissionLease exceeds the time of a small request. A longer one waits for its client or for a failed node.
	admissionLease = 250 * time.Millisecond
	// maxQueueDelay counts from a request's arrival in the kernel.
	maxQueueDelay = 2 * time.Second

	// A client that times out reconnects, which costs the gateway about as much as a request.
	// So an overloaded gateway with minBusyRequests leaves the connections above this rate to the kernel's backlog.
	overloadConnectionsPerCoreSecond = 1000
	minBusyRequests                  = 32
)

// requestClass separates reads from writes, so that a bucket without a write quorum stays readable.
type requestClass struct {
	bucket  string
	isWrite bool
}

// admission orders the requests of a busy gateway.
type admission struct {
	*limiter.Admission[requestClass]
	connections *rate.Limiter
}

func newAdmission() *admission {
	coreCount := runtime.GOMAXPROCS(0)
	return &admission{
		Admission: limiter.NewAdmission[requestClass](limiter.AdmissionConfig{
			Capacity: min(coreCount*activeRequestsPerCore, maxActiveRequests), GroupCapacity: maxActiveBucketRequests, Lease: admissionLease,
			GetElapsed: clock.Clock{}.GetElapsed, Schedule: func(delay time.Duration, task func()) { time.AfterFunc(delay, task) },
		}),
		connections: rate.NewLimiter(rate.Limit(coreCount*overloadConnectionsPerCoreSecond), coreCount*minBusyRequests),
	}
}

// admitRequest waits for the request's turn. After a nil result, the caller must release r.ticket.
func (a *admission) admitRequest(r *request, bucket string) error {
	arrivedAt, resumed := clock.Clock{}.GetElapsed()-time.Since(r.startTime), make(chan bool, 1)
	r.ticket = limiter.Ticket{
		Flow: r.accessKey.ID, Cost: 1, Deadline: arrivedAt + maxQueueDelay, Resume: func(isAdmitted bool) { resumed <- isAdmitted },
	}
	if !a.Admit(requestClass{bucket, r.isWrite()}, &r.ticket) {
		if !<-resumed {
			return errSlowDown
		}
		// The queue may be the effect of a lost quorum, whose refusal is due within 5 s of the arrival.
		r.deadline.RecordRead(arrivedAt, clock.Clock{}.GetElapsed())
	}
	// A write proceeds without its client: see checkCaller.
	if !r.isWrite() && time.Since(r.startTime) > admissionLease && r.HasPeerClosed() {
		a.RecordAbandonment(&r.ticket)
		a.Release(&r.ticket)
		return errSlowDown
	}
	return nil
}

// delayConnection precedes each accept.
func (a *admission) delayConnection() {
	if load := a.GetLoad(); load.IsOverloaded && load.UsedCost >= minBusyRequests {
		time.Sleep(a.connections.Reserve().Delay())
	}
}
