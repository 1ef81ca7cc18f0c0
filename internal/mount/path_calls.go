//go:build linux

package mount

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// FUSE does not say which system call a request belongs to, so each lookup and each open would need a read of its own. If /proc shows
// the call, its first lookup reads all names of its path, and its later requests use those reads. They began during the call,
// so they are as current as their own would be.
//
// A request continues a call only if its thread has sent nothing else since the last one, if /proc shows equal arguments,
// and if it asks for a name that the call has not used yet. A program's repetition of a call fails the last test.

// minTracingProtocol is the minor version of FUSE in Linux 5.10, whose /proc does not wait for the lookups of an exec.
const minTracingProtocol = 32

// pathCall is the system call of a thread's last lookup. Only the requests of that thread use it, which come one at a time.
type pathCall struct {
	procfs.PathCall
	reads *tree.PathReads
	// callCount is thread.callCount at that lookup, which has found resolvedID by a read, at repliedAt.
	callCount, resolvedID uint64
	repliedAt             time.Time
	// tracedAt is the time of its first lookup.
	tracedAt time.Time
}

// tracedLookup is a lookup by the thread with threadID. call is nil if the mount cannot trace that.
type tracedLookup struct {
	threadID uint32
	call     *pathCall
	// read is nil unless it has begun. names are the remainder of the path, from the one of the lookup on.
	read  *tree.NameRead
	names []string
	// calledAt is the earliest time that is known to be within the system call.
	calledAt time.Time
}

// takePathCall returns the call of the thread's last lookup, or nil, and whether the present request comes directly after that.
func (f *fileSystem) takePathCall(threadID uint32) (call *pathCall, isNext bool) {
	f.threads.UpdateThread(threadID, func(sender *thread) {
		call, sender.pathCall = sender.pathCall, nil
		isNext = call != nil && call.callCount+1 == sender.callCount && time.Since(call.repliedAt) < tree.CacheTimeout
	})
	return call, isNext
}

// traceLookup continues or begins the call of a lookup. The caller must call endLookup.
func (f *fileSystem) traceLookup(threadID uint32, parent *node, name string) *tracedLookup {
	lookup := &tracedLookup{threadID: threadID, calledAt: time.Now()}
	if threadID == 0 || f.server.KernelSettings().Minor < minTracingProtocol {
		return lookup
	}
	previous, isNext := f.takePathCall(threadID)
	traced, isKnown := procfs.ReadPathCall(threadID)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isNext && previous.PathCall == traced {
		if lookup.read = previous.reads.TakeRead(parent.Node, name); lookup.read != nil {
			lookup.call, lookup.calledAt = previous, previous.tracedAt
			return lookup
		}
	}
	if previous != nil {
		previous.reads.Cancel()
	}
	if isKnown {
		lookup.call, lookup.names = &pathCall{PathCall: traced, tracedAt: lookup.calledAt}, findRemainingNames(traced.Path, parent.Name, name)
	}
	if isKnown && lookup.names == nil {
		lookup.names = findRemainingNames(traced.TargetPath, parent.Name, name)
	}
	return lookup
}

// findRemainingNames returns the names of path from name on, or nil. A wrong result only wastes reads, because a read has its own path.
func findRemainingNames(path, parentName, name string) []string {
	names := slices.DeleteFunc(strings.Split(path, "/"), func(part string) bool { return part == "" || part == "." })
	start := slices.Index(names, name)
	for index := 1; index < len(names); index++ {
		if names[index] == name && names[index-1] == parentName {
			start = index
			break
		}
	}
	if start < 0 {
		return nil
	}
	if end := slices.Index(names[start:], ".."); end >= 0 {
		return names[start : start+end]
	}
	return names[start:]
}

// startReads does nothing unless lookup is the first one of a known path.
func (f *fileSystem) startReads(lookup *tracedLookup, parent *node) {
	if len(lookup.names) == 0 {
		return
	}
	// A rename looks up both names after their directories.
	var siblingName string
	if call := lookup.call; call.TargetPath != "" && path.Dir(call.Path) == path.Dir(call.TargetPath) {
		siblingName = path.Base(call.TargetPath)
	}
	f.runLocked(func() {
		lookup.call.reads = parent.StartPathReads(lookup.names, siblingName, lookup.call.Kind == procfs.CallOpenToRead)
		lookup.read = lookup.call.reads.TakeRead(parent.Node, lookup.names[0])
	})
}

// recordFound precedes the reply with child. If the kernel knows the name with another node, it drops that and repeats the lookup.
// A second open would have sent an open request in between. The caller holds the mutex.
func (l *tracedLookup) recordFound(parent, child *node) {
	if l.read != nil && l.call.IsOpen() && child.FileType.IsRegular() && child.LookupCount == 0 {
		l.call.reads.ReturnRead(parent.Node, child.Name, l.read)
	}
}

// endLookup takes the node that a read has found, or 0, which ends the call.
func (f *fileSystem) endLookup(lookup *tracedLookup, resolvedID uint64) {
	switch call := lookup.call; {
	case call == nil:
	case resolvedID == 0 || !call.IsOpen() && call.reads.IsFinished():
		call.reads.Cancel()
	default:
		f.threads.UpdateThread(lookup.threadID, func(sender *thread) {
			call.callCount, call.resolvedID, call.repliedAt, sender.pathCall = sender.callCount, resolvedID, time.Now(), call
		})
	}
}

// isResolvedByCall reports whether a lookup of the same system call has read the node of an open.
// A program may also have looked it up earlier, and reach it now by a bind mount or through /proc/self/fd.
func (f *fileSystem) isResolvedByCall(header *fuse.InHeader) bool {
	call, isNext := f.takePathCall(header.Pid)
	if call == nil {
		return false
	}
	if call.reads.Cancel(); !isNext || !call.IsOpen() || call.resolvedID != header.NodeId {
		return false
	}
	traced, _ := procfs.ReadPathCall(header.Pid)
	return traced == call.PathCall
}
