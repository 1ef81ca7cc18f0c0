//go:build linux

package tree

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"
)

// The kernel looks up one name at a time, so a deep path would take a round for each. PathReads reads all of them at once.
//
// A rename writes every path that it moves. So if the deepest known marker of the path is unchanged, no directory above it was renamed,
// and those need no read, with or without a marker of their own. Their attributes may have changed, and stay expired.

const (
	// maxPathReads bounds the reads that one lookup starts. A deeper path continues with another PathReads.
	maxPathReads = 32
	// maxDataWait is how long a lookup waits for the content of a file, while the kernel holds the lock of its directory.
	maxDataWait = 2 * time.Second
)

// PathReads has the reads that one lookup has started for the later ones of its system call. It is not safe for concurrent use.
type PathReads struct {
	volume *Volume
	// reads has those that no lookup has taken, by the path of their directory and their name.
	reads  map[[2]string]*NameRead
	cancel context.CancelFunc
}

// NameRead is the read of one name.
type NameRead struct {
	withData, isReturned bool
	// renameCount is Volume.directoryRenameCount when the path was computed.
	renameCount uint64
	// isDone is closed once the fields below are set.
	isDone chan struct{}
	found  Entry
	err    error
	// The name had found at version and at readAt. Those of found are earlier if a deeper marker has confirmed it.
	version uint64
	readAt  time.Time
}

// witness is the read of a marker, which last had known.
type witness struct {
	read  *NameRead
	known Entry
}

// StartPathReads reads names[0] in the directory n, names[1] in that, and so on, up to a known link.
// withData applies to the last one. siblingName, unless empty, is read beside that. The caller holds the mutex.
func (n *Node) StartPathReads(names []string, siblingName string, withData bool) *PathReads {
	// A call may end without a last request, so no parent context may wait for its cancellation.
	ctx, cancel := context.WithCancel(context.Background())
	r := &PathReads{volume: n.volume, reads: map[[2]string]*NameRead{}, cancel: cancel}
	paths, known := []string{n.GetPath()}, []*Node{n.Children[names[0]]}
	for index := 1; index < min(len(names), maxPathReads); index++ {
		var child *Node
		if directory := known[index-1]; directory != nil && directory.FileType == fs.ModeSymlink {
			break
		} else if directory != nil {
			child = directory.Children[names[index]]
		}
		paths, known = append(paths, paths[index-1]+names[index-1]+"/"), append(known, child)
	}
	var deepest *witness
	for index, child := range slices.Backward(known) {
		isLast := index == len(names)-1
		read := r.addRead(paths[index], names[index], isLast && withData)
		isDirectory := child != nil && child.FileType.IsDir() && !child.Entry.IsRemoved
		if deepest != nil && isDirectory && child.Entry.Version >= deepest.known.FileVersion {
			go r.confirmName(ctx, read, paths[index], names[index], child.Entry, deepest)
			continue
		}
		go r.readName(ctx, read, paths[index], names[index], child.hasMarker())
		if deepest == nil && child.hasMarker() {
			deepest = &witness{read, child.Entry}
		}
		if isLast && siblingName != "" && siblingName != names[index] {
			go r.readName(ctx, r.addRead(paths[index], siblingName, false), paths[index], siblingName, false)
		}
	}
	return r
}

func (r *PathReads) addRead(parentPath, name string, withData bool) *NameRead {
	read := &NameRead{withData: withData, renameCount: r.volume.directoryRenameCount, isDone: make(chan struct{})}
	r.reads[[2]string{parentPath, name}] = read
	return read
}

func (r *PathReads) readName(ctx context.Context, read *NameRead, parentPath, name string, hasMarker bool) {
	defer close(read.isDone)
	if read.err = r.volume.PathLock.Acquire(ctx, SharedWeight); read.err != nil {
		return
	}
	defer r.volume.PathLock.Release(SharedWeight)
	read.found, read.err = r.volume.readName(ctx, parentPath, name, hasMarker, read.withData)
	read.version, read.readAt = read.found.Version, read.found.ReadAt
}

// confirmName is readName for a directory that last had known. It reads only if the marker below it has changed.
func (r *PathReads) confirmName(ctx context.Context, read *NameRead, parentPath, name string, known Entry, below *witness) {
	<-below.read.isDone
	found := &below.read.found
	if below.read.err == nil && (found.Stamp != below.known.Stamp || found.FileVersion != below.known.FileVersion) {
		r.readName(ctx, read, parentPath, name, known.IsStored())
		return
	}
	known.isConfirmedBelow = true
	read.found, read.err, read.version, read.readAt = known, below.read.err, found.Version, found.ReadAt
	close(read.isDone)
}

// GetNameTimeout returns how much longer the kernel may keep the name of the directory n because of read, which may be nil.
// The caller holds the mutex.
func (n *Node) GetNameTimeout(read *NameRead) time.Duration {
	if read == nil || !n.FileType.IsDir() {
		return 0
	}
	select {
	case <-read.isDone:
		if read.found.Stamp == n.Entry.Stamp && !read.readAt.Before(n.volume.LockedAt) {
			return max(CacheTimeout-time.Since(read.readAt), 0)
		}
	default:
	}
	return 0
}

// TakeRead returns the read of name in parent, only once, or nil. r may be nil. The caller holds the mutex.
func (r *PathReads) TakeRead(parent *Node, name string) *NameRead {
	if r == nil || parent.volume != r.volume {
		return nil
	}
	key := [2]string{parent.GetPath(), name}
	read := r.reads[key]
	delete(r.reads, key)
	return read
}

// ReturnRead undoes TakeRead, but only once for each read. The caller holds the mutex.
func (r *PathReads) ReturnRead(parent *Node, name string, read *NameRead) {
	if !read.isReturned {
		r.reads[[2]string{parent.GetPath(), name}], read.isReturned = read, true
	}
}

// IsFinished reports whether each read was taken. r may be nil.
func (r *PathReads) IsFinished() bool { return r == nil || len(r.reads) == 0 }

// Cancel ends the reads, also those that were taken. r may be nil.
func (r *PathReads) Cancel() {
	if r != nil {
		r.cancel()
	}
}

// FinishRead returns the result of read, which is that of name in n. If that is nil or unusable, it reads the name again.
func (n *Node) FinishRead(ctx context.Context, read *NameRead, name string) (Entry, error) {
	if read == nil {
		return n.ReadName(ctx, name, false)
	}
	var timeout <-chan time.Time
	if read.withData {
		timeout = time.After(maxDataWait)
	}
	var isUsable bool
	select {
	case <-read.isDone:
		// A change of names on this mount may have overtaken the read.
		n.tree.runLocked(func() {
			isUsable = read.renameCount == n.volume.directoryRenameCount && (read.err != nil || read.version >= n.RemovalVersion)
		})
	case <-timeout:
	case <-ctx.Done():
		return Entry{}, ctx.Err()
	}
	if !isUsable || errors.Is(read.err, context.Canceled) {
		return n.ReadName(ctx, name, false)
	}
	return read.found, read.err
}
