//go:build linux

package mount

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

// maxBasePaths bounds a baseTable to about 50 MiB.
const maxBasePaths = 200_000

// baseTable remembers which version of each path the mount's processes have seen. A save may replace only that version, its base.
type baseTable struct {
	paths map[string]*pathBases
	clock uint64
}

type pathBases struct {
	processes []processBase
	// oldestRead is the first version that was read since the last save or reported conflict, or zero.
	oldestRead stamp
	// isRemoved means that this mount has removed oldestRead.
	isRemoved bool
	usedAt    uint64
}

type processBase struct {
	process process
	stamp   stamp
	hasRead bool
	// isRemoved means that the user of process has removed that version.
	isRemoved bool
}

// findBase returns zero if any version may be replaced.
func (t *baseTable) findBase(path string, saver process) stamp {
	bases := t.paths[path]
	if bases == nil {
		return stamp{}
	}
	return cmp.Or(t.findOwnBase(path, saver), bases.oldestRead)
}

// findRemovalBase is findBase for the removal of path. A version that is already removed is no base for that,
// or a process could not delete a lock file or a job file of the same name again.
func (t *baseTable) findRemovalBase(path string, remover process) stamp {
	if bases := t.paths[path]; bases != nil {
		if index := bases.findProcess(remover); (index < 0 && bases.isRemoved) || (index >= 0 && bases.processes[index].isRemoved) {
			return stamp{}
		}
	}
	return t.findBase(path, remover)
}

// isSeenByUser reports whether seen is the base of any process of userID.
func (t *baseTable) isSeenByUser(path string, userID uint32, seen stamp) bool {
	bases := t.paths[path]
	return bases != nil && slices.ContainsFunc(bases.processes, func(base processBase) bool {
		return base.process.userID == userID && base.stamp == seen
	})
}

// findOwnBase returns zero if saver has neither read nor written path.
func (t *baseTable) findOwnBase(path string, saver process) stamp {
	if bases := t.paths[path]; bases != nil {
		if index := bases.findProcess(saver); index >= 0 {
			return bases.processes[index].stamp
		}
	}
	return stamp{}
}

func (b *pathBases) findProcess(searched process) int {
	return slices.IndexFunc(b.processes, func(base processBase) bool { return base.process == searched })
}

func (t *baseTable) setBase(path string, owner process, seen stamp) *pathBases {
	bases := t.paths[path]
	if bases == nil {
		if len(t.paths) >= maxBasePaths {
			t.evictPaths(maxBasePaths / 4)
		}
		bases = new(pathBases)
		t.paths[path] = bases
	}
	t.clock++
	bases.usedAt = t.clock
	if index := bases.findProcess(owner); index >= 0 {
		bases.processes[index].stamp, bases.processes[index].isRemoved = seen, false
		return bases
	}
	const minSweptCount = 16
	if count := len(bases.processes); count >= minSweptCount && count == cap(bases.processes) {
		bases.processes = slices.DeleteFunc(bases.processes, func(base processBase) bool { return !base.process.isRunning() })
	}
	bases.processes = append(bases.processes, processBase{process: owner, stamp: seen})
	return bases
}

func (t *baseTable) recordRead(path string, reader process, seen stamp) {
	bases := t.setBase(path, reader, seen)
	bases.processes[bases.findProcess(reader)].hasRead = true
	if bases.oldestRead == (stamp{}) || bases.isRemoved {
		bases.oldestRead, bases.isRemoved = seen, false
	}
}

// recordSave advances all processes of the saver's user, because an application may save through a child process.
func (t *baseTable) recordSave(path string, saver process, saved stamp) {
	bases := t.setBase(path, saver, saved)
	bases.oldestRead, bases.isRemoved = stamp{}, false
	for i := range bases.processes {
		if base := &bases.processes[i]; base.process.userID == saver.userID {
			base.stamp, base.isRemoved = saved, false
		}
	}
}

// recordAppend advances only the bases that were current, because an append succeeds without its process having seen the file.
func (t *baseTable) recordAppend(path string, saver process, previous, saved stamp) {
	bases := t.paths[path]
	if bases == nil {
		return
	}
	if bases.oldestRead == previous {
		bases.oldestRead = saved
	}
	for i := range bases.processes {
		if base := &bases.processes[i]; base.process.userID == saver.userID && base.stamp == previous {
			base.stamp = saved
		}
	}
}

func (t *baseTable) recordConflict(path string) {
	if bases := t.paths[path]; bases != nil {
		bases.oldestRead = stamp{}
		// The repetition of a refused save may begin with a removal.
		for i := range bases.processes {
			bases.processes[i].isRemoved = false
		}
	}
}

// recordRemoval follows the removal of the file at path by remover. The bases of readers remain, because the removal may be the first
// step of a save. Those of a file that was only written end, because other machines may use the same temporary name.
func (t *baseTable) recordRemoval(path string, remover process) {
	if bases := t.paths[path]; bases != nil {
		bases.isRemoved = true
		for i := range bases.processes {
			if base := &bases.processes[i]; base.process.userID == remover.userID {
				base.isRemoved = true
			}
		}
		bases.processes = slices.DeleteFunc(bases.processes, func(base processBase) bool { return base.isRemoved && !base.hasRead })
		if len(bases.processes) == 0 {
			delete(t.paths, path)
		}
	}
}

// recordCreation follows the creation of an empty file at path by creator, whose user then has no earlier version of it.
func (t *baseTable) recordCreation(path string, creator process) {
	if bases := t.paths[path]; bases != nil {
		bases.oldestRead = stamp{}
		bases.processes = slices.DeleteFunc(bases.processes, func(base processBase) bool { return base.process.userID == creator.userID })
	}
}

func (t *baseTable) renamePrefix(source, target string) {
	moved := map[string]*pathBases{}
	for path, bases := range t.paths {
		if remainder, isMoved := strings.CutPrefix(path, source); isMoved {
			moved[target+remainder] = bases
			delete(t.paths, path)
		} else if bases.isRemoved && strings.HasPrefix(path, target) {
			delete(t.paths, path)
		}
	}
	maps.Copy(t.paths, moved)
}

// evictPaths first forgets what no running process has seen, and then the paths of the processes that have seen the most.
// So a backup that reads every file does not evict the few that an editor has loaded.
func (t *baseTable) evictPaths(evictedCount int) {
	pathCounts := map[process]int{}
	for _, bases := range t.paths {
		for _, base := range bases.processes {
			pathCounts[base.process]++
		}
	}
	for counted := range pathCounts {
		if !counted.isRunning() {
			pathCounts[counted] = math.MaxInt
		}
	}
	type candidate struct {
		path         string
		minPathCount int
		usedAt       uint64
	}
	candidates := make([]candidate, 0, len(t.paths))
	for path, bases := range t.paths {
		added := candidate{path, math.MaxInt, bases.usedAt}
		for _, base := range bases.processes {
			added.minPathCount = min(added.minPathCount, pathCounts[base.process])
		}
		candidates = append(candidates, added)
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.minPathCount, a.minPathCount), cmp.Compare(a.usedAt, b.usedAt))
	})
	for _, evicted := range candidates[:evictedCount] {
		delete(t.paths, evicted.path)
	}
}
