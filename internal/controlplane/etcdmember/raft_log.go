package etcdmember

import (
	"context"
	"fmt"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

const (
	// raftEntryBytes is the size for which a transaction counts as one entry of the Raft log.
	raftEntryBytes = 128 << 10
	// paddingKey is never stored, so its deletion is an entry that changes no revision.
	paddingKey = "padding"
)

// padRaftLog follows a transaction of ByteCount bytes with empty entries in proportion. etcd keeps a fixed number of
// entries in memory, whatever their size, and the padding makes that a bound on their bytes.
func (m *Member) padRaftLog(ctx context.Context, byteCount int) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	var proposals sync.WaitGroup
	for range byteCount / raftEntryBytes {
		proposals.Go(func() { _, _ = m.client.Delete(ctx, paddingKey) }) // A failure only keeps the transaction in memory for longer.
	}
	proposals.Wait()
}

// CheckRaftLog must precede the start of etcd, which takes a damaged record for a torn write, and drops all later ones.
func CheckRaftLog(config *Config, appliedIndex uint64) error {
	if lastIndex, isKnown := ReadLastRaftIndex(datadir.ToWALDir(GetEtcdDirectory(config))); isKnown && lastIndex < appliedIndex {
		return fmt.Errorf("%w: its Raft log ends at index %d, and the controller had applied %d", ErrDamaged, lastIndex, appliedIndex)
	}
	return nil
}

// ReadLastRaftIndex leaves a log that it cannot read to etcd, which reports the cause.
func ReadLastRaftIndex(directory string) (lastIndex uint64, isKnown bool) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return 0, false
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
	if err != nil {
		return 0, false
	}
	defer func() { _ = log.Close() }()
	_, _, entries, err := log.ReadAll()
	return snapshot.GetIndex() + uint64(len(entries)), err == nil
}
