//go:build linux

package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// thread is what the mount remembers between the requests of one thread.
type thread struct {
	reopening  reopening
	lastLookup resolvedName
	// pathCall is nil unless the call of the last lookup may continue.
	pathCall *pathCall
	scan     statScan
	// missVersion is the version at which the last lookup has found its name absent, or 0.
	// isMissChanging means that the lookup before it had found the same at another version.
	missVersion    uint64
	isMissChanging bool
	// refusedOpcode, unless 0, is that of a call with a conflict, whose repetition has not arrived yet.
	refusedOpcode uint32
	// callCount is the number of requests that cannot be a part of a write.
	callCount    uint64
	repeatedStat reopening
}

type threadTable struct{ procfs.ThreadTable[thread] }

func (t *threadTable) getCallCount(threadID uint32) (callCount uint64) {
	t.UpdateThread(threadID, func(sender *thread) { callCount = sender.callCount })
	return callCount
}

func (t *threadTable) findProcess(header *fuse.InHeader) procfs.Process {
	return t.FindProcess(header.Pid, header.Uid)
}
