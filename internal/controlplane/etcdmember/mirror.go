package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	etcdTimeout    = 3 * time.Second
	reloadInterval = 100 * time.Millisecond
)

// Mirror follows etcd into a state.
type Mirror struct {
	Member *Member
	// advanced fires for every revision; changed only for one that may be in a map delta.
	advanced, Changed wait.Broadcast
	// Polls is Changed for the topics of each change.
	Polls wait.Topics[state.Topic]

	Mutex sync.RWMutex
	State *state.State // has revision 0 until it is loaded
}

// NewMirror returns a mirror that has yet to load its state.
func NewMirror(member *Member) *Mirror { return &Mirror{Member: member, State: state.NewState()} }

// ReadState returns the result of read, which must not retain the state's maps.
func ReadState[Result any](m *Mirror, read func(*state.State) Result) Result {
	m.Mutex.RLock()
	defer m.Mutex.RUnlock()
	return read(m.State)
}

func (m *Mirror) getRevision() int64 {
	return ReadState(m, func(s *state.State) int64 { return s.Revision })
}

// run returns when ctx ends or a record cannot be decoded.
func (m *Mirror) run(ctx context.Context) error {
	// Decoding the records overlaps the election.
	earlier := m.readEarlierState(ctx)
	if err := m.Member.WaitUntilReady(ctx); err != nil {
		return err
	}
	for ; ctx.Err() == nil; earlier = nil {
		loaded, term, err := m.loadState(ctx, earlier)
		if err != nil {
			return err
		}
		if loaded != nil {
			m.publishState(loaded, term)
			if err := m.follow(ctx); err != nil {
				return err
			}
		}
		time.Sleep(reloadInterval)
	}
	return ctx.Err()
}

func (m *Mirror) publishState(loaded *state.State, term uint64) {
	m.Mutex.Lock()
	loaded.StartTerm = cmp.Or(m.State.StartTerm, term)
	m.State = loaded
	m.Mutex.Unlock()
	m.advanced.Notify()
	m.Changed.Notify()
	m.Polls.Notify(state.Topic{})
}

// classifyRecordError adds ErrDamaged, unless a later release has written the records.
func classifyRecordError(err error) error {
	if errors.Is(err, security.ErrNewerFormat) || errors.Is(err, api.ErrIncompatible) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// follow returns nil when the watch ends, as it does after a compaction of unread revisions.
func (m *Mirror) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range m.Member.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(m.getRevision()+1)) {
		if err := m.applyEvents(response.Events); err != nil {
			return err
		}
	}
	return nil
}

// applyEvents relies on etcd never splitting a revision over two watch responses.
func (m *Mirror) applyEvents(events []*clientv3.Event) error {
	m.Mutex.Lock()
	defer m.Mutex.Unlock()
	previousRevision := m.State.Revision
	if err := m.applyRecords(m.State, events); err != nil {
		return err
	}
	if err := m.State.Checksum.VerifyRecords(); err != nil {
		return classifyRecordError(err)
	}
	m.advanced.Notify()
	if len(m.State.Changes.ListAfter(previousRevision)) > 0 {
		m.Changed.Notify()
	}
	for topic := range m.State.ListTopics(previousRevision) {
		m.Polls.Notify(topic)
	}
	return nil
}

// Synchronize returns once the mirror has every write that was committed before the call.
func (m *Mirror) Synchronize(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	// A read through etcd's client would add a transaction on its store to each request.
	server := m.Member.Etcd.Server
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return api.NewError(api.ErrUnavailable, "read from etcd: %v", err)
	}
	return m.waitForRevision(ctx, server.KV().Rev())
}

// Verify returns an error of check only if it persists in a synchronized mirror.
func (m *Mirror) Verify(ctx context.Context, check func(*state.State) error) error {
	if ReadState(m, check) == nil {
		return nil
	}
	if err := m.Synchronize(ctx); err != nil {
		return err
	}
	return ReadState(m, check)
}

func (m *Mirror) waitForRevision(ctx context.Context, revision int64) error {
	for {
		advanced := m.advanced.GetChannel()
		if m.getRevision() >= revision {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return api.NewError(api.ErrUnavailable, "controller has not reached revision %d", revision)
		}
	}
}
