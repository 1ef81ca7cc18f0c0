//go:build linux

package locks

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A job outlives the mount through which it took a lock, and reaches the next mount of that directory by its paths.
// So each lock has a record in the cache directory, which the next mount turns into a former lock.
// That is never renewed, but fences its holder as before: the job's changes succeed until another owner takes the lock.

const lockDirectoryName = "locks"

// lockRecord needs no sync, because no holder survives a crash of the machine.
type lockRecord struct {
	// ProcessSpace identifies the boot and the PID namespace in which the process IDs are valid.
	ProcessSpace            string
	Allocation              cluster.AllocationID
	FileID, Lease, Sequence uint64
	IsByteRange             bool
	Locker, Opener          procfs.Process
	Lineage                 []procfs.Relative
	ControlGroup            string
	Inode                   uint64
}

// Records is the directory of records. It does not change after LoadRecords.
type Records struct {
	directory, processSpace string
	logger                  *slog.Logger
	former                  []formerLock
	spares                  spareRecords
}

type formerLock struct {
	record    lockRecord
	path      string
	holder    *Holder
	survivors []procfs.Process
}

// LoadRecords returns the records of the mount point whose holders still run, and deletes the others.
func LoadRecords(cacheDirectory, mountPoint string, logger *slog.Logger) (records Records, _ error) {
	records.logger = logger
	name := fmt.Sprintf("%016x", xxh3.HashString(mountPoint))
	records.directory, records.processSpace = filepath.Join(cacheDirectory, lockDirectoryName, name), procfs.ReadProcessSpace()
	records.spares = spareRecords{filepath.Join(cacheDirectory, spareDirectoryName, name), make(chan string, spareRecordCount)}
	records.spares.reserveFiles()
	var paths []string
	for _, directory := range []string{records.directory, records.spares.directory} {
		names, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return records, err
		}
		for _, name := range names {
			paths = append(paths, filepath.Join(directory, name.Name()))
		}
	}
	getLineages, inodes := sync.OnceValue(procfs.ReadAllLineages), procfs.OpenInodes{}
	for _, path := range paths {
		former := formerLock{path: path}
		content, err := os.ReadFile(former.path)
		if err != nil {
			return records, err
		}
		// The lock of an incomplete record was never reported as granted.
		if r := &former.record; json.Unmarshal(content, r) == nil && r.ProcessSpace == records.processSpace {
			former.holder = &Holder{r.Locker, r.Opener, r.Lineage, r.ControlGroup, r.Inode}
			former.survivors = former.holder.listProcesses(getLineages(), inodes)
		}
		if len(former.survivors) > 0 {
			records.former = append(records.former, former)
		} else if err := records.spares.removeRecord(former.path); err != nil {
			return records, err
		}
	}
	return records, nil
}

// HasFormerLocks reports whether any holder had survived the previous mount when r was loaded.
func (r *Records) HasFormerLocks() bool { return len(r.former) > 0 }

// AddFormerLocks gives a new table those of its allocation. restoreLease returns one that is never renewed.
func (r *Records) AddFormerLocks(t *Table, allocation cluster.AllocationID, restoreLease func(history.Condition) Lease) {
	for _, former := range r.former {
		if record := &former.record; record.Allocation == allocation {
			t.addLock(&Lock{
				Lease: restoreLease(history.Condition{FileID: record.FileID, Lease: record.Lease, Version: record.Sequence}),
				Key:   Key{FileID: record.FileID, Owner: record.Lease, IsByteRange: record.IsByteRange, isFormer: true},
				state: stateFormer, Holder: former.holder, record: lockRecordFile{path: former.path}, survivors: former.survivors,
			})
		}
	}
}

// IsAbandoned reports whether all holders of the former lock l have ended. The caller holds no mutex.
func (l *Lock) IsAbandoned() bool {
	return !slices.ContainsFunc(l.survivors, procfs.Process.IsRunning)
}

// IsReplacedBy reports whether the holder of the former lock l has locked its file again, with key. The caller holds no mutex.
func (l *Lock) IsReplacedBy(key Key, holder *Holder) bool {
	isSameLock := l.Key.FileID == key.FileID && l.Key.IsByteRange == key.IsByteRange
	return isSameLock && (l.Holder.IsCaller(holder.Opener) || l.Holder.isAncestorOf(holder.lineage))
}

// lockRecordFile is where a lock is recorded. Its own mutex guards it, and is held during I/O.
type lockRecordFile struct {
	mutex sync.Mutex
	// path is empty without a record. That has the condition with sequence.
	path     string
	sequence uint64
}

// WriteLockRecord follows each grant of l to holder. The caller holds no mutex.
func (r *Records) WriteLockRecord(allocation cluster.AllocationID, l *Lock, holder *Holder) (err error) {
	condition, _ := l.GetCondition()
	l.record.mutex.Lock()
	defer l.record.mutex.Unlock()
	if l.record.sequence == condition.Version {
		return nil
	}
	content, _ := json.Marshal(lockRecord{ // It has only numbers and strings.
		r.processSpace, allocation, condition.FileID, condition.Lease, condition.Version, l.Key.IsByteRange,
		holder.Locker, holder.Opener, holder.lineage, holder.controlGroup, holder.Inode,
	})
	path := cmp.Or(l.record.path, filepath.Join(r.directory, fmt.Sprintf("%016x", condition.Lease)))
	if l.record.path, err = r.spares.writeRecord(path, content); err == nil {
		l.record.sequence = condition.Version
	}
	return err
}

// RemoveLockRecord follows the end of l. A second call does nothing, so no spare file is freed twice. The caller holds no mutex.
func (r *Records) RemoveLockRecord(l *Lock) {
	l.record.mutex.Lock()
	defer l.record.mutex.Unlock()
	if l.record.path == "" {
		return
	}
	if err := r.spares.removeRecord(l.record.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("removal of a lock's record failed", "error", err)
	}
	l.record.path = ""
}
