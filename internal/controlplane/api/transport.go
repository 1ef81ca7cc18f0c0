package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// attemptTimeout is the time that a paused controller costs.
	attemptTimeout = 2 * time.Second
	// retryPeriod bounds the start of further attempts. It covers two attempts on a paused leader and an election.
	retryPeriod = 5 * time.Second
	minBackoff  = 20 * time.Millisecond
	maxBackoff  = time.Second
	// maxGrownReconnectPeriod bounds the growth of a short reconnect period, which a client keeps if others have arrived after it.
	maxGrownReconnectPeriod = 8 * time.Second
	// pingInterval is above every Endpoint.Wait, so only a dead connection is pinged.
	pingInterval = 35 * time.Second
)

// transport sends calls to the controller that answered last, and fails over to the others.
type transport struct {
	addresses []string
	preferred atomic.Pointer[string]
	client    *http.Client
	// position is the value of PositionHeader, or nil before the first map.
	position atomic.Pointer[string]
	// reconnectPeriod is the last MapDelta.ReconnectPeriod, until failures raise it.
	reconnectPeriod atomic.Int64
	// balancer is nil for an access key, whose clients are spread over the controllers already.
	balancer *balancer
}

func newTransport(addresses []string, tlsConfig *tls.Config) (*transport, error) {
	if err := security.ValidateControllerAddresses(addresses); err != nil {
		return nil, err
	}
	t := &transport{addresses: slices.Clone(addresses), client: &http.Client{Transport: &http.Transport{
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: retryPeriod,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		IdleConnTimeout:     pingInterval,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: retryPeriod},
	}}}
	t.preferred.Store(&t.addresses[rand.IntN(len(addresses))])
	return t, nil
}

// call tries controllers until one gives a final answer, or retryPeriod has passed.
func call[Request, Reply any](ctx context.Context, t *transport, endpoint Endpoint[Request, Reply], request *Request) (*Reply, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	deadline, backoff, failure := time.Now().Add(retryPeriod), minBackoff, ErrUnavailable
	// incompatibility is the answer once a whole round has found no compatible controller. One with the wrong release must not stop a call.
	var incompatibility error
	hasCompatibleAnswer := false
	// lastCause describes the last failed attempt. A follower's referral to the leader replaces no earlier cause,
	// and the leader's own reason for an unknown outcome prevails over any other.
	lastCause, isCauseFromLeader := "", false
	attempts := attemptSet[Request, Reply]{
		transport: t, endpoint: endpoint, body: body, timeout: attemptTimeout, running: map[string]*attempt[Reply]{},
	}
	defer attempts.cancelAll()
	for attemptCount := 1; ; attemptCount++ {
		address := t.preferred.Load()
		reply, mayBeApplied, err := attempts.waitForReply(ctx, *address)
		if err == nil {
			return reply, nil
		}
		var refusal *Error
		switch {
		case !errors.As(err, &refusal):
		case refusal.Code == ErrIncompatible:
			incompatibility = err
		case refusal.Code == ErrPermission && failure == ErrOutcomeUnknown:
			// The controller recognizes a repetition only after it has authenticated the caller, whom the first attempt may have revoked.
			return nil, NewError(failure, "an earlier attempt got no reply, and its repetition is refused: %v", err)
		case !isRetryable(err):
			return nil, err
		default:
			hasCompatibleAnswer = true
		}
		isReferral, isUnknown := refusal != nil && refusal.Leader != "", refusal != nil && refusal.Code == ErrOutcomeUnknown
		if isUnknown || lastCause == "" || (!isReferral && !isCauseFromLeader) {
			lastCause, isCauseFromLeader = fmt.Sprintf("%s: %v", *address, err), isUnknown
		}
		if endpoint.IsWrite && mayBeApplied {
			failure = ErrOutcomeUnknown
		}
		if incompatibility != nil && !hasCompatibleAnswer && attemptCount > len(t.addresses) && failure == ErrUnavailable {
			return nil, incompatibility
		}
		if ctx.Err() == nil {
			t.failOver(address, refusal)
		}
		if endpoint.IsBackground {
			t.waitToReconnect(ctx)
		}
		if attemptCount%(len(t.addresses)+1) == 0 {
			wait.Sleep(ctx, backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, maxBackoff)
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: controller %s: %w", failure, *address, ctx.Err())
		}
		if time.Now().After(deadline) {
			// The cause is not wrapped, because its own code could contradict failure.
			return nil, NewError(failure, "tried %v; last error from %s", t.addresses, lastCause)
		}
	}
}

// waitToReconnect follows a failed attempt of a background call.
func (t *transport) waitToReconnect(ctx context.Context) {
	// Clients that kept a connection to each controller that they have tried would exhaust its descriptors.
	t.client.CloseIdleConnections()
	period := max(time.Duration(t.reconnectPeriod.Load()), minBackoff)
	t.reconnectPeriod.Store(int64(max(period, min(4*period, maxGrownReconnectPeriod))))
	wait.Sleep(ctx, rand.N(period))
}

// send is call for an endpoint whose reply has no content.
func send[Request any](ctx context.Context, t *transport, endpoint Endpoint[Request, Empty], request *Request) error {
	_, err := call(ctx, t, endpoint, request)
	return err
}

// dereference returns the results of a call with the reply as a value, which is zero after an error.
func dereference[Reply any](reply *Reply, err error) (Reply, error) {
	if err != nil {
		return *new(Reply), err
	}
	return *reply, nil
}

// callUntilAnswered repeats call while the controllers are unreachable.
func callUntilAnswered[Request, Reply any](
	ctx context.Context, t *transport, logger *slog.Logger, endpoint Endpoint[Request, Reply], request *Request,
) (*Reply, error) {
	for {
		reply, err := call(ctx, t, endpoint, request)
		if !isRetryable(err) || ctx.Err() != nil {
			return reply, err
		}
		logger.Warn("waiting for the controllers", "path", endpoint.Path, "error", err)
	}
}

// failOver moves on from the failed address, unless a concurrent call has moved to another.
func (t *transport) failOver(failed *string, refusal *Error) {
	// A follower may have referred a heartbeat back to a leader that drops this process's packets. This call may need only the follower.
	if current := t.preferred.Load(); *current == *failed {
		failed = current
	}
	next := t.addresses[(slices.Index(t.addresses, *failed)+1)%len(t.addresses)]
	if !slices.Contains(t.addresses, *failed) {
		next = t.addresses[rand.IntN(len(t.addresses))]
	}
	if refusal != nil && refusal.Leader != "" {
		next = refusal.Leader
	}
	t.preferred.CompareAndSwap(failed, &next)
}

func isRetryable(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown)
}
