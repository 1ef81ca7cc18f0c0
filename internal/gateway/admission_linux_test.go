package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/gateway/http1"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

func makeAuthorizedRequest(bucket string, httpRequest *http1.Request) *request {
	return &request{Request: httpRequest, bucket: bucket, startTime: time.Now(), identity: identity{accessKey: &api.Key{ID: "key"}}}
}

func TestBurstOfCopiesWaitsAtTheGatewayWithinItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copyDuration = maxQueueDelay * 3 / 4
		a, arrivedAt := newAdmission(), clock.Clock{}.GetElapsed()
		var copies sync.WaitGroup
		var startedCount atomic.Int32
		startCopy := func(bucket, sourceBucket string) {
			copies.Go(func() {
				r := makeAuthorizedRequest(bucket, &http1.Request{Method: http.MethodPut})
				if _, err := a.runCopy(r, sourceBucket, func() (client.CopyResult, error) {
					assert.Equal(t, arrivedAt+deadline.Timeout, r.deadline.GetTime(clock.Clock{}.GetElapsed()))
					startedCount.Add(1)
					time.Sleep(copyDuration)
					return client.CopyResult{}, nil
				}); err != nil {
					assert.ErrorIs(t, err, errSlowDown)
				}
			})
			synctest.Wait()
		}
		for range 512 {
			startCopy("film", "film")
		}
		startCopy("library", "library")
		startCopy("film", "library")
		require.EqualValues(t, maxActiveBucketCopies+2, startedCount.Load())
		copies.Wait()
		require.EqualValues(t, 2*maxActiveBucketCopies+2, startedCount.Load())
	})
}

func TestOnlyAReadIsDroppedOnceItsClientHasLeft(t *testing.T) {
	for method, expectedErr := range map[string]error{http.MethodGet: errSlowDown, http.MethodDelete: nil} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		a, result := newAdmission(), make(chan error, 1)
		config := http1.Config{MaxConnections: 1, StallTimeout: time.Minute, IdleTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
		config.Handler = func(_ context.Context, httpRequest *http1.Request, _ *http1.Response) {
			assert.Eventually(t, httpRequest.HasPeerClosed, time.Minute, time.Millisecond)
			r := makeAuthorizedRequest("film", httpRequest)
			r.startTime = r.startTime.Add(-time.Second)
			_, err := a.admitRequest(r, r.bucket)
			assert.Equal(t, err != nil, a.requests.GetLoad().IsOverloaded)
			result <- err
		}
		go func() { _ = http1.Serve(t.Context(), listener, config) }()
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		fmt.Fprintf(connection, "%s /film/scene HTTP/1.1\r\nHost: localhost\r\n\r\n", method)
		require.NoError(t, connection.Close())
		require.ErrorIs(t, <-result, expectedErr)
	}
}
