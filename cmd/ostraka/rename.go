package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// renameWithFlag returns errors.ErrUnsupported if the filesystem or the kernel lacks flag.
func renameWithFlag(root *os.Root, source, target string, flag uint32) error {
	var descriptors [2]int
	for index, name := range []string{source, target} {
		directory, err := root.Open(path.Dir(name))
		if err != nil {
			return err
		}
		defer func() { _ = directory.Close() }()
		descriptors[index] = int(directory.Fd())
	}
	err := renameAt(descriptors[0], path.Base(source), descriptors[1], path.Base(target), flag)
	if errors.Is(err, syscall.EINVAL) {
		return errors.ErrUnsupported
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: source, New: target, Err: err}
	}
	return nil
}

// renameIfUnchanged replaces target, which the caller has just found in the state expected, or absent if that is nil.
// A rename can wait for the directory's lock, so it returns errLocalEdit, and leaves target, if a save came between.
// After an error, source has no content of the user's.
func renameIfUnchanged(root *os.Root, source, target string, expected *workingcopy.Local) error {
	err := fs.ErrNotExist
	if expected != nil {
		err = exchangeIfUnchanged(root, source, target, expected)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return renameIfAbsent(root, source, target)
	case errors.Is(err, errors.ErrUnsupported):
		return replaceWithoutExchange(root, source, target, expected)
	default:
		return err
	}
}

func exchangeIfUnchanged(root *os.Root, source, target string, expected *workingcopy.Local) error {
	downloaded, err := root.Lstat(source)
	if err != nil {
		return err
	}
	if err := renameWithFlag(root, source, target, renameExchange); err != nil {
		return err
	}
	if isUnchangedByRename(root, source, expected) {
		return root.Remove(source)
	}
	err = renameWithFlag(root, source, target, renameExchange)
	if err == nil && isUnchangedByRename(root, source, workingcopy.NewLocal(downloaded)) {
		return errLocalEdit
	}
	// A further save or a deletion came between the two exchanges.
	return keepDisplacedFile(root, source, target)
}

// replaceWithoutExchange is renameIfUnchanged for NFS and others. It moves target away before it checks it, so target is briefly absent.
func replaceWithoutExchange(root *os.Root, source, target string, expected *workingcopy.Local) error {
	if expected == nil {
		return renameIfAbsent(root, source, target)
	}
	displacedName := path.Join(path.Dir(target), makeTemporaryName())
	err := root.Rename(target, displacedName)
	if errors.Is(err, fs.ErrNotExist) {
		return renameIfAbsent(root, source, target)
	}
	if err != nil {
		return err
	}
	err = errLocalEdit
	if isUnchangedByRename(root, displacedName, expected) {
		err = renameIfAbsent(root, source, target)
	}
	if err == nil {
		return root.Remove(displacedName)
	}
	if renameIfAbsent(root, displacedName, target) != nil {
		return keepDisplacedFile(root, displacedName, target)
	}
	return err
}

// renameIfAbsent returns errLocalEdit if target exists. Only without renameNoReplace and hard links is that check a separate step.
func renameIfAbsent(root *os.Root, source, target string) error {
	if err := renameWithFlag(root, source, target, renameNoReplace); errors.Is(err, fs.ErrExist) {
		return errLocalEdit
	} else if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	switch err := root.Link(source, target); {
	case err == nil:
		return root.Remove(source)
	case errors.Is(err, fs.ErrExist): // The kernel looks up target before it asks the filesystem for a link.
		return errLocalEdit
	default:
		return root.Rename(source, target)
	}
}

// keepDisplacedFile gives source, which may have a save of target, a name that no command removes or skips.
func keepDisplacedFile(root *os.Root, source, target string) error {
	keptName := path.Join(path.Dir(target), "ostraka-conflict-"+rand.Text())
	if err := root.Rename(source, keptName); err != nil {
		return err
	}
	return fmt.Errorf("%w; one save is beside it, as %s", errLocalEdit, path.Base(keptName))
}

// isUnchangedByRename ignores the change time, which a rename sets. A file that a writer has opened counts as changed.
func isUnchangedByRename(root *os.Root, name string, expected *workingcopy.Local) bool {
	info, err := root.Lstat(name)
	if err != nil {
		return false
	}
	current := workingcopy.NewLocal(info)
	current.ChangeTime = expected.ChangeTime
	return current.HasSameStat(expected) && (!info.Mode().IsRegular() || !workingcopy.IsOpenForWriting(root, name))
}
