package etcdmember

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// PositionsFileName is the file in the data directory that has the Positions.
const PositionsFileName = "positions.json"

// Positions lets the controllers recognize an old copy of each other's disks. Each
// publishes a position only once it is durable, so a current disk is never behind one.
type Positions struct {
	FormatVersion int `json:"format_version"`
	// ClusterVersion lets an incompatible controller exit before it starts etcd. It follows the header within versionInterval.
	ClusterVersion wire.Version `json:"cluster_version,omitempty"`
	// Owner names the cluster and the controller.
	Owner string `json:"owner"`
	// Generation identifies the Raft log that Position and Observed refer to.
	Generation string `json:"generation,omitempty"`
	// Position is the highest Raft index that the controller has applied.
	Position uint64 `json:"position"`
	// Observed has the highest Position that each other controller has published.
	Observed map[string]uint64 `json:"witnessed"`
	logIdentity
	// SyncedIndex is the highest index that the present Raft log is known to have synced. Position can exceed it.
	SyncedIndex uint64 `json:"applied_index,omitempty"`
	// HasTornLog is set from a start on a log that ended in an invalid record until the controller has caught up.
	HasTornLog bool `json:"has_torn_log,omitempty"`
	// IsRejoining is set from the discarding of a state until the controller votes again.
	IsRejoining bool `json:"is_rejoining,omitempty"`
	// UnfinishedStarts counts the starts of etcd since it last ran.
	UnfinishedStarts int `json:"unfinished_starts,omitempty"`
	// IsLost records that etcd's directory is known to be old.
	IsLost bool `json:"is_lost,omitempty"`
	// IsRestoring is set from a start as the sole survivor until the header records it.
	IsRestoring bool `json:"is_restoring,omitempty"`
	// PendingBackup is the checksum of the backup that the controllers start from, until it is in etcd. Then WasRestored is set.
	PendingBackup string `json:"pending_backup,omitempty"`
	WasRestored   bool   `json:"was_restored,omitempty"`
	// Reply is never stored.
	Reply peerReply `json:"reply,omitzero"`
}

// PositionFile is safe for concurrent use.
type PositionFile struct {
	Path string

	mutex sync.Mutex
	// Durable is the content of the file.
	Durable []byte
}

// OpenPositionFile treats an unreadable file as position 0, and refuses another controller's.
// It raises the directory's format version before etcd starts, and so before any record of that version is written.
func OpenPositionFile(directory, owner string) (*PositionFile, error) {
	file := &PositionFile{Path: filepath.Join(directory, PositionsFileName)}
	file.Durable, _ = os.ReadFile(file.Path) // The write below reports a directory that is unusable.
	stored := file.Load()
	if hasOtherOwner := stored.Owner != "" && stored.Owner != owner; hasOtherOwner && stored.hasGeneration() {
		return nil, fmt.Errorf("%s has the state of controller %s, expected %s, and is unchanged; check --name, --data-dir and "+
			"--secrets-file, or empty the directory", directory, stored.Owner, owner)
	}
	return file, file.Update(func(stored *Positions) {
		if stored.Owner != owner {
			*stored = Positions{Owner: owner, Observed: map[string]uint64{}}
		}
		stored.FormatVersion = state.FormatVersion
	})
}

// Load returns the durable positions.
func (f *PositionFile) Load() Positions {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.decode()
}

func (f *PositionFile) decode() (stored Positions) {
	if json.Unmarshal(f.Durable, &stored) != nil || stored.Observed == nil {
		return Positions{}
	}
	return stored
}

// Update returns once the result of change is durable.
func (f *PositionFile) Update(change func(*Positions)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stored := f.decode()
	change(&stored)
	encoded := state.EncodeRecord(stored)
	if encoded == string(f.Durable) {
		return nil
	}
	if err := security.WritePrivateFile(f.Path, []byte(encoded)); err != nil {
		return err
	}
	f.Durable = []byte(encoded)
	return nil
}

// checkDirectoryFormat must precede any write to directory, and the start of etcd, whose failure counts as damage.
func checkDirectoryFormat(directory string) error {
	path := filepath.Join(directory, PositionsFileName)
	content, _ := os.ReadFile(path) // OpenPositionFile handles a file that is absent or unreadable.
	stored := (&PositionFile{Durable: content}).decode()
	if err := cmp.Or(state.RefuseNewerFormat(content), state.CheckStoredVersion(stored.ClusterVersion)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
