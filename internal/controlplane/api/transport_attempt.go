package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// attemptSet has the requests of one call. A write that a controller has received keeps running after its timeout,
// because a busy leader would begin each repetition anew, and so complete none.
type attemptSet[Request, Reply any] struct {
	transport *transport
	endpoint  Endpoint[Request, Reply]
	body      []byte
	// timeout is that of each attempt, apart from the endpoint's Wait.
	timeout time.Duration
	// running has at most one attempt for each address.
	running map[string]*attempt[Reply]
}

// attempt is one request to one controller.
type attempt[Reply any] struct {
	cancel      context.CancelFunc
	timer       *time.Timer
	isConnected atomic.Bool
	// done is closed once the remaining fields are set.
	done         chan struct{}
	reply        Reply
	mayBeApplied bool
	err          error
}

// waitForReply starts an attempt at address, unless one is running. With an error, mayBeApplied says whether the controller may execute it.
func (s *attemptSet[Request, Reply]) waitForReply(ctx context.Context, address string) (reply *Reply, mayBeApplied bool, err error) {
	timeout, current := s.timeout+s.endpoint.Wait, s.running[address]
	if current == nil {
		current = s.startAttempt(ctx, address, timeout)
		s.running[address] = current
	} else {
		current.timer.Reset(timeout)
	}
	select {
	case <-current.done:
	case <-current.timer.C:
		timeoutError := fmt.Errorf("no answer to %s within %v", s.endpoint.Path, timeout)
		if s.endpoint.IsWrite && current.isConnected.Load() {
			return nil, true, timeoutError
		}
		current.cancel()
		if <-current.done; errors.Is(current.err, context.Canceled) {
			current.err = timeoutError
		}
	}
	delete(s.running, address)
	return &current.reply, current.mayBeApplied, current.err
}

func (s *attemptSet[Request, Reply]) startAttempt(ctx context.Context, address string, timeout time.Duration) *attempt[Reply] {
	a := &attempt[Reply]{timer: time.NewTimer(timeout), done: make(chan struct{})}
	ctx, a.cancel = context.WithCancel(ctx)
	go func() {
		defer close(a.done)
		defer a.cancel()
		a.mayBeApplied, a.err = a.postRequest(ctx, s.transport, "https://"+address+PathPrefix+s.endpoint.Path, s.body)
	}()
	return a
}

// cancelAll returns once no attempt is running.
func (s *attemptSet[Request, Reply]) cancelAll() {
	for _, current := range s.running {
		current.cancel()
		<-current.done
	}
}

func (a *attempt[Reply]) postRequest(ctx context.Context, t *transport, url string, body []byte) (mayBeApplied bool, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { a.isConnected.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return false, NewError(ErrInvalidArgument, "%v", err)
	}
	SetBuildHeader(request.Header)
	if position := t.position.Load(); position != nil {
		request.Header.Set(PositionHeader, *position)
	}
	response, err := t.client.Do(request)
	if err != nil {
		return a.isConnected.Load(), err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		return true, json.NewDecoder(progressReader{response.Body, a.timer}).Decode(&a.reply)
	}
	var refusal Error
	if err := json.NewDecoder(response.Body).Decode(&refusal); err != nil {
		return true, fmt.Errorf("decode response with status %d: %w", response.StatusCode, err)
	}
	return refusal.Code == ErrOutcomeUnknown, &refusal
}

// progressReader restarts the timeout of an attempt with each read, so that a large reply can cross a slow link.
type progressReader struct {
	io.Reader
	timer *time.Timer
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(attemptTimeout)
	return r.Reader.Read(buffer)
}
