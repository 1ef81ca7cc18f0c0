package storedtree

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// ParallelListCount is the number of directories that a command lists at a time.
const ParallelListCount = 16

// TypeCheck refuses a mv or cp that would give a name a further file type, because downloads skip all but one.
// It precedes the write, so a concurrent write can still add one, as any S3 client can.
type TypeCheck struct {
	Source, Target *client.Allocation
	// RemovedPath is the file, or the prefix, that mv deletes. It is empty for cp.
	RemovedPath string
}

// CheckFile precedes the write of the file sourcePath as targetPath.
func (c *TypeCheck) CheckFile(ctx context.Context, sourcePath, targetPath string) error {
	info, err := c.Source.Stat(ctx, sourcePath)
	if err != nil {
		return err
	}
	info.Path = targetPath
	name := GetLocalName(targetPath, DecodeMetadata(&info))
	if IsDirectoryPath(name) {
		name = targetPath // Its last component is posixattr.LinkSuffix alone.
	}
	_, err = c.checkName(ctx, name, targetPath)
	return err
}

// CheckDirectory precedes the write of the files under sourcePrefix to targetPrefix.
func (c *TypeCheck) CheckDirectory(ctx context.Context, sourcePrefix, targetPrefix string) error {
	if exists, err := c.checkName(ctx, strings.TrimSuffix(targetPrefix, "/"), targetPrefix); err != nil || !exists {
		return err
	}
	return c.checkTree(ctx, sourcePrefix, targetPrefix)
}

// CheckCopiedDirectory is CheckDirectory for cp -r, which also takes a file with the directory's name. It can then replace such a file.
func (c *TypeCheck) CheckCopiedDirectory(ctx context.Context, sourcePath, targetPath string) error {
	isFileReplaced, err := HasFile(ctx, c.Source, sourcePath)
	if isFileReplaced {
		isFileReplaced, err = HasFile(ctx, c.Target, targetPath)
	}
	switch {
	case err != nil:
		return err
	case isFileReplaced:
		return c.checkTree(ctx, MakePrefix(sourcePath), MakePrefix(targetPath))
	default:
		return c.CheckDirectory(ctx, MakePrefix(sourcePath), MakePrefix(targetPath))
	}
}

// checkName checks the creation of newPath, which is one of the FindStoredForms of name, and of the directories above it.
func (c *TypeCheck) checkName(ctx context.Context, name, newPath string) (exists bool, err error) {
	if name == "" {
		return true, nil
	}
	paths, err := FindStoredForms(ctx, c.Target, name)
	if err != nil || slices.Contains(paths, newPath) {
		return true, err
	}
	if IsDirectoryPath(name) {
		return true, nil // No download creates a path with an empty component.
	}
	if err := c.checkOtherTypes(ctx, paths, []string{newPath}); err != nil {
		return false, err
	}
	parentPrefix, _ := path.Split(name)
	_, err = c.checkName(ctx, strings.TrimSuffix(parentPrefix, "/"), parentPrefix)
	return false, err
}

// checkTree lists only the directories that both sides have.
func (c *TypeCheck) checkTree(ctx context.Context, sourcePrefix, targetPrefix string) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(ParallelListCount)
	workers.Go(func() error { return c.checkChildren(ctx, workers, sourcePrefix, targetPrefix) })
	return workers.Wait()
}

