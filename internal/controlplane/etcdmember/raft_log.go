package etcdmember

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
)

const (
	// raftEntryBytes is the size for which a transaction counts as one entry of the Raft log.
	raftEntryBytes = 128 << 10
	// paddingKey is never stored, so its deletion is an entry that changes no revision.
	paddingKey = "padding"
	// maxInspectedBytes is the longest run of zeros behind which a start still finds the log's continuation.
	maxInspectedBytes = 1 << 20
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

// findSyncedIndex returns an index that the Raft log has synced, or 0 if the member has not caught up with a majority.
// etcd applies entries while it writes them. But it handles one step of Raft at a time, so a later read completes only after that write.
func (m *Member) findSyncedIndex(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, ExchangeInterval)
	defer cancel()
	appliedIndex := m.Etcd.Server.AppliedIndex()
	if m.Etcd.Server.Lead() == 0 || m.Etcd.Server.LinearizableReadNotify(ctx) != nil {
		return 0
	}
	return appliedIndex
}

// inspectRaftLog must precede the start of etcd, which takes a damaged record for a torn write, and drops all later ones.
func (p *PeerPort) inspectRaftLog() error {
	directory, syncedIndex := datadir.ToWALDir(GetEtcdDirectory(p.Config)), p.Positions.Load().SyncedIndex
	if lastIndex, isKnown := ReadLastRaftIndex(directory); isKnown && lastIndex < syncedIndex {
		p.truncation = fmt.Errorf("%w: its Raft log ends at index %d, and the controller had synced %d", ErrDamaged, lastIndex, syncedIndex)
	}
	isTorn := hasInvalidLastRecord(directory)
	return p.Positions.Update(func(own *Positions) { own.HasTornLog = own.HasTornLog || isTorn })
}

var errTornLog = errors.New("the Raft log ends in an invalid record, which the controller may have acknowledged")

// checkTornLog requires a rejoin, because damage and a torn write look alike. If too few others could ever admit this controller,
// as after a power cut, it starts instead. The nodes then verify the state, and a recovery restores any change that it lacks.
func (p *PeerPort) checkTornLog(own Positions, answers map[string]Positions) error {
	intactCount := len(p.Config.Peers) - 1
	for _, answer := range answers {
		if answer.HasTornLog || answer.IsLost || answer.Reply.HasLostState || answer.IsRejoining || answer.Position == 0 {
			intactCount--
		}
	}
	if own.HasTornLog && intactCount > len(p.Config.Peers)/2 {
		return errTornLog
	}
	return nil
}

// hasInvalidLastRecord reports whether anything but preallocated zeros follows the last valid record.
// Like ReadLastRaftIndex, it leaves a log that it cannot read to etcd.
func hasInvalidLastRecord(directory string) bool {
	names, err := fileutil.ReadDir(directory, fileutil.WithExt(".wal"))
	if err != nil || len(names) == 0 {
		return false
	}
	file, err := os.Open(filepath.Join(directory, names[len(names)-1]))
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); decoder.Decode(record) == nil; {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	remainder := make([]byte, maxInspectedBytes)
	_, _ = file.ReadAt(remainder, decoder.LastOffset()) // The end of the file leaves zeros.
	return bytes.Count(remainder, []byte{0}) < len(remainder)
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
