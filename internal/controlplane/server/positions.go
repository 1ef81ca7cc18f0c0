package server

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const positionsFileName = "positions.json"

// positions lets the controllers recognize an old copy of each other's disks. Each
// publishes a position only once it is durable, so a current disk is never behind one.
type positions struct {
	FormatVersion int `json:"format_version"`
	// ClusterVersion lets an incompatible controller exit before it starts etcd. It follows the header within versionInterval.
	ClusterVersion wire.Version `json:"cluster_version,omitempty"`
	// Owner names the cluster and the controller.
	Owner string `json:"owner"`
	// Generation identifies the Raft log that Position and Witnessed refer to.
	Generation string `json:"generation,omitempty"`
	// Position is the highest Raft index that the controller has applied.
	Position uint64 `json:"position"`
	// Witnessed has the highest Position that each other controller has published.
	Witnessed map[string]uint64 `json:"witnessed"`
	logIdentity
	// AppliedIndex is the highest index that the controller has applied from its present Raft log. Position can exceed it after a rejoin.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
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

// positionFile is safe for concurrent use.
type positionFile struct {
	path string

	mutex sync.Mutex
	// durable is the content of the file.
	durable []byte
}

// openPositionFile treats an unreadable file as position 0, and refuses another controller's.
// It raises the directory's format version before etcd starts, and so before any record of that version is written.
func openPositionFile(directory, owner string) (*positionFile, error) {
	file := &positionFile{path: filepath.Join(directory, positionsFileName)}
	file.durable, _ = os.ReadFile(file.path) // The write below reports a directory that is unusable.
	stored := file.load()
	if hasOtherOwner := stored.Owner != "" && stored.Owner != owner; hasOtherOwner && stored.hasGeneration() {
		return nil, fmt.Errorf("%s has the state of controller %s, expected %s, and is unchanged; check --name, --data-dir and "+
			"--secrets-file, or empty the directory", directory, stored.Owner, owner)
	}
	return file, file.update(func(stored *positions) {
		if stored.Owner != owner {
			*stored = positions{Owner: owner, Witnessed: map[string]uint64{}}
		}
		stored.FormatVersion = formatVersion
	})
}

func (f *positionFile) load() positions {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.decode()
}

func (f *positionFile) decode() (stored positions) {
	if json.Unmarshal(f.durable, &stored) != nil || stored.Witnessed == nil {
		return positions{}
	}
	return stored
}

// update returns once the result of change is durable.
func (f *positionFile) update(change func(*positions)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stored := f.decode()
	change(&stored)
	encoded := encodeRecord(stored)
	if encoded == string(f.durable) {
		return nil
	}
	if err := security.WritePrivateFile(f.path, []byte(encoded)); err != nil {
		return err
	}
	f.durable = []byte(encoded)
	return nil
}
