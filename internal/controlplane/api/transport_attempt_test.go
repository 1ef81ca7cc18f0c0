package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectToHandler(t *testing.T, serve func(http.ResponseWriter)) *transport {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		SetBuildHeader(w.Header())
		serve(w)
	}))
	t.Cleanup(server.Close)
	result, err := newTransport([]string{server.Listener.Addr().String()}, server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	return result
}

func TestRefusedRepetitionOfAWriteHasAnUnknownOutcome(t *testing.T) {
	var isRevoked atomic.Bool
	controller := connectToHandler(t, func(w http.ResponseWriter) {
		if !isRevoked.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusForbidden)
		assert.NoError(t, json.NewEncoder(w).Encode(NewError(ErrPermission, "access key is revoked")))
	})
	require.ErrorIs(t, send(t.Context(), controller, StartScrubEndpoint, &Empty{}), ErrOutcomeUnknown)
	require.ErrorIs(t, send(t.Context(), controller, StartScrubEndpoint, &Empty{}), ErrPermission)
}

func TestReplyThatProgressesOutlastsTheAttemptTimeout(t *testing.T) {
	t.Parallel()
	controller := connectToHandler(t, func(w http.ResponseWriter) {
		for range 25 {
			fmt.Fprint(w, " ")
			w.(http.Flusher).Flush()
			time.Sleep(attemptTimeout / 20)
		}
		fmt.Fprint(w, "{}")
	})
	require.NoError(t, send(t.Context(), controller, StartScrubEndpoint, &Empty{}))
}

func TestCallLeavesASilentLeaderToWhichAnotherCallWasReferred(t *testing.T) {
	leader, follower := "127.0.0.1:1", "127.0.0.1:2"
	controllers := &transport{addresses: []string{leader, follower}}
	controllers.preferred.Store(&follower)
	controllers.failOver(&follower, &Error{Code: ErrUnavailable, Leader: leader})
	controllers.failOver(&leader, nil)
	require.Equal(t, follower, *controllers.preferred.Load())
}

func TestReferralDoesNotHideTheLeadersRefusal(t *testing.T) {
	t.Parallel()
	var hasRefused atomic.Bool
	var controller *transport
	controller = connectToHandler(t, func(w http.ResponseWriter) {
		refusal := NewError(ErrUnavailable, "node has an empty disk")
		if hasRefused.Swap(true) {
			refusal = NewError(ErrUnavailable, "controller is not the leader")
			refusal.Leader = controller.addresses[0]
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		assert.NoError(t, json.NewEncoder(w).Encode(refusal))
	})
	require.ErrorContains(t, send(t.Context(), controller, StartScrubEndpoint, &Empty{}), "node has an empty disk")
}

// Each request takes longer than attemptTimeout, as on a leader with a burst of requests or a slow disk.
func TestSlowWriteIsAwaitedAndNotRepeated(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	isReferred := make(chan struct{})
	leader := connectToHandler(t, func(w http.ResponseWriter) {
		if requestCount.Add(1) == 1 {
			<-isReferred
		}
		fmt.Fprint(w, "{}")
	})
	reportReferral := sync.OnceFunc(func() { close(isReferred) })
	defer reportReferral()
	follower := connectToHandler(t, func(w http.ResponseWriter) {
		reportReferral()
		w.WriteHeader(http.StatusServiceUnavailable)
		assert.NoError(t, json.NewEncoder(w).Encode(&Error{Code: ErrUnavailable, Leader: leader.addresses[0]}))
	})
	// All servers of httptest have one certificate.
	controllers := &transport{addresses: []string{leader.addresses[0], follower.addresses[0]}, client: leader.client}
	controllers.preferred.Store(&controllers.addresses[0])
	require.NoError(t, send(t.Context(), controllers, StartScrubEndpoint, &Empty{}))
	require.EqualValues(t, 1, requestCount.Load())
}
