package api

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

// A node or gateway prefers the leader, which alone serves heartbeats. During a burst of lookups, as when thousands of clients
// log in or keys are created, it sends those to a controller of its own choice. A lone lookup stays on the connection that is open.
const (
	// minBurstCount lookups within burstPeriod make a burst.
	minBurstCount = 4
	burstPeriod   = time.Second
	// balancedAttemptTimeout is the time that a paused follower costs. It is less than the shortest round of reports.
	balancedAttemptTimeout = 300 * time.Millisecond
	// balancingPause follows a failure, so that slow controllers cause few repeated requests.
	balancingPause = 10 * time.Second
)

// balancer chooses the controller for the lookups of a burst. It is safe for concurrent use.
type balancer struct {
	mutex sync.Mutex
	// lookupTimes has the last lookups, oldest first.
	lookupTimes [minBurstCount]time.Time
	// address is empty until the next choice.
	address  string
	resumeAt time.Time
}

// chooseAddress records a lookup, and returns "" unless it is to be balanced.
func (b *balancer) chooseAddress(addresses []string, now time.Time) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	copy(b.lookupTimes[:], b.lookupTimes[1:])
	b.lookupTimes[minBurstCount-1] = now
	if now.Sub(b.lookupTimes[0]) > burstPeriod || now.Before(b.resumeAt) {
		return ""
	}
	if b.address == "" {
		b.address = addresses[rand.IntN(len(addresses))]
	}
	return b.address
}

func (b *balancer) recordFailure(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.address, b.resumeAt = "", now.Add(balancingPause)
}

// callBalanced is call for a read that every controller answers from a synchronized state.
func callBalanced[Request, Reply any](
	ctx context.Context, t *transport, endpoint Endpoint[Request, Reply], request *Request,
) (*Reply, error) {
	address := t.chooseBalancedAddress()
	if address == "" {
		return call(ctx, t, endpoint, request)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	attempts := attemptSet[Request, Reply]{
		transport: t, endpoint: endpoint, body: body, timeout: balancedAttemptTimeout, running: map[string]*attempt[Reply]{},
	}
	reply, _, err := attempts.waitForReply(ctx, address)
	if err == nil {
		return reply, nil
	} else if errors.Is(err, ErrNotFound) {
		return nil, err
	}
	t.balancer.recordFailure(time.Now())
	return call(ctx, t, endpoint, request)
}

// chooseBalancedAddress returns "" for the preferred controller.
func (t *transport) chooseBalancedAddress() string {
	if t.balancer == nil {
		return ""
	}
	if address := t.balancer.chooseAddress(t.addresses, time.Now()); address != *t.preferred.Load() {
		return address
	}
	return ""
}
