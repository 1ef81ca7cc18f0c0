package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
)

// A gateway that stops takes the start times of its calls with it. So if no gateway knows the first attempt of a repetition,
// and one may have lost it, each recent save may overlap the call. Only those of its own access key count as earlier,
// or a client that rewrites one key would fail at each restart of a gateway. After a crash none does: see handover.go.

const (
	// maxRepetitionDelay is how long a lost first attempt may precede its repetition: twice the read timeout of boto3 and the AWS CLI.
	maxRepetitionDelay  = 2 * time.Minute
	gatewayPollInterval = time.Second
)

// gatewayLosses observes when gateways go down, which the map does not tell.
type gatewayLosses struct {
	listGateways func() []cluster.Gateway
	mutex        sync.Mutex
	upIDs        []cluster.GatewayID
	// lastLossTime is at first the start of this process, which has lost the memory of its predecessor.
	lastLossTime time.Time
}

func (l *gatewayLosses) refreshLastLossTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var upIDs []cluster.GatewayID
	for _, gateway := range l.listGateways() {
		if gateway.Up {
			upIDs = append(upIDs, gateway.ID)
		}
	}
	if slices.ContainsFunc(l.upIDs, func(id cluster.GatewayID) bool { return !slices.Contains(upIDs, id) }) {
		l.lastLossTime = time.Now()
	}
	l.upIDs = upIDs
	return l.lastLossTime
}

func (l *gatewayLosses) pollGateways(ctx context.Context) {
	for l.refreshLastLossTime(); wait.Sleep(ctx, gatewayPollInterval); {
		l.refreshLastLossTime()
	}
}

// mayHaveLostAttempt reports whether a gateway may have received an attempt shortly before startTime, and lack it in answers.
func (l *gatewayLosses) mayHaveLostAttempt(startTime time.Time, answers []engine.RemoteClientWrite) bool {
	earliestTime := startTime.Add(-maxRepetitionDelay)
	return l.refreshLastLossTime().After(earliestTime) ||
		slices.ContainsFunc(answers, func(answer engine.RemoteClientWrite) bool { return answer.Uptime < time.Since(earliestTime) })
}

// protectRecentSave returns the handle for the write of key by r, whose first attempt may be lost.
func (r *request) protectRecentSave(key string) (*client.Allocation, error) {
	beginWrite := engine.Call.BeginUndatedWrite
	switch {
	case r.isAfterCrash:
		beginWrite = engine.Call.BeginWriteAfterCrash
	case !r.isFirstAttemptLost:
		return r.allocation, nil
	}
	begun, err := beginWrite(r.getHandle().BeginCall(), r.ctx, key, r.callStart.time.Add(-maxRepetitionDelay))
	return (*client.Allocation)(begun), err
}
