//go:build linux

package tree

import (
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/history"
)

type fakeOwner struct{ isOpen bool }

func (o *fakeOwner) IsOpen() bool { return o.isOpen }

func newTestRoot(prefix string) *Node {
	t := New(new(sync.Mutex))
	return t.AddNode(t.NewVolume(content.Store{Handle: new(engine.Handle)}, prefix, 0), t.MakeImplicitDirectory(prefix), new(fakeOwner))
}

func addChild(parent *Node, name string, mode fs.FileMode) *Node {
	n := parent.tree.AddNode(parent.volume, MakeNewEntry(mode), new(fakeOwner))
	n.AttachTo(parent, name)
	n.AddReference()
	return n
}

func TestPathsFollowTheRenameOfADirectory(t *testing.T) {
	root := newTestRoot("film/")
	shots := addChild(root, "shots", fs.ModeDir)
	frame := addChild(shots, "1.exr", 0)
	require.Equal(t, "film/shots/1.exr", frame.GetPath())
	shots.MoveTo(addChild(root, "final", fs.ModeDir), "v2", &history.Result{Version: 7})
	require.Equal(t, "film/final/v2/1.exr", frame.GetPath())
	require.Nil(t, root.Children["shots"])
	require.EqualValues(t, 7, root.RemovalVersion)

	root.volume.RecordDirectoryRename(DirectoryRename{Source: "film/shots/", Target: "film/final/v2/", Version: 7})
	require.Equal(t, "film/shots/1.exr", root.volume.FindEarlierPath(frame.GetPath(), 6))
	require.Equal(t, frame.GetPath(), root.volume.FindEarlierPath(frame.GetPath(), 7))
}

func TestOpenFileStaysKnownAfterItLosesItsName(t *testing.T) {
	root := newTestRoot("")
	file := addChild(root, "cut.edl", 0)
	owner := file.Owner.(*fakeOwner)
	owner.isOpen = true
	file.DetachFromParent()
	successor := addChild(root, "cut.edl", 0)
	require.Equal(t, []*Node{file}, root.DetachedFiles)

	owner.isOpen = false
	file.RecordRelease()
	file.RemoveReferences(1)
	require.Empty(t, root.DetachedFiles)
	require.Nil(t, root.tree.FindNode(file.ID))
	require.True(t, successor.IsAttached())
}

func TestOtherNamesInAListingChangeTheTimeOfTheirDirectory(t *testing.T) {
	root, storedTime := newTestRoot(""), time.Unix(1, 0)
	listNames := func(version uint64, names ...string) (modTime time.Time) {
		answer, digest := history.Answer{Version: version}, ListingDigest{}
		for _, name := range names {
			answer.Entries = append(answer.Entries, history.Entry{Path: name})
		}
		digest.AddPage("", &answer, time.Now())
		root.RecordListing(digest)
		modTime, _ = root.ApplyNameChanges(storedTime, storedTime)
		return modTime
	}
	require.Equal(t, storedTime, listNames(1, "a", "b"))
	require.Equal(t, storedTime, listNames(2, "a", "b"))
	require.NotEqual(t, storedTime, listNames(3, "a", "c"))
}
