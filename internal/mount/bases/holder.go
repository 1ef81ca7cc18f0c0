//go:build linux

package bases

import (
	"slices"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// baseHolder is a process that has bases, with its relatives at its first request. They are needed after its exit too.
type baseHolder struct {
	procfs.Process
	// lineage lists the process, its parent, and so on. Its first sessionDepth elements are in session, which is named by its leader.
	// All have the userID of process.
	lineage      []procfs.Process
	sessionDepth int
	session      procfs.Process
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
	deleted *tree.Entry
}

// setDeleted takes nil if no rename to key can conflict with an earlier deletion.
func (h *baseHolder) setDeleted(key pathKey, deleted *tree.Entry) {
	h.deletions = slices.DeleteFunc(h.deletions, func(earlier deletion) bool { return earlier.key == key })
	if deleted != nil {
		h.deletions = append(h.deletions[max(len(h.deletions)+1-maxDeletionCount, 0):], deletion{key, deleted})
	}
}

// findDeleted returns nil if setDeleted has none for key.
func (h *baseHolder) findDeleted(key pathKey) *tree.Entry {
	if index := slices.IndexFunc(h.deletions, func(found deletion) bool { return found.key == key }); index >= 0 {
		return h.deletions[index].deleted
	}
	return nil
}

func makeBaseHolder(s system, p procfs.Process) *baseHolder {
	identify := func(id int) procfs.Process { return s.identifyProcess(id, p.UserID) }
	holder := &baseHolder{Process: p, lineage: []procfs.Process{p}, sessionDepth: 1}
	for i, found := range s.findLineage(p) {
		if i == 0 {
			holder.session = identify(found.SessionID)
			continue
		}
		if holder.lineage = append(holder.lineage, identify(found.ID)); holder.sessionDepth == i && found.SessionID == holder.session.ID {
			holder.sessionDepth++
		}
	}
	return holder
}

// mayHaveSession reports whether the shell or script that started h may still run.
func (h *baseHolder) mayHaveSession(s system) bool {
	return s.isRunning(h.session) || slices.ContainsFunc(h.lineage[:h.sessionDepth], s.mayBeRunning)
}

// sharesSession is true for processes of one user and session. The instance of a leader that has ended is 0.
func (h *baseHolder) sharesSession(other *baseHolder) bool {
	own, found := h.session, other.session
	return h.UserID == other.UserID && own.ID == found.ID && (own.Instance == found.Instance || own.Instance == 0 || found.Instance == 0)
}

// descendsFrom is also true for h itself.
func (h *baseHolder) descendsFrom(ancestor procfs.Process) bool {
	return slices.Contains(h.lineage, ancestor)
}

// findCommonAncestor returns the index in h.lineage of the closest process from which other descends too, or -1 outside the session.
func (h *baseHolder) findCommonAncestor(other *baseHolder) int {
	return slices.IndexFunc(h.lineage[:h.sessionDepth], other.descendsFrom)
}
