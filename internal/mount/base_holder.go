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
	// movedSource and movedTarget are the paths of its last rename of a file that was not temporary.
	movedSource, movedTarget string
	// deletedPath is that of its last deletion, which has removed deleted.
	deletedPath string
	deleted     *entry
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
