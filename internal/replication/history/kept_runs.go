package history

import (
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// KeptRun is a run of kept files of one path that have the same successors.
type KeptRun struct {
	KeptRange
	// Current is the path's file, or nil. With IsMoved, it is the path's last file, which format 4 has renamed.
	Current *File
	// Renamed, unless nil, is the file at RenamedPath that the run's files have become.
	Renamed     *File
	RenamedPath string

	// Only a run that may precede a rename of format 4 has the following fields.

	IsMoved bool
	// Replacement, unless nil, has replaced the renamed file at the target. Only an allocation with snapshots records targets.
	Replacement *File
	// Former, unless nil, has the extents of the files that were renamed from the path before it got Current, or before its deletion.
	Former *File
}

// ListSuccessors returns Current, Renamed, Replacement and Former. Any of them may be nil.
func (r *KeptRun) ListSuccessors() [4]*File {
	return [...]*File{r.Current, r.Renamed, r.Replacement, r.Former}
}

// GetReadableVersion returns the highest version at which one of the run's files can be read.
func (r *KeptRun) GetReadableVersion() uint64 { return r.LastVersion - 1 }

// FindKeptRun returns what remains of a run with the range versions, and the successors of the first of those files.
func FindKeptRun(reader kv.Reader, allocation cluster.AllocationID, state *State, versions KeptRange) (KeptRun, bool) {
	key := findKeptKeyIn(reader, keyBuilder{allocation}, versions)
	if key == nil {
		return KeptRun{}, false
	}
	finder, version := newRunFinder(reader, allocation, state), parseSupersedingVersion(key)
	renamedPath, _ := finder.findRenamedPath(versions.Path, version)
	run := finder.startRun(versions.Path, version, renamedPath)
	run.LastVersion = versions.LastVersion
	return run, true
}

// ScanKeptRuns iterates in order over the runs, from the first kept file of start on. reader must show state.
func ScanKeptRuns(reader kv.Reader, allocation cluster.AllocationID, state *State, start KeptRange) iter.Seq[KeptRun] {
	keys := keyBuilder{allocation}
	lower, upper := keys.makeKeptKey(start.Path, start.FirstVersion), kv.GetPrefixEnd(keys.makeKeptPrefix(""))
	return func(yield func(KeptRun) bool) {
		finder := newRunFinder(reader, allocation, state)
		var run KeptRun
		// The kept files of run.Path up to commonVersion precede the same rename.
		var commonVersion uint64
		for key := range kv.ScanRange(reader, lower, upper) {
			path, version := parseEscapedPath(key, versionKeyLength), parseSupersedingVersion(key)
			if path != run.Path || version > commonVersion {
				isAdjacent := path == run.Path && finder.isAdjacent(path, commonVersion, version)
				var renamedPath string
				if renamedPath, commonVersion = finder.findRenamedPath(path, version); !isAdjacent || renamedPath != run.RenamedPath {
					if run.Path != "" && !yield(run) {
						return
					}
					run = finder.startRun(path, version, renamedPath)
				}
			}
			run.LastVersion = version
		}
		if run.Path != "" {
			yield(run)
		}
	}
}

type runFinder struct {
	follower *renameFollower
	unlogged *successorFinder
	state    *State
}

func newRunFinder(reader kv.Reader, allocation cluster.AllocationID, state *State) *runFinder {
	return &runFinder{newRenameFollower(reader, keyBuilder{allocation}, 0), newSuccessorFinder(reader, allocation), state}
}

func (f *runFinder) isUnlogged(version uint64) bool {
	return version <= f.state.getLastUnloggedVersion()
}

// isAdjacent reports whether no file between both versions can have other successors than theirs.
// An ended pin may add such a file before the release of the run is committed.
func (f *runFinder) isAdjacent(path string, previousVersion, version uint64) bool {
	rename, isRenamed := findDeparture(f.follower.reader, f.follower.keys, path, renamePosition{version: previousVersion + 1})
	return !f.isUnlogged(previousVersion) && (!isRenamed || rename.position.version >= version)
}

// findRenamedPath returns the KeptRun.RenamedPath of the files that the versions from version to lastVersion superseded at path.
func (f *runFinder) findRenamedPath(path string, version uint64) (renamedPath string, lastVersion uint64) {
	lastVersion = latestVersion
	if f.isUnlogged(version) {
		lastVersion = f.state.getLastUnloggedVersion()
	}
	if f.state.Renames.RenameCount == 0 {
		return "", lastVersion
	}
	if rename, isRenamed := findDeparture(f.follower.reader, f.follower.keys, path, renamePosition{version: version}); isRenamed {
		renamedPath, lastVersion = f.follower.followRename(rename), min(lastVersion, rename.position.version)
	}
	if renamedPath == path {
		return "", lastVersion
	}
	return renamedPath, lastVersion
}

func (f *runFinder) startRun(path string, version uint64, renamedPath string) (run KeptRun) {
	reader, keys := f.follower.reader, f.follower.keys
	if f.isUnlogged(version) {
		run = f.unlogged.findSuccessor(path)
	} else {
		run.Current = decodeFile(reader.Get(keys.makeFileKey(path)))
	}
	if run.Path, run.FirstVersion, run.RenamedPath = path, version, renamedPath; renamedPath != "" {
		run.Renamed = decodeFile(reader.Get(keys.makeFileKey(renamedPath)))
	}
	if f.state.Relocation.CopyCount > 0 {
		for _, file := range run.ListSuccessors() {
			resolveCopies(reader, keys, file)
		}
	}
	return run
}

// ScanSuccessorBlobs iterates over the blobs of the successors of all kept files. reader must show state.
func ScanSuccessorBlobs(reader kv.Reader, allocation cluster.AllocationID, state *State) iter.Seq[Blob] {
	return func(yield func(Blob) bool) {
		for run := range ScanKeptRuns(reader, allocation, state, KeptRange{}) {
			for _, file := range run.ListSuccessors() {
				for index := 0; file != nil && index < len(file.Extents); index++ {
					if extent := &file.Extents[index]; !extent.IsHole() && !yield(extent.Blob) {
						return
					}
				}
			}
		}
	}
}
