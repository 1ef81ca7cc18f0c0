package main

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

// typeCheck refuses a mv or cp that would give a name a further file type, because downloads skip all but one.
// It precedes the write, so a concurrent write can still add one, as any S3 client can.
type typeCheck struct {
	source, target *client.Allocation
	// removedPath is the file, or the prefix, that mv deletes. It is empty for cp.
	removedPath string
}

// checkFile precedes the write of the file sourcePath as targetPath.
func (c *typeCheck) checkFile(ctx context.Context, sourcePath, targetPath string) error {
	info, err := c.source.Stat(ctx, sourcePath)
	if err != nil {
		return err
	}
	info.Path = targetPath
	name := getLocalName(targetPath, decodeMetadata(&info))
	if isDirectoryPath(name) {
		name = targetPath // Its last component is linkSuffix alone.
	}
	_, err = c.checkName(ctx, name, targetPath)
	return err
}

// checkDirectory precedes the write of the files under sourcePrefix to targetPrefix.
func (c *typeCheck) checkDirectory(ctx context.Context, sourcePrefix, targetPrefix string) error {
	if exists, err := c.checkName(ctx, strings.TrimSuffix(targetPrefix, "/"), targetPrefix); err != nil || !exists {
		return err
	}
	return c.checkTree(ctx, sourcePrefix, targetPrefix)
}

// checkCopiedDirectory is checkDirectory for cp -r, which also takes a file with the directory's name. It can then replace such a file.
func (c *typeCheck) checkCopiedDirectory(ctx context.Context, sourcePath, targetPath string) error {
	isFileReplaced, err := hasFile(ctx, c.source, sourcePath)
	if isFileReplaced {
		isFileReplaced, err = hasFile(ctx, c.target, targetPath)
	}
	switch {
	case err != nil:
		return err
	case isFileReplaced:
		return c.checkTree(ctx, makePrefix(sourcePath), makePrefix(targetPath))
	default:
		return c.checkDirectory(ctx, makePrefix(sourcePath), makePrefix(targetPath))
	}
}

// checkName checks the creation of newPath, which is one of the findStoredForms of name, and of the directories above it.
func (c *typeCheck) checkName(ctx context.Context, name, newPath string) (exists bool, err error) {
	if name == "" {
		return true, nil
	}
	paths, err := findStoredForms(ctx, c.target, name)
	if err != nil || slices.Contains(paths, newPath) {
		return true, err
	}
	if isDirectoryPath(name) {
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
func (c *typeCheck) checkTree(ctx context.Context, sourcePrefix, targetPrefix string) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(parallelScanCount)
	workers.Go(func() error { return c.checkChildren(ctx, workers, sourcePrefix, targetPrefix) })
	return workers.Wait()
}

func (c *typeCheck) checkChildren(ctx context.Context, workers *errgroup.Group, sourcePrefix, targetPrefix string) error {
	newPaths, existingPaths := map[string][]string{}, map[string][]string{}
	for entry, err := range listChildren(ctx, c.source, sourcePrefix) {
		if err != nil {
			return err
		}
		if entry.Path != sourcePrefix {
			entry.Path = targetPrefix + entry.Path[len(sourcePrefix):]
			newPaths[getEntryName(&entry)] = append(newPaths[getEntryName(&entry)], entry.Path)
		}
	}
	for entry, err := range listChildren(ctx, c.target, targetPrefix) {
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

func listChildren(ctx context.Context, allocation *client.Allocation, prefix string) iter.Seq2[client.Entry, error] {
	return allocation.List(ctx, client.ListOptions{Prefix: prefix, Delimiter: "/", WithAttributes: true})
}

func getEntryName(entry *client.Entry) string {
	if entry.IsPrefix {
		return strings.TrimSuffix(entry.Path, "/")
	}
	return getLocalName(entry.Path, decodeMetadata(&entry.FileInfo))
}

// checkOtherTypes compares the paths of one name. It accepts the types that the source, or the target, already has together.
func (c *typeCheck) checkOtherTypes(ctx context.Context, existingPaths, newPaths []string) error {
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
				client.ErrConflict, formatRemote(c.target, existing), formatRemote(c.target, newPaths[index]))
		}
	}
	return nil
}

// isRemoved reports whether mv deletes the file existing, or all files of that directory.
func (c *typeCheck) isRemoved(ctx context.Context, existing string) (bool, error) {
	if existing == c.removedPath || (strings.HasSuffix(c.removedPath, "/") && strings.HasPrefix(existing, c.removedPath)) {
		return true, nil
	}
	if !isDirectoryPath(existing) || !strings.HasPrefix(c.removedPath, existing) {
		return false, nil
	}
	for entry, err := range listChildren(ctx, c.target, existing) {
		if err != nil || entry.Path == existing {
			return false, err
		}
		if isRemoved, err := c.isRemoved(ctx, entry.Path); !isRemoved {
			return false, err
		}
	}
	return true, nil
}
