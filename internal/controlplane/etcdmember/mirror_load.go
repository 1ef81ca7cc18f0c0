package etcdmember

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// maxReplayedRevisions bounds the time of a start. etcd keeps 1 to 2 minutes, in which the nodes' positions take up to 600 revisions.
const maxReplayedRevisions = 2000

// readEarlierState returns the member's own state at the oldest revision that a load replays, or nil. It needs no quorum.
func (m *Mirror) readEarlierState(ctx context.Context) *state.State {
	store := m.Member.Etcd.Server.KV()
	// An error recurs at the current revision, unless it concerns only replaced records.
	earlier, _ := m.readRevision(ctx, max(store.FirstRev(), store.Rev()-maxReplayedRevisions, 1))
	return earlier
}

// loadState returns the current state and Raft term, or nil if etcd does not answer. It replays etcd's history on earlier,
// unless that is nil, and so fills the change log. The processes that were following the controllers then keep their maps and caches.
func (m *Mirror) loadState(ctx context.Context, earlier *state.State) (loaded *state.State, term uint64, err error) {
	current, err := m.Member.client.Get(ctx, state.HeaderKey, clientv3.WithCountOnly())
	if err != nil {
		return nil, 0, nil //nolint:nilerr // The caller repeats the attempt.
	}
	revision, term := current.Header.Revision, current.Header.RaftTerm
	// A snapshot of the leader may have replaced the store since. The checksum in a replayed header shows whether earlier still fits.
	if earlier != nil && earlier.Revision < revision && m.replayHistory(ctx, earlier, revision) {
		return earlier, term, nil
	}
	// A member that was far behind has the leader's history now.
	if earlier = m.readEarlierState(ctx); m.replayHistory(ctx, earlier, revision) {
		return earlier, term, nil
	}
	if loaded, err = m.readRevision(ctx, revision); loaded == nil {
		return nil, 0, err
	}
	if err := loaded.Checksum.VerifyRecords(); err != nil {
		return nil, 0, classifyRecordError(err)
	}
	return loaded, term, nil
}

// readRevision returns nil without an error if etcd does not supply the records.
func (m *Mirror) readRevision(ctx context.Context, revision int64) (*state.State, error) {
	response, err := m.Member.client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision), clientv3.WithSerializable())
	if err != nil {
		return nil, nil //nolint:nilerr // The error says nothing about the records.
	}
	return m.decodeState(response, revision)
}

// replayHistory reports whether it has advanced s, which may be nil, to an intact state of revision or later.
func (m *Mirror) replayHistory(ctx context.Context, s *state.State, revision int64) bool {
	if s == nil || revision-s.Revision > 2*maxReplayedRevisions {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	for history := m.Member.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(s.Revision+1)); s.Revision < revision; {
		// A compaction ends the watch.
		if changes, isOpen := <-history; !isOpen || m.applyRecords(s, changes.Events) != nil {
			return false
		}
	}
	return s.Checksum.VerifyRecords() == nil
}

func (m *Mirror) decodeState(response *clientv3.GetResponse, revision int64) (*state.State, error) {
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
		if err := m.applyRecord(loaded, record.Key, record.Value, record.ModRevision); err != nil {
			return nil, err
		}
	}
	loaded.Revision, loaded.Changes = revision, state.ChangeLog{StartRevision: revision}
	return loaded, nil
}

func (m *Mirror) applyRecords(s *state.State, events []*clientv3.Event) error {
	for _, event := range events {
		if err := m.applyRecord(s, event.Kv.Key, event.Kv.Value, event.Kv.ModRevision); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) applyRecord(s *state.State, key, value []byte, revision int64) error {
	if err := applyStoredRecord(s, m.Member.recordCipher, string(key), value, revision); err != nil {
		return classifyRecordError(fmt.Errorf("decode etcd key %q: %w", key, err))
	}
	return nil
}
