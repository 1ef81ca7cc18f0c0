//go:build linux

package mount

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	Locker, Opener          recordedProcess
	Lineage                 []procfs.Relative
	ControlGroup            string
	Inode                   uint64
}

type recordedProcess struct {
	ID       int
	Instance uint64
	UserID   uint32
}

func makeRecordedProcess(p procfs.Process) recordedProcess {
	return recordedProcess{p.ID, p.Instance, p.UserID}
}

func (r recordedProcess) getProcess() procfs.Process {
	return procfs.Process{ID: r.ID, Instance: r.Instance, UserID: r.UserID}
}

// lockRecords is the directory of records. It does not change after loadLockRecords.
type lockRecords struct {
	directory, processSpace string
	former                  []formerLock
	spares                  spareRecords
}

type formerLock struct {
	record    lockRecord
	path      string
	holder    *lockHolder
	survivors []procfs.Process
}

// loadLockRecords returns the records of the mount point whose holders still run, and deletes the others.
func loadLockRecords(config *Config) (records lockRecords, _ error) {
	name := fmt.Sprintf("%016x", xxh3.HashString(config.Directory))
	records.directory, records.processSpace = filepath.Join(config.CacheDirectory, lockDirectoryName, name), procfs.ReadProcessSpace()
	records.spares = spareRecords{filepath.Join(config.CacheDirectory, spareDirectoryName, name), make(chan string, spareRecordCount)}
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
			former.holder = &lockHolder{r.Locker.getProcess(), r.Opener.getProcess(), r.Lineage, r.ControlGroup, r.Inode}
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

// listProcesses returns the running processes that h includes.
func (h *lockHolder) listProcesses(lineages [][]procfs.Relative, inodes procfs.OpenInodes) []procfs.Process {
	processes := []procfs.Process{h.locker, h.opener}
	for _, lineage := range lineages {
		if h.isAncestorOf(lineage) || h.mayHaveOrphan(lineage, inodes) {
			processes = append(processes, procfs.IdentifyProcess(lineage[0].ID, 0))
		}
	}
	return slices.DeleteFunc(processes, func(p procfs.Process) bool { return !p.IsRunning() })
}

// addFormerLocks gives a new volume the former locks of its allocation.
func (r *lockRecords) addFormerLocks(v *volume) {
	for _, former := range r.former {
		if record := &former.record; record.Allocation == v.Allocation {
			key := lockKey{fileID: record.FileID, owner: record.Lease, isByteRange: record.IsByteRange, isFormer: true}
			lock := v.Handle.RestoreLock(history.Condition{FileID: record.FileID, Lease: record.Lease, Version: record.Sequence})
			v.locks[key] = &ownedLock{Lock: lock, key: key, holder: former.holder, recordPath: former.path, survivors: former.survivors}
		}
	}
}

// recordLock follows each grant of l. It ends the former locks of the same file that l replaces for their holder.
func (f *fileSystem) recordLock(v *volume, l *ownedLock) error {
	condition, _ := l.GetCondition()
	var holder *lockHolder
	var isRecorded bool
	l.recordMutex.Lock()
	defer l.recordMutex.Unlock()
	path := filepath.Join(f.lockRecords.directory, fmt.Sprintf("%016x", condition.Lease))
	f.runLocked(func() {
		v.grantCount++
		if l.wasExclusive {
			v.bases.RecordExclusiveLock(l, l.holder.locker)
		}
		holder, isRecorded, path = l.holder, l.recordedSequence == condition.Version, cmp.Or(l.recordPath, path)
	})
	if isRecorded {
		return nil
	}
	f.removeFormerLocks(v, func(former *ownedLock) bool {
		isSameLock := former.key.fileID == l.key.fileID && former.key.isByteRange == l.key.isByteRange
		return isSameLock && (former.holder.isCaller(holder.opener) || former.holder.isAncestorOf(holder.lineage))
	})
	content, _ := json.Marshal(lockRecord{ // It has only numbers and strings.
		f.lockRecords.processSpace, v.Allocation, condition.FileID, condition.Lease, condition.Version, l.key.isByteRange,
		makeRecordedProcess(holder.locker), makeRecordedProcess(holder.opener), holder.lineage, holder.controlGroup, holder.inode,
	})
	path, err := f.lockRecords.spares.writeRecord(path, content)
	if f.runLocked(func() { l.recordPath = path }); err != nil {
		return fmt.Errorf("%w: record the lock in the cache directory: %w", errNoLock, err)
	}
	f.runLocked(func() { l.recordedSequence = condition.Version })
	return nil
}

// takeRecordPath precedes removeLockRecord, which must not free a spare file twice. The caller holds the mutex.
func (l *ownedLock) takeRecordPath() (path string) {
	path, l.recordPath = l.recordPath, ""
	return path
}

// removeLockRecord does nothing if path is empty.
func (f *fileSystem) removeLockRecord(path string) {
	if path == "" {
		return
	}
	if err := f.lockRecords.spares.removeRecord(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.config.Logger.Warn("removal of a lock's record failed", "error", err)
	}
}

func (f *fileSystem) removeEndedFormerLocks(v *volume) {
	f.removeFormerLocks(v, func(former *ownedLock) bool { return !slices.ContainsFunc(former.survivors, procfs.Process.IsRunning) })
}

// removeFormerLocks calls isEnded without the mutex. The holder and the survivors of a former lock never change.
func (f *fileSystem) removeFormerLocks(v *volume, isEnded func(*ownedLock) bool) {
	if len(f.lockRecords.former) == 0 {
		return
	}
	var locks []*ownedLock
	f.runLocked(func() { locks = slices.Collect(maps.Values(v.locks)) })
	for _, l := range locks {
		if l.key.isFormer && isEnded(l) {
			var recordPath string
			f.runLocked(func() {
				delete(v.locks, l.key)
				recordPath = l.takeRecordPath()
			})
			f.removeLockRecord(recordPath)
		}
	}
}