func (c *TypeCheck) checkChildren(ctx context.Context, workers *errgroup.Group, sourcePrefix, targetPrefix string) error {
	newPaths, existingPaths := map[string][]string{}, map[string][]string{}
	for entry, err := range ListChildren(ctx, c.Source, sourcePrefix) {
		if err != nil {
			return err
		}
		if entry.Path != sourcePrefix {
			entry.Path = targetPrefix + entry.Path[len(sourcePrefix):]
			newPaths[getEntryName(&entry)] = append(newPaths[getEntryName(&entry)], entry.Path)
		}
	}
	for entry, err := range ListChildren(ctx, c.Target, targetPrefix) {
		if err != nil {
			return err
		}
		if name := getEntryName(&entry); entry.Path != targetPrefix && newPaths[name] != nil {
			existingPaths[name] = append(existingPaths[name], entry.Path)
		}
	}
	for name, paths := range existingPaths {
		err := c.checkOtherTypes(ctx, paths, newPaths[name])
		if prefix := name + "/"; err == nil && slices.Contains(paths, prefix) && slices.Contains(newPaths[name], prefix) {
			checkSubdirectory := func() error { return c.checkChildren(ctx, workers, sourcePrefix+prefix[len(targetPrefix):], prefix) }
			if !workers.TryGo(checkSubdirectory) {
				err = checkSubdirectory()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListChildren iterates over the entries directly under prefix, with their attributes.
func ListChildren(ctx context.Context, allocation *client.Allocation, prefix string) iter.Seq2[client.Entry, error] {
	return allocation.List(ctx, client.ListOptions{Prefix: prefix, Delimiter: "/", WithAttributes: true})
}

func getEntryName(entry *client.Entry) string {
	if entry.IsPrefix {
		return strings.TrimSuffix(entry.Path, "/")
	}
	return GetLocalName(entry.Path, DecodeMetadata(&entry.FileInfo))
}

// checkOtherTypes compares the paths of one name. It accepts the types that the source, or the target, already has together.
func (c *TypeCheck) checkOtherTypes(ctx context.Context, existingPaths, newPaths []string) error {
	index := slices.IndexFunc(newPaths, func(newPath string) bool { return !slices.Contains(existingPaths, newPath) })
	for _, existing := range existingPaths {
		if index < 0 || slices.Contains(newPaths, existing) {
			continue
		}
		if isRemoved, err := c.isRemoved(ctx, existing); err != nil {
			return err
		} else if !isRemoved {
			return fmt.Errorf("%w: %s exists, and %s would give that name a second file type; delete it, or choose another TARGET "+
				"(one that ends with a slash gets the name of SOURCE appended)",
				client.ErrConflict, FormatPath(c.Target, existing), FormatPath(c.Target, newPaths[index]))
		}
	}
	return nil
}

// isRemoved reports whether mv deletes the file existing, or all files of that directory.
func (c *TypeCheck) isRemoved(ctx context.Context, existing string) (bool, error) {
	if existing == c.RemovedPath || (strings.HasSuffix(c.RemovedPath, "/") && strings.HasPrefix(existing, c.RemovedPath)) {
		return true, nil
	}
	if !IsDirectoryPath(existing) || !strings.HasPrefix(c.RemovedPath, existing) {
		return false, nil
	}
	for entry, err := range ListChildren(ctx, c.Target, existing) {
		if err != nil || entry.Path == existing {
			return false, err
		}
		if isRemoved, err := c.isRemoved(ctx, entry.Path); !isRemoved {
			return false, err
		}
	}
	return true, nil
}

// CheckNoFileHasName refuses to create the directory path, or one above it, beside a file or link, which downloads would then skip.
// It accepts a file that also exists in earlier, which may be nil.
func CheckNoFileHasName(ctx context.Context, allocation, earlier *client.Allocation, path string) error {
	for name := strings.TrimSuffix(path, "/"); name != ""; name = plan.GetParentName(name) {
		paths, err := FindStoredForms(ctx, allocation, name)
		if err != nil || slices.Contains(paths, MakePrefix(name)) {
			return err
		}
		isAccepted := len(paths) == 0
		if !isAccepted && earlier != nil {
			if isAccepted, err = HasFile(ctx, earlier, paths[0]); err != nil {
				return err
			}
		}
		if !isAccepted {
			return fmt.Errorf("%w: %s is not a directory; delete it, or run the command on its parent directory",
				client.ErrConflict, FormatPath(allocation, paths[0]))
		}
	}
	return nil
}
