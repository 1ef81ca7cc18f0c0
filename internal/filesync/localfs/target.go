package localfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// The reasons for which a Target stays as it is.
var (
	ErrIsDirectory    = errors.New("is a directory")
	ErrLocalEdit      = errors.New("it was changed locally during this command")
	ErrOpenForWriting = errors.New("a program has it open for writing; close it, and repeat the command")
	ErrUnsafeRename   = errors.New("the filesystem has neither an exclusive rename nor hard links, so a download could replace a save; " +
		"use another filesystem, or --force")
)

// Target is a local name that a download creates, replaces or deletes.
type Target struct {
	Parent *os.Root
	// Name has one component.
	Name string
	// Expected is the state that the scan saw, or nil if the file was absent. Unless IsUnchecked, any other state is ErrLocalEdit.
	Expected *plan.Local
	// IsForced also replaces a special file or, with a trash, an open one, and accepts a filesystem with ErrUnsafeRename.
	IsForced bool
	// IsUnchecked, which requires IsForced, is for a command without a scan.
	IsUnchecked bool
	// Writers, unless nil, protects an open file that has neither a lease nor a trash.
	Writers *WriterIndex
	// WidensParent lets the download change a read-only Parent. Only one Target of a directory may do so at a time.
	WidensParent bool
	// ReserveTrash returns an unused absolute path, at which a file with one of states may lie. If it is nil, the old file is deleted.
	ReserveTrash func(states ...*plan.Local) (string, error)
}

// ReplaceFile gives t.Name the content, and returns its new state. After an error, t.Name is unchanged.
func (t *Target) ReplaceFile(content Content) (*plan.Local, error) {
	temporary, err := t.WriteTemporary(content)
	if err != nil {
		return nil, err
	}
	return temporary.Local, t.PublishTemporary(temporary)
}

// PublishTemporary renames temporary to t.Name, or removes it after an error.
func (t *Target) PublishTemporary(temporary *Temporary) error {
	if err := t.changeParent(func() error { return t.renameTemporary(temporary) }); err != nil {
		return errors.Join(err, t.removeTemporary(temporary.Name))
	}
	if info, err := t.Parent.Lstat(t.Name); err == nil {
		temporary.Local.ChangeTime = NewLocal(info).ChangeTime // The rename has set it.
	}
	return nil
}

// RemoveFile deletes the file or symbolic link t.Name.
func (t *Target) RemoveFile() error {
	current, err := t.checkUnchanged()
	if err != nil || current == nil {
		return err
	}
	displaced, err := t.reserveName(current)
	if err != nil {
		return err
	}
	return t.changeParent(func() error { return t.displaceFile(current, displaced, func() error { return nil }) })
}

func (t *Target) changeParent(change func() error) error {
	if t.WidensParent {
		return ChangeDirectory(t.Parent.Name(), change)
	}
	return change()
}

// getPath, like the methods that rename, accepts a name in t.Parent or an absolute path.
func (t *Target) getPath(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return t.Parent.Name() + "/" + name
}

// checkUnchanged returns the state of t.Name, or nil if it is absent. A download can end hours after the scan.
func (t *Target) checkUnchanged() (*plan.Local, error) {
	info, err := t.Parent.Lstat(t.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fmt.Errorf("%s %w", t.getPath(t.Name), ErrIsDirectory)
	}
	current := NewLocal(info)
	if t.Expected != nil && t.Expected.HasHardLinks {
		current.ChangeTime = t.Expected.ChangeTime // Replacing another name of the inode changes this time.
	}
	if t.Expected != nil && current.HasSameStat(t.Expected) {
		current.Digest = t.Expected.Digest
	} else if isSpecial := current.Mode.Type()&^fs.ModeSymlink != 0; !t.IsUnchecked && (!t.IsForced || !isSpecial) {
		return nil, ErrLocalEdit
	}
	if t.mayBeOpen(current) {
		return current, nil
	}
	isOpen, isKnown := FindWriter(t.getPath(t.Name))
	if isOpen || (!isKnown && t.Writers != nil && t.ReserveTrash == nil && t.Writers.hasWriter(t.getPath(t.Name))) {
		return current, ErrOpenForWriting
	}
	return current, nil
}

// mayBeOpen reports whether a writer is no reason to keep a file with state. The trash keeps the later writes.
func (t *Target) mayBeOpen(state *plan.Local) bool {
	return !state.Mode.IsRegular() || (t.IsForced && t.ReserveTrash != nil)
}

// reserveName returns where the old file goes.
func (t *Target) reserveName(states ...*plan.Local) (string, error) {
	if t.ReserveTrash == nil {
		return ".ostraka-" + rand.Text(), nil
	}
	return t.ReserveTrash(states...)
}

func (t *Target) releaseFile(displaced string) error {
	if t.ReserveTrash == nil {
		return t.Parent.Remove(displaced)
	}
	return nil
}

