//go:build linux

package bases

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/mount/tree"
)

// unknownBase matches no stored file.
var unknownBase = tree.Stamp{FileID: math.MaxUint64, ContentVersion: math.MaxUint64}

// base is what one process knows of one path.
type base struct {
	holder *baseHolder
	state  state
	stamp  tree.Stamp
	// origin, unless nil, is the open with which holder began to write a path that it had not read, as it does for a temporary file.
	origin *Origin
	// move is the rename that has led to stateMoved, and otherwise nil.
	move *move
	// version is one of the allocation at which the path had stamp, or 0. It is not logged, because no handle outlives a mount.
	version uint64
	// extendedVersion, unless 0, is the history.File.Version from which only appends of the same user have led to stamp.
	extendedVersion uint64
	// scope selects the processes that inherit the base. A value above 0 limits them to the descendants of holder.lineage[scope-1].
	scope int32
	// lockEpoch is Table.lockEpoch at the last read or save. It is not logged.
	lockEpoch uint32
	removal   removal
	// failure, unless 0, means that holder has changed the file, and that no save has stored that change under its name.
	failure syscall.Errno
	// isFailureInherited means that later saves have changed only a part of the file since failure. It refuses only one rename.
	isFailureInherited bool
	// isSaver means that holder itself has put stamp at the path.
	isSaver bool
}

// Origin is the open with which a save by rename begins.
type Origin struct {
	StartedAt time.Time
	// MinVersion was decided before the open returned.
	MinVersion uint64
	// IsMoved means that a rename has since taken the file from the name that was opened.
	IsMoved bool
}

// move is a rename that made a backup, if its process replaces source next.
type move struct {
	source pathKey
	// mayBeTemporary means that the process has written source without a read. It may create that name again for each save.
	mayBeTemporary bool
}

const emptyScope, sessionScope = 0, -1

// removal says that a process of the same user has removed the path since a base was set.
type removal uint8

const (
	notRemoved removal = iota
	removedLaterVersion
	removedSameVersion
	removedByHolder
)

func findBaseOf(bases []base, holder *baseHolder) *base {
	if index := slices.IndexFunc(bases, func(b base) bool { return b.holder == holder }); index >= 0 {
		return &bases[index]
	}
	return nil
}

// takeBaseOf moves the base of holder to the end, so that bases stay in the order of their reads. It adds a hint if there is none.
func takeBaseOf(bases *[]base, holder *baseHolder) *base {
	taken := base{holder: holder}
	if found := findBaseOf(*bases, holder); found != nil {
		taken = *found
	}
	*bases = append(slices.DeleteFunc(*bases, func(b base) bool { return b.holder == holder }), taken)
	return &(*bases)[len(*bases)-1]
}

func (b *base) isInheritedBy(heir *baseHolder) bool {
	switch {
	case b.scope == emptyScope:
		return false
	case heir.descendsFrom(b.holder.Process):
		return true
	default:
		return heir.sharesSession(b.holder) && (b.scope == sessionScope || heir.descendsFrom(b.holder.lineage[b.scope-1]))
	}
}
