//go:build linux

package mount

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// baseHolder is a process that has bases, with its relatives at its first request. They are needed after its exit too.
type baseHolder struct {
	process
	// lineage lists the process, its parent, and so on. Its first sessionDepth elements are in session, which is named by its leader.
	// All have the userID of process.
	lineage      []process
	sessionDepth int
	session      process
	// minVersion is at most the lowest version of the allocation at which one of its bases was current.
	minVersion uint64
	// deletions are its last ones of files that it has not seen, in their order.
	deletions []deletion
}

// maxDeletionCount bounds baseHolder.deletions. It is the number that other threads may make between the two calls of one save.
const maxDeletionCount = 1024

// deletion may turn out to be the first step of a save, because some libraries delete the target of a rename first.
type deletion struct {
	key     pathKey
	deleted *entry
}

// recordDeletion takes nil if no rename to key can conflict with an earlier deletion.
func (h *baseHolder) recordDeletion(key pathKey, deleted *entry) {
	h.deletions = slices.DeleteFunc(h.deletions, func(earlier deletion) bool { return earlier.key == key })
	if deleted != nil {
		h.deletions = append(h.deletions[max(len(h.deletions)+1-maxDeletionCount, 0):], deletion{key, deleted})
	}
}

// findDeletion returns nil if recordDeletion has none for key.
func (h *baseHolder) findDeletion(key pathKey) *entry {
	if index := slices.IndexFunc(h.deletions, func(found deletion) bool { return found.key == key }); index >= 0 {
		return h.deletions[index].deleted
	}
	return nil
}

func makeBaseHolder(p process, relatives []relative) *baseHolder {
	identify := func(id int) process { return process{id: id, instance: findInstance(id), userID: p.userID} }
	holder := &baseHolder{process: p, lineage: []process{p}, sessionDepth: 1}
	for i, found := range relatives {
		if i == 0 {
			holder.session = identify(found.SessionID)
			continue
		}
		if holder.lineage = append(holder.lineage, identify(found.ID)); holder.sessionDepth == i && found.SessionID == holder.session.id {
			holder.sessionDepth++
		}
	}
	return holder
}

// mayBeRunning is isRunning, except that it is true for a process that the mount cannot identify.
func (p process) mayBeRunning() bool {
	if p.instance == 0 || p.isHidden() {
		return p.isHidden() || !errors.Is(unix.Kill(p.id, 0), unix.ESRCH)
	}
	return p.isRunning()
}

// mayHaveSession reports whether the shell or script that started h may still run.
func (h *baseHolder) mayHaveSession() bool {
	return h.session.isRunning() || slices.ContainsFunc(h.lineage[:h.sessionDepth], process.mayBeRunning)
}

// sharesSession is true for processes of one user and session. The instance of a leader that has ended is 0.
func (h *baseHolder) sharesSession(other *baseHolder) bool {
	own, found := h.session, other.session
	return h.userID == other.userID && own.id == found.id && (own.instance == found.instance || own.instance == 0 || found.instance == 0)
}

// descendsFrom is also true for h itself.
func (h *baseHolder) descendsFrom(ancestor process) bool { return slices.Contains(h.lineage, ancestor) }

// findCommonAncestor returns the index in h.lineage of the closest process from which other descends too, or -1 outside the session.
func (h *baseHolder) findCommonAncestor(other *baseHolder) int {
	return slices.IndexFunc(h.lineage[:h.sessionDepth], other.descendsFrom)
}