// renameTemporary checks the old file again after it has moved it, because a rename can wait for the directory's lock.
func (t *Target) renameTemporary(temporary *Temporary) error {
	current, err := t.checkUnchanged()
	if errors.Is(err, ErrOpenForWriting) && t.IsForced && current.Size == 0 && temporary.Local.Mode.IsRegular() {
		return t.fillEmptyFile(temporary)
	}
	if err != nil {
		return err
	}
	if current == nil || (t.IsUnchecked && t.ReserveTrash == nil) {
		return t.moveFile(temporary.Name, t.Name)
	}
	displaced, err := t.reserveName(current, temporary.Local)
	if err != nil {
		return err
	}
	// The exchange then moves the old file directly to the trash. A filesystem with ErrUnsafeRename fails here, before any change.
	if err := t.moveFile(temporary.Name, displaced); err != nil {
		return err
	}
	if err = t.renameFile(displaced, t.Name, renameExchange); err == nil {
		if t.IsUnchecked || t.hasState(displaced, current) {
			return t.releaseFile(displaced)
		}
		if t.renameFile(displaced, t.Name, renameExchange) != nil || !t.hasState(displaced, temporary.Local) {
			return t.keepDisplacedFile(displaced) // A further save or a deletion came between the two exchanges.
		}
		err = ErrLocalEdit
	}
	if err := t.renameFile(displaced, temporary.Name, 0); err != nil {
		return err
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errors.ErrUnsupported) {
		// NFS and others have no exchange, so t.Name is briefly absent.
		return t.displaceFile(current, displaced, func() error { return t.moveFile(temporary.Name, t.Name) })
	}
	return err
}

// fillEmptyFile keeps the inode of t.Name, for a program that passes the name of its open temporary file.
func (t *Target) fillEmptyFile(temporary *Temporary) error {
	source, err := t.Parent.Open(temporary.Name)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	target, err := t.Parent.OpenFile(t.Name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = target.ReadFrom(source); err != nil {
		err = errors.Join(err, target.Truncate(0))
	}
	return errors.Join(err, target.Close(), t.Parent.Remove(temporary.Name))
}

// displaceFile moves t.Name to displaced, and calls replace if it still has the state expected. After an error, it moves it back.
func (t *Target) displaceFile(expected *plan.Local, displaced string, replace func() error) error {
	if err := t.renameFile(t.Name, displaced, 0); errors.Is(err, fs.ErrNotExist) {
		return replace()
	} else if err != nil {
		return err
	}
	err := ErrLocalEdit
	if t.IsUnchecked || t.hasState(displaced, expected) {
		err = replace()
	}
	if err == nil {
		return t.releaseFile(displaced)
	}
	if t.renameIfAbsent(displaced, t.Name) != nil {
		return t.keepDisplacedFile(displaced)
	}
	return err
}

// keepDisplacedFile gives a file that may have a save a name that no command removes or skips.
func (t *Target) keepDisplacedFile(displaced string) error {
	keptName := "ostraka-conflict-" + rand.Text()
	if err := t.renameFile(displaced, keptName, 0); err != nil {
		return err
	}
	return fmt.Errorf("%w; one save is beside it, as %s", ErrLocalEdit, keptName)
}

// hasState ignores the change time, which a rename sets. A file that a writer has opened counts as changed, unless mayBeOpen.
func (t *Target) hasState(name string, expected *plan.Local) bool {
	current, _ := StatFile(t.getPath(name))
	if current == nil {
		return false
	}
	current.ChangeTime = expected.ChangeTime
	return current.HasSameStat(expected) && (t.mayBeOpen(current) || !IsOpenForWriting(t.getPath(name)))
}

func (t *Target) moveFile(source, target string) error {
	if !t.IsUnchecked {
		if err := t.renameIfAbsent(source, target); !t.IsForced || !errors.Is(err, ErrUnsafeRename) {
			return err
		}
	}
	return t.renameFile(source, target, 0)
}

// renameIfAbsent returns ErrLocalEdit if target exists.
func (t *Target) renameIfAbsent(source, target string) error {
	err := t.renameFile(source, target, renameNoReplace)
	if errors.Is(err, errors.ErrUnsupported) {
		err = t.callInParent(source, target, func(parent int) error {
			if err := unix.Linkat(parent, source, parent, target, 0); err != nil {
				return err
			}
			return unix.Unlinkat(parent, source, 0)
		})
		if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) {
			return fmt.Errorf("%s: %w", t.getPath(t.Name), ErrUnsafeRename)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return ErrLocalEdit
	}
	return err
}

// renameFile returns errors.ErrUnsupported if the filesystem or the kernel lacks flag.
func (t *Target) renameFile(source, target string, flag uint32) error {
	return t.callInParent(source, target, func(parent int) error {
		if flag == 0 {
			return unix.Renameat(parent, source, parent, target)
		}
		if err := renameAt(parent, source, target, flag); !errors.Is(err, syscall.EINVAL) {
			return err
		}
		return errors.ErrUnsupported
	})
}

func (t *Target) callInParent(source, target string, rename func(parent int) error) error {
	parent, err := t.Parent.Open(".")
	if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }()
	// A FUSE filesystem returns EINTR for the signals of the Go runtime.
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = rename(int(parent.Fd()))
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: t.getPath(source), New: t.getPath(target), Err: err}
	}
	return nil
}
