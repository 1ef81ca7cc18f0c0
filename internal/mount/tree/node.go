//go:build linux

package tree

import (
	"cmp"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// Node is one inode of the kernel, as far as its name and its stored state go.
type Node struct {
	ID       uint64
	FileType fs.FileMode
	// Owner is the file system's state of the inode.
	Owner Owner
	tree  *Tree
	// volume is nil for the directory of all allocations.
	volume *Volume

	// The mutex guards the fields below. A node that has lost its name keeps parent and name, which then locate its conflict copy.

	Parent      *Node
	Name        string
	Entry       Entry
	LookupCount uint64
	// IsUnlinked means that this mount has removed the file, so its changes are never saved.
	IsUnlinked bool
	// CachedAt is when the kernel was last permitted to use the name without a lookup, or zero after a later lookup.
	CachedAt time.Time

	// The fields below are those of a directory.

	Children map[string]*Node
	// DetachedFiles has the files that have lost their name in the directory while they were open.
	DetachedFiles []*Node
	// RemovalVersion is the last version in which this mount removed a name from the directory.
	RemovalVersion uint64
	// LookupVersion is the last version at which a name of the directory was read.
	LookupVersion uint64
	// absenceCalledAt is the time of the last call that has found a name of the directory absent.
	absenceCalledAt time.Time
	// unmarkedVersion, unless 0, is the last version at which the directory was known to have its path, and had no marker.
	unmarkedVersion uint64
	identity        identity
	// SubstituteID, unless 0, is shown instead of the ID of a directory that another one had first.
	SubstituteID uint64
}

// Owner is what the tree needs to know of a node's use.
type Owner interface {
	// IsOpen reports whether the node has a handle. The caller holds the mutex.
	IsOpen() bool
}

// identity says whether a directory without a marker is still the one at its path. It only rises.
type identity uint8

const (
	identityConfirmed identity = iota
	// identityUncertain means that the history was too long, or pruned, to rule out a rename.
	identityUncertain
	// identityLost means that another machine has renamed the directory, and that its path has other files.
	identityLost
)

// IsVolumeRoot reports whether n is the mounted directory of an allocation.
func (n *Node) IsVolumeRoot() bool { return n.Parent == nil || n.Parent.volume == nil }

// IsSubdirectory reports whether n is a directory below the root of its volume.
func (n *Node) IsSubdirectory() bool {
	return n.FileType.IsDir() && n.volume != nil && !n.IsVolumeRoot()
}

// IsAttached reports whether n still has its name.
func (n *Node) IsAttached() bool { return n.Parent == nil || n.Parent.Children[n.Name] == n }

// AttachTo replaces any child of parent with that name.
func (n *Node) AttachTo(parent *Node, name string) {
	n.Parent, n.Name, parent.Children[name] = parent, name, n
}

// DetachFromParent takes the name from n, if it still has it.
func (n *Node) DetachFromParent() {
	if n.IsAttached() {
		delete(n.Parent.Children, n.Name)
		if n.Owner.IsOpen() {
			n.Parent.UpdateDetachedFiles(n)
		}
	}
}

// UpdateDetachedFiles adds to the list of the directory n, and removes the files that are closed. The caller holds the mutex.
func (n *Node) UpdateDetachedFiles(added ...*Node) {
	n.DetachedFiles = slices.DeleteFunc(append(n.DetachedFiles, added...), func(detached *Node) bool { return !detached.Owner.IsOpen() })
}

// GetPath returns the stored path. That of a directory ends with a slash, unless it is empty.
func (n *Node) GetPath() string {
	if n.IsVolumeRoot() {
		return n.volume.Prefix
	}
	return n.Parent.GetPath() + n.Name + n.Entry.Suffix
}

// GetInode returns the inode number that programs see.
func (n *Node) GetInode() uint64 {
	if n.volume == nil {
		return rootID
	}
	return cmp.Or(n.SubstituteID, n.volume.shownIDs[n.Entry.FileID].fileID, n.Entry.FileID) ^ n.volume.InodeMask
}

// IsUnpublished reports whether the node is a new file that other mounts cannot see yet.
func (n *Node) IsUnpublished() bool { return n.FileType.IsRegular() && !n.Entry.IsStored() }

// HasUnpublishedFile reports whether the directory n has a file that other mounts cannot see. The caller holds the mutex.
func (n *Node) HasUnpublishedFile() bool {
	for _, child := range n.Children {
		if child.IsUnpublished() {
			return true
		}
	}
	return false
}

// UpdateEntry takes a later reading of the same content.
func (n *Node) UpdateEntry(found *Entry) {
	known := n.Entry
	if found.Version >= max(known.Version, known.AttributeVersion) {
		n.Entry = *found
	}
	if n.Entry.ReadAt, n.Entry.Content = found.ReadAt, found.Content; found.Content == nil {
		n.Entry.Content = known.Content
	}
}

// MarkRemoved follows the commit that removed n from its directory. The caller holds the mutex.
func (n *Node) MarkRemoved(result *history.Result) {
	n.Parent.RemovalVersion = max(n.Parent.RemovalVersion, result.Version)
	n.Parent.RecordNameChange()
	n.IsUnlinked = true
	delete(n.Parent.Children, n.Name)
}

// MoveTo follows the commit that renamed n. The caller holds the mutex.
func (n *Node) MoveTo(parent *Node, name string, result *history.Result) {
	n.Parent.RemovalVersion = max(n.Parent.RemovalVersion, result.Version)
	n.Parent.RecordNameChange()
	parent.RecordNameChange()
	delete(n.Parent.Children, n.Name)
	n.AttachTo(parent, name)
	n.Entry.ApplyResult(result)
}

// ShowIDFor makes the file with storedID keep the inode number of the unpublished n, which it replaces, while n is open.
// SQLite refuses to write to a database whose inode number has changed. The caller holds the mutex.
func (n *Node) ShowIDFor(storedID uint64) {
	n.volume.shownIDs[storedID] = shownID{n.Entry.FileID, n}
}

// HasShownID reports whether ShowIDFor applies to the file of n. The caller holds the mutex.
func (n *Node) HasShownID() bool { return n.volume.shownIDs[n.Entry.FileID].node != nil }

// RecordRelease follows the end of a handle of n. The caller holds the mutex.
func (n *Node) RecordRelease() {
	maps.DeleteFunc(n.volume.shownIDs, func(_ uint64, shown shownID) bool { return !shown.node.Owner.IsOpen() })
	n.Parent.UpdateDetachedFiles()
}

// AddReference follows a reply that gives the kernel one more reference to n. The caller holds the mutex.
func (n *Node) AddReference() {
	if n.LookupCount++; n.IsSubdirectory() && n.SubstituteID == 0 {
		n.volume.inodeOwnerIDs[n.Entry.FileID] = n.ID
	}
}

// RemoveReferences removes n from the tree with its last one. The caller holds the mutex.
func (n *Node) RemoveReferences(count uint64) {
	if n.LookupCount -= count; n.LookupCount == 0 {
		n.DetachFromParent()
		delete(n.tree.nodes, n.ID)
		if n.volume != nil && n.volume.inodeOwnerIDs[n.Entry.FileID] == n.ID {
			delete(n.volume.inodeOwnerIDs, n.Entry.FileID)
		}
	}
}
