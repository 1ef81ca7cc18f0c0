package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	etcdTimeout    = 3 * time.Second
	reloadInterval = 100 * time.Millisecond
)

// mirror follows etcd into a state.
type mirror struct {
	member *etcdMember
	// advanced fires for every revision; changed only for one that may be in a map delta.
	advanced, changed broadcast

	mutex sync.RWMutex
	state *state // has revision 0 until it is loaded
}

func newMirror(member *etcdMember) *mirror { return &mirror{member: member, state: newState()} }

// readState returns the result of read, which must not retain the state's maps.
func readState[Result any](m *mirror, read func(*state) Result) Result {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return read(m.state)
}

func (m *mirror) getRevision() int64 {
	return readState(m, func(s *state) int64 { return s.revision })
}

// run returns when ctx ends or a record cannot be decoded.
func (m *mirror) run(ctx context.Context) error {
	if err := m.member.waitUntilReady(ctx); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if response, err := m.member.client.Get(ctx, "", clientv3.WithPrefix()); err == nil {
			if err := m.load(response); err != nil {
				return err
			}
			if err := m.follow(ctx); err != nil {
				return err
			}
		}
		time.Sleep(reloadInterval)
	}
	return ctx.Err()
}

func (m *mirror) load(response *clientv3.GetResponse) error {
	// The header is not the first key, and its version explains why another record would not decode.
	for _, record := range response.Kvs {
		if string(record.Key) == headerKey {
			if err := refuseNewerFormat(record.Value); err != nil {
				return fmt.Errorf("decode etcd key %q: %w", record.Key, err)
			}
		}
	}
	loaded := newState()
	for _, record := range response.Kvs {
		if err := loaded.applyRecord(string(record.Key), record.Value, record.ModRevision); err != nil {
			return classifyRecordError(fmt.Errorf("decode etcd key %q: %w", record.Key, err))
		}
	}
	if err := loaded.checksum.verifyRecords(); err != nil {
		return classifyRecordError(err)
	}
	loaded.revision = response.Header.Revision
	loaded.changes = changeLog{startRevision: loaded.revision}
	m.mutex.Lock()
	loaded.startTerm = cmp.Or(m.state.startTerm, response.Header.RaftTerm)
	m.state = loaded
	m.mutex.Unlock()
	m.advanced.notify()
	m.changed.notify()
	return nil
}

// classifyRecordError adds errDamaged, unless a later release has written the records.
func classifyRecordError(err error) error {
	if errors.Is(err, security.ErrNewerFormat) || errors.Is(err, api.ErrIncompatible) {
		return err
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

// follow returns nil when the watch ends, as it does after a compaction of unread revisions.
func (m *mirror) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range m.member.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(m.getRevision()+1)) {
		if err := m.applyEvents(response.Events); err != nil {
			return err
		}
	}
	return nil
}

// applyEvents relies on etcd never splitting a revision over two watch responses.
func (m *mirror) applyEvents(events []*clientv3.Event) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousRevision := m.state.revision
	for _, event := range events {
		if err := m.state.applyRecord(string(event.Kv.Key), event.Kv.Value, event.Kv.ModRevision); err != nil {
			return classifyRecordError(fmt.Errorf("decode etcd key %q: %w", event.Kv.Key, err))
		}
	}
	if err := m.state.checksum.verifyRecords(); err != nil {
		return classifyRecordError(err)
	}
	m.advanced.notify()
	if len(m.state.changes.listAfter(previousRevision)) > 0 {
		m.changed.notify()
	}
	return nil
}

// synchronize returns once the mirror has every write that was committed before the call.
func (m *mirror) synchronize(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := m.member.client.Get(ctx, headerKey, clientv3.WithCountOnly())
	if err != nil {
		return api.NewError(api.ErrUnavailable, "read from etcd: %v", err)
	}
	return m.waitForRevision(ctx, response.Header.Revision)
}

// verify returns an error of check only if it persists in a synchronized mirror.
func (m *mirror) verify(ctx context.Context, check func(*state) error) error {
	if readState(m, check) == nil {
		return nil
	}
	if err := m.synchronize(ctx); err != nil {
		return err
	}
	return readState(m, check)
}

func (m *mirror) waitForRevision(ctx context.Context, revision int64) error {
	for {
		advanced := m.advanced.getChannel()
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
