package record

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

const (
	trashName = "trash"
	// batchTimeLayout begins the name of a command's directory in the trash, which ends with a random part.
	batchTimeLayout = "until-20060102T150405Z-"
	// editsSuffix ends the name of a directory whose files stay until their expiry, because no allocation has their content.
	editsSuffix = "-edits"
	// indexSuffix names the file beside that directory that has a line of indexFormat for each expected state of its files.
	indexSuffix = ".index"
	indexFormat = "%q %d %d %d %x\n"
)

// Trash keeps the inodes that downloads have replaced or deleted, because a program may still write to one.
type Trash struct {
	root, batchSuffix string

	mutex sync.Mutex // guards the fields below
	// batch is the directory of this command, and isCreated has the local directories that it mirrors.
	batch     string
	isCreated map[string]bool
	edits     *Trash
}

// GetEditTrash returns the part of t that does not yield its space.
func (t *Trash) GetEditTrash() *Trash {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.edits == nil {
		t.edits = &Trash{root: t.root, batchSuffix: editsSuffix}
	}
	return t.edits
}

// GetTrash returns the trash for the files of localPath's directory, or nil. For a Location without a record,
// that is the trash of any working copy around it.
func (r *Record) GetTrash(localPath string) *Trash {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	directory := plan.GetParentName(localPath)
	if owner := r.owners[directory]; owner.lock != nil {
		return owner.trash
	}
	for ; ; directory = plan.GetParentName(directory) {
		if hasStore(directory) && unix.Access(getStorePath(directory, databaseName), unix.W_OK) == nil {
			if r.outerTrashes[directory] == nil {
				r.outerTrashes[directory] = &Trash{root: directory}
				r.trashes = append(r.trashes, r.outerTrashes[directory])
			}
			return r.outerTrashes[directory]
		}
		if directory == "" || r.statDirectory(directory).IsMountRoot {
			return nil
		}
	}
}

// ReservePath returns the path to which the file at localPath moves. Any state of it other than states is a LateWrite.
func (t *Trash) ReservePath(localPath string, retention time.Duration, states ...*plan.Local) (string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.batch == "" {
		batch := getStorePath(t.root, trashName+"/"+time.Now().Add(retention).UTC().Format(batchTimeLayout)+rand.Text()[:8]+t.batchSuffix)
		if err := errors.Join(createMirror(getStorePath(t.root, trashName), t.root), createMirror(batch, t.root)); err != nil {
			return "", err
		}
		t.batch, t.isCreated = batch, map[string]bool{"": true}
	}
	name := localPath[len(t.root):]
	for parent := range plan.IterateParents(name) {
		if !t.isCreated[parent] {
			if err := createMirror(t.batch+parent, t.root+parent); err != nil {
				return "", err
			}
			t.isCreated[parent] = true
		}
	}
	return t.batch + name, t.appendIndex(name, states)
}

// createMirror gives the new directory the permissions of original, so a private file stays private.
func createMirror(directory, original string) error {
	template, err := os.Stat(original + "/")
	if err == nil {
		err = os.Mkdir(directory, localfs.OwnerPermissions)
	}
	if err == nil {
		localfs.CopyAccess(directory, template)
	} else if !errors.Is(err, fs.ErrExist) || localfs.IsSymbolicLink(directory) {
		return err
	}
	return nil
}

