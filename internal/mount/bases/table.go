//go:build linux

package bases

import (
	"cmp"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

const (
	// maxBaseCount bounds a Table to about 140 MiB.
	maxBaseCount = 1_000_000
	// anyUserID is no user's ID.
	anyUserID = math.MaxUint32
	// minSweptCount is the number of bases and holders below which the table is not swept, and minSweptPathCount that for one path.
	minSweptCount, minSweptPathCount = 10_000, 16
)

// Table stores the bases of one volume. It discards one only if no process can use it again, or else remembers the eviction.
type Table struct {
	// directories maps a directory, and the hash of a name, to bases in the order of their last change of version.
	directories map[string]map[uint64][]base
	holders     map[procfs.Process]*baseHolder
	// moveTargets indexes the bases that have a move.
	moveTargets map[moveKey]pathKey
	// evictedVersions has the minVersion of each process and session whose bases were evicted.
	evictedVersions map[evictedKey]uint64
	// The table is swept once it has sweptCount bases and holders.
	baseCount, maxCount, sweptCount int
	log                             *baseLog
	system                          system
	// lockEpoch counts the exclusive locks of hidden processes. hiddenLocks has those that are held.
	lockEpoch   uint32
	hiddenLocks map[any]hiddenLock
}

type pathKey struct {
	directory string
	nameHash  uint64
}

type moveKey struct {
	holder *baseHolder
	source pathKey
}

type evictedKey struct {
	process   procfs.Process
	isSession bool
}

// NewTable returns an empty table without a log. findLineage must not wait for the mount.
func NewTable(findLineage func(procfs.Process) []procfs.Relative) *Table {
	return &Table{
		directories: map[string]map[uint64][]base{}, holders: map[procfs.Process]*baseHolder{}, evictedVersions: map[evictedKey]uint64{},
		maxCount: maxBaseCount, sweptCount: minSweptCount, system: hostSystem(findLineage), hiddenLocks: map[any]hiddenLock{},
		moveTargets: map[moveKey]pathKey{},
	}
}

func makePathKey(filePath string) pathKey {
	directory, name := path.Split(filePath)
	return pathKey{directory, xxh3.HashString(name)}
}

func (t *Table) getHolder(p procfs.Process) *baseHolder { return t.getHolderAt(p, math.MaxUint64) }

// getHolderAt returns the holder for a base that was current at version.
func (t *Table) getHolderAt(p procfs.Process, version uint64) *baseHolder {
	holder := t.holders[p]
	if holder == nil {
		holder = makeBaseHolder(t.system, p)
		holder.minVersion, t.holders[p] = version, holder
	}
	holder.minVersion = min(holder.minVersion, version)
	return holder
}

// getBases returns a slice that the caller must not modify.
func (t *Table) getBases(filePath string) []base {
	key := makePathKey(filePath)
	return t.directories[key.directory][key.nameHash]
}

// updateBases replaces the bases of filePath by the result of update, which may modify its argument.
func (t *Table) updateBases(filePath string, update func([]base) []base) {
	t.updateKey(makePathKey(filePath), update)
	t.sweepIfFull()
}

// updateDirectories is updateBases for each path that begins with prefix.
func (t *Table) updateDirectories(prefix string, update func(pathKey, []base) []base) {
	var keys []pathKey
	for directory, names := range t.directories {
		if strings.HasPrefix(directory, prefix) {
			for nameHash := range names {
				keys = append(keys, pathKey{directory, nameHash})
			}
		}
	}
	for _, key := range keys {
		t.updateKey(key, func(bases []base) []base { return update(key, bases) })
	}
	t.sweepIfFull()
}

func (t *Table) updateKey(key pathKey, update func([]base) []base) {
	previous := t.directories[key.directory][key.nameHash]
	bases := update(slices.Clone(previous))
	if count := len(bases); count > len(previous) && count%minSweptPathCount == 0 {
		bases = t.makeLivenessCache().removeUnusedBases(bases)
	}
	if !slices.Equal(bases, previous) {
		t.setBases(key, bases)
		t.log.appendRecord(key, bases)
		t.log.markUnloggedBases(bases)
	}
}

func (t *Table) setBases(key pathKey, bases []base) {
	names := t.directories[key.directory]
	if names == nil {
		names = map[uint64][]base{}
		t.directories[strings.Clone(key.directory)] = names
	}
	for _, b := range names[key.nameHash] {
		if b.move != nil && t.moveTargets[moveKey{b.holder, b.move.source}] == key {
			delete(t.moveTargets, moveKey{b.holder, b.move.source})
		}
	}
	for _, b := range bases {
		if b.move != nil {
			t.moveTargets[moveKey{b.holder, b.move.source}] = key
		}
	}
	t.baseCount += len(bases) - len(names[key.nameHash])
	if names[key.nameHash] = bases; len(bases) == 0 {
		delete(names, key.nameHash)
	}
	if len(names) == 0 {
		delete(t.directories, key.directory)
	}
}

// livenessCache spares a sweep repeated system calls.
type livenessCache struct {
	system  system
	holders map[*baseHolder]liveness
}

func (t *Table) makeLivenessCache() livenessCache {
	return livenessCache{t.system, map[*baseHolder]liveness{}}
}

type liveness struct{ isRunning, hasSession bool }

func (c livenessCache) findLiveness(holder *baseHolder) liveness {
	found, isKnown := c.holders[holder]
	if !isKnown {
		found.isRunning = c.system.mayBeRunning(holder.Process)
		found.hasSession = found.isRunning || holder.mayHaveSession(c.system)
		c.holders[holder] = found
	}
	return found
}

// removeUnusedBases keeps the base of an ended process only for what its session may still ask.
func (c livenessCache) removeUnusedBases(bases []base) (kept []base) {
	for _, b := range bases {
		// Only the oldest read of a session counts. That of a running process may yet be replaced.
		isRepeatedRead := slices.ContainsFunc(kept, func(older base) bool {
			return older.scope == sessionScope && !older.isHint() && older.removal == notRemoved && older.holder.sharesSession(b.holder) &&
				!c.findLiveness(older.holder).isRunning
		})
		isInherited := b.scope == sessionScope && !isRepeatedRead || b.scope > 0 && c.system.mayBeRunning(b.holder.lineage[b.scope-1])
		hasOrigin := b.origin != nil && !slices.ContainsFunc(kept, func(older base) bool {
			return older.origin != nil && older.stamp == b.stamp && older.holder.sharesSession(b.holder)
		})
		if found := c.findLiveness(b.holder); found.isRunning || found.hasSession && (isInherited || hasOrigin || b.isSaver || b.failure != 0) {
			kept = append(kept, b)
		}
	}
	return kept
}

func (t *Table) sweepIfFull() {
	if t.baseCount+len(t.holders) >= t.sweptCount || t.log.needsRewrite(t.baseCount) {
		t.sweepBases()
	}
}

// sweepBases removes what is unused, evicts what exceeds three quarters of the limit, and rewrites the log.
func (t *Table) sweepBases() {
	cache, counts := t.makeLivenessCache(), map[*baseHolder]int{}
	t.filterBases(func(bases []base) []base {
		bases = cache.removeUnusedBases(bases)
		for _, b := range bases {
			counts[b.holder]++
		}
		return bases
	})
	t.evictHolders(counts, t.baseCount-t.maxCount/4*3)
	maps.DeleteFunc(t.holders, func(_ procfs.Process, holder *baseHolder) bool {
		return counts[holder] == 0 && !t.system.mayBeRunning(holder.Process)
	})
	size := t.baseCount + len(t.holders)
	t.sweptCount = size + min(max(size, minSweptCount), t.maxCount/4)
	t.log.rewriteLog(t)
}

func (t *Table) filterBases(filter func([]base) []base) {
	for directory, names := range t.directories {
		for nameHash, bases := range names {
			if kept := filter(bases); len(kept) < len(bases) {
				t.setBases(pathKey{directory, nameHash}, kept)
			}
		}
	}
}

func (t *Table) recordEviction(key evictedKey, version uint64) {
	if earlier, isKnown := t.evictedVersions[key]; !isKnown || version < earlier {
		t.evictedVersions[key] = version
	}
}

// findEviction returns the lowest version that was recorded for key, or for its process with anyUserID.
func (t *Table) findEviction(key evictedKey) (minVersion uint64, isEvicted bool) {
	minVersion, isEvicted = t.evictedVersions[key]
	key.process.UserID = anyUserID
	if version, isFound := t.evictedVersions[key]; isFound && (!isEvicted || version < minVersion) {
		return version, true
	}
	return minVersion, isEvicted
}

// evictHolders begins with those that have the most bases, so a backup that reads every file does not evict the few of an editor.
func (t *Table) evictHolders(counts map[*baseHolder]int, excessCount int) {
	if excessCount <= 0 {
		return
	}
	isEvicted := map[*baseHolder]bool{}
	for _, holder := range slices.SortedFunc(maps.Keys(counts), func(a, b *baseHolder) int { return cmp.Compare(counts[b], counts[a]) }) {
		if excessCount > 0 {
			isEvicted[holder], excessCount = true, excessCount-counts[holder]
		}
	}
	t.filterBases(func(bases []base) []base {
		return slices.DeleteFunc(slices.Clone(bases), func(b base) bool {
			if isEvicted[b.holder] && !b.isHint() {
				t.recordEviction(evictedKey{process: b.holder.Process}, b.holder.minVersion)
				if b.scope != emptyScope {
					t.recordEviction(evictedKey{process: b.holder.session, isSession: true}, b.holder.minVersion)
				}
			}
			return isEvicted[b.holder]
		})
	})
	maps.DeleteFunc(t.evictedVersions, func(key evictedKey, _ uint64) bool { return !key.isSession && !t.system.mayBeRunning(key.process) })
}
