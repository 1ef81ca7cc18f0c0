package api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCounterKeepsTheBusiestFlowsInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counter TrafficCounter
		request := TrafficRequest{ID: 1, By: ByClient, Period: 2 * time.Second}
		require.False(t, counter.IsActive())
		require.Nil(t, counter.serveRequest(&request))
		for index := range 10 * maxFlowCount {
			counter.AddRequests(Flow{KeyID: fmt.Sprint(index)}, 1, 100, time.Millisecond)
			if index%100 == 0 {
				counter.AddRequests(Flow{KeyID: "looping"}, 10, 1000, 10*time.Millisecond)
				counter.AddRequests(Flow{KeyID: "copying"}, 1, 1<<20, time.Millisecond)
			}
		}
		require.LessOrEqual(t, len(counter.measurements[0].rows), maxFlowCount)
		time.Sleep(3 * time.Second)
		require.False(t, counter.IsActive())
		counter.AddRequests(Flow{KeyID: "late"}, 1e9, 0, 0)

		request.IsEnd = true
		rows := counter.serveRequest(&request)
		require.Len(t, rows, MaxTrafficRows)
		require.Equal(t, []string{"copying", "looping"}, []string{rows[0].KeyID, rows[1].KeyID})
		require.InDelta(t, 410*10/2, rows[1].RequestRate, 0.001)
		time.Sleep(resultLifetime)
		require.Nil(t, counter.serveRequest(&request))
	})
}

func TestClientReportsItsLatenciesSinceItsLastPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{reporter: newClientReporter()}
		c.RecordLookup(time.Now().Add(-10 * time.Millisecond))
		c.RecordCommit(time.Now().Add(-time.Second))
		time.Sleep(WatchMapEndpoint.Wait)
		report := c.reporter.makeReport()
		require.InEpsilon(t, 0.01, report.OpenP99, 1)
		require.InEpsilon(t, 1, report.SaveP99, 1)
		require.Greater(t, report.SaveP99, 10*report.OpenP99)
		time.Sleep(WatchMapEndpoint.Wait)
		require.Zero(t, c.reporter.makeReport().SaveP99)
	})
}

func BenchmarkCountOfARequest(b *testing.B) {
	var counter TrafficCounter
	counter.serveRequest(&TrafficRequest{By: ByClient, Period: time.Minute})
	for flow := (Flow{KeyID: "OSKAAAAAAAAAAAAAAAAA", Host: "192.0.2.1"}); b.Loop(); {
		flow.AllocationID.Serial = (flow.AllocationID.Serial + 1) % 1000
		counter.AddRequests(flow, 1, 100, time.Since(time.Now()))
	}
}