func (t *Trash) appendIndex(name string, states []*plan.Local) error {
	var lines []byte
	for _, state := range states {
		lines = fmt.Appendf(lines, indexFormat, name, state.Size, state.ModTime.Seconds, state.ModTime.Nanoseconds, state.Digest)
	}
	_, statErr := os.Lstat(t.batch + indexSuffix)
	index, err := os.OpenFile(t.batch+indexSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	if statErr != nil {
		if template, err := os.Stat(t.batch); err == nil {
			localfs.CopyAccess(index.Name(), template)
		}
	}
	_, err = index.Write(lines)
	return errors.Join(err, index.Close())
}

// LateWrite is a save that a program made to a file after a download had moved that to the trash.
type LateWrite struct{ LocalPath, TrashPath string }

// FindLateWrites returns those of the Location. Each is returned until the user moves or deletes its file.
func (r *Record) FindLateWrites() (writes []LateWrite) {
	for _, t := range r.trashes {
		countLinks := sync.OnceValue(t.countLinks)
		for batch := range t.listBatches() {
			for name, states := range readIndex(batch) {
				if isWithin(t.root+name, r.getLocalPath(r.location.Name)) && isModified(batch+name, states, false, countLinks) {
					writes = append(writes, LateWrite{t.root + name, batch + name})
				}
			}
		}
	}
	return writes
}

// linkCounter returns the number of names that each inode has in the trash.
type linkCounter func() map[uint64]uint64

func (t *Trash) countLinks() map[uint64]uint64 {
	linkCounts := map[uint64]uint64{}
	for batch := range t.listBatches() {
		for name := range readIndex(batch) {
			if file, _ := localfs.StatFile(batch + name); file != nil {
				linkCounts[file.Inode]++
			}
		}
	}
	return linkCounts
}

// hasOtherLink reports whether the file at path has a name outside the trash, which keeps a write to it.
func hasOtherLink(path string, countLinks linkCounter) bool {
	var status unix.Stat_t
	return unix.Lstat(path, &status) == nil && uint64(status.Nlink) > countLinks()[status.Ino] //nolint:unconvert // Its type varies.
}

// ShrinkTrash deletes the expired files, and then the oldest ones while a trash exceeds the free space that neededBytes would leave.
// It keeps each file that is modified or open for writing, and unexpired edits. What it fails to delete only takes space.
func (r *Record) ShrinkTrash(neededBytes int64) {
	for _, t := range r.trashes {
		var filesystem unix.Statfs_t
		if r.options.Mode == ReadOnly || unix.Statfs(t.root+"/", &filesystem) != nil {
			continue
		}
		countLinks := sync.OnceValue(t.countLinks)
		spareBytes, batches := max(int64(filesystem.Bavail*uint64(filesystem.Bsize))-neededBytes, 0), t.listBatches()
		for _, batch := range slices.Backward(slices.Sorted(maps.Keys(batches))) {
			index, isExpired := readIndex(batch), time.Now().After(batches[batch])
			for _, states := range index {
				spareBytes -= states[0].Size
			}
			if !isExpired && (spareBytes >= 0 || strings.HasSuffix(batch, editsSuffix)) {
				continue
			}
			if removeUnmodified(batch, "", index, isExpired, countLinks) {
				_ = os.Remove(batch + indexSuffix)
			}
			t.mutex.Lock()
			t.batch = "" // Its directories may be gone.
			t.mutex.Unlock()
		}
	}
}

// mayHaveWriter gives a writer that the kernel cannot show the time until the expiry.
func mayHaveWriter(path string, isExpired bool) bool {
	isFound, isKnown := localfs.FindWriter(path)
	return isFound || (!isKnown && !isExpired)
}

// removeUnmodified reports whether it has removed the directory name of batch.
func removeUnmodified(batch, name string, index map[string][]plan.Local, isExpired bool, countLinks linkCounter) bool {
	children, _ := os.ReadDir(batch + name)
	for _, child := range children {
		name := name + "/" + child.Name()
		switch path := batch + name; {
		case child.IsDir():
			removeUnmodified(batch, name, index, isExpired, countLinks)
		case isModified(path, index[name], false, countLinks), child.Type().IsRegular() && mayHaveWriter(path, isExpired):
		case isModified(path, index[name], true, countLinks):
			_ = os.Chtimes(path, time.Time{}, time.Now()) // A write through a mapping has left the time. FindLateWrites now sees it.
		default:
			_ = os.Remove(path)
		}
	}
	return os.Remove(batch+name) == nil
}

// listBatches returns the directory of each command with its expiry.
func (t *Trash) listBatches() map[string]time.Time {
	batches, directory := map[string]time.Time{}, getStorePath(t.root, trashName)
	children, _ := os.ReadDir(directory)
	for _, child := range children {
		name := child.Name()
		if expiry, err := time.Parse(batchTimeLayout, name[:min(len(name), len(batchTimeLayout))]); err == nil && child.IsDir() {
			batches[directory+"/"+name] = expiry
		}
	}
	return batches
}

// readIndex ignores a line that a crash has truncated.
func readIndex(batch string) map[string][]plan.Local {
	states := map[string][]plan.Local{}
	text, _ := os.ReadFile(batch + indexSuffix)
	for line := range strings.Lines(string(text)) {
		var name string
		var state plan.Local
		var digest []byte
		if _, err := fmt.Sscanf(line, indexFormat, &name, &state.Size, &state.ModTime.Seconds, &state.ModTime.Nanoseconds, &digest); err == nil {
			copy(state.Digest[:], digest)
			states[name] = append(states[name], state)
		}
	}
	return states
}

// isModified reads the content only if the time differs, or if readsContent.
func isModified(path string, states []plan.Local, readsContent bool, countLinks linkCounter) bool {
	current, _ := localfs.StatFile(path)
	if current == nil || !current.Mode.IsRegular() || (current.HasHardLinks && hasOtherLink(path, countLinks)) {
		return false
	}
	for _, state := range states {
		isEqual := state.Size == current.Size && state.ModTime == current.ModTime
		if state.Size == current.Size && state.Digest != (plan.Digest{}) && (readsContent || !isEqual) {
			isEqual = localfs.HashContent(path, 0) == state.Digest
		}
		if isEqual {
			return false
		}
	}
	return true
}
