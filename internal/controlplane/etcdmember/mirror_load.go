package etcdmember

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// maxReplayedRevisions bounds the time of a start. etcd keeps 1 to 2 minutes, in which the nodes' positions take up to 600 revisions.
const maxReplayedRevisions = 2000

// loadState returns the current state and Raft term, or nil if etcd does not answer. It begins at an earlier revision,
// and replays etcd's history into the change log. So the processes that were following the controllers keep their maps and caches.
func (m *Mirror) loadState(ctx context.Context) (loaded *state.State, term uint64, err error) {
	current, err := m.Member.client.Get(ctx, state.HeaderKey, clientv3.WithCountOnly())
	if err != nil {
		return nil, 0, nil //nolint:nilerr // The caller repeats the attempt.
	}
	revision := current.Header.Revision
	firstRevision := max(m.Member.Etcd.Server.KV().FirstRev(), revision-maxReplayedRevisions, 1)
	// A compaction can overtake the replay. Any other error recurs below, unless it concerns only replaced records.
	if loaded, err = m.replayHistory(ctx, firstRevision, revision); loaded == nil || err != nil {
		loaded, err = m.replayHistory(ctx, revision, revision)
	}
	return loaded, current.Header.RaftTerm, err
}

// replayHistory returns a state of lastRevision or later, with the changes above firstRevision, or nil if etcd does not supply them.
func (m *Mirror) replayHistory(ctx context.Context, firstRevision, lastRevision int64) (*state.State, error) {
	response, err := m.Member.client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(firstRevision))
	if err != nil {
		return nil, nil //nolint:nilerr // The error says nothing about the records.
	}
	loaded, err := decodeState(response, firstRevision)
	if err != nil {
		return nil, err
	}
	if firstRevision < lastRevision {
		ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
		defer cancel()
		for history := m.Member.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(firstRevision+1)); loaded.Revision < lastRevision; {
			changes, isOpen := <-history
			if !isOpen {
				return nil, nil
			}
			if err := applyEvents(loaded, changes.Events); err != nil {
				return nil, err
			}
		}
	}
	if err := loaded.Checksum.VerifyRecords(); err != nil {
		return nil, classifyRecordError(err)
	}
	return loaded, nil
}

func decodeState(response *clientv3.GetResponse, revision int64) (*state.State, error) {
	// The header is not the first key, and its version explains why another record would not decode.
	for _, record := range response.Kvs {
		if string(record.Key) == state.HeaderKey {
			if err := state.RefuseNewerFormat(record.Value); err != nil {
				return nil, fmt.Errorf("decode etcd key %q: %w", record.Key, err)
			}
		}
	}
	loaded := state.NewState()
	for _, record := range response.Kvs {
		if err := applyRecord(loaded, record.Key, record.Value, record.ModRevision); err != nil {
			return nil, err
		}
	}
	loaded.Revision, loaded.Changes = revision, state.ChangeLog{StartRevision: revision}
	return loaded, nil
}

func applyEvents(s *state.State, events []*clientv3.Event) error {
	for _, event := range events {
		if err := applyRecord(s, event.Kv.Key, event.Kv.Value, event.Kv.ModRevision); err != nil {
			return err
		}
	}
	return nil
}

func applyRecord(s *state.State, key, value []byte, revision int64) error {
	if err := s.ApplyRecord(string(key), value, revision); err != nil {
		return classifyRecordError(fmt.Errorf("decode etcd key %q: %w", key, err))
	}
	return nil
}
