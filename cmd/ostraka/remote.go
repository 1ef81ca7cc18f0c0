package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"github.com/picoleta/ostraka/client"
)

// standardStream, as a local path, is standard input or standard output.
const standardStream = "-"

// parseRemote splits ALLOCATION/PATH. The path is kept byte for byte, and may be empty.
func parseRemote(remote string) (allocation, path string, err error) {
	allocation, path, _ = strings.Cut(remote, "/")
	if strings.Trim(allocation, ".") == "" || strings.Contains(allocation, ":") {
		return "", "", newUsageError("remote path %q is not of the form ALLOCATION/PATH", remote)
	}
	return allocation, path, nil
}

// newDirectoryError reports that remote, which lacks -r, is not the path of a file.
func newDirectoryError(remote string) error {
	if !strings.Contains(remote, "/") {
		return newUsageError("%s names an allocation; use -r, or ALLOCATION/PATH for a remote file, or 'ostraka put' for a local file", remote)
	}
	return newUsageError("%s is a directory; use -r", remote)
}

func formatRemote(allocation *client.Allocation, path string) string {
	return escapeText(allocation.GetName() + "/" + path)
}

// isDirectoryPath reports whether path is the root of an allocation or ends with a slash.
func isDirectoryPath(path string) bool { return path == "" || strings.HasSuffix(path, "/") }

// makePrefix returns the prefix of the paths under the directory path, so that "a" does not match "ab".
func makePrefix(path string) string {
	if isDirectoryPath(path) {
		return path
	}
	return path + "/"
}

// listDirectory iterates over the entries under path. Only the root may be empty: directories exist through their files.
func listDirectory(
	ctx context.Context, allocation *client.Allocation, path string, options client.ListOptions,
) iter.Seq2[client.Entry, error] {
	options.Prefix = makePrefix(path)
	return func(yield func(client.Entry, error) bool) {
		exists := path == ""
		for entry, err := range allocation.List(ctx, options) {
			exists = true
			if !yield(entry, err) {
				return
			}
		}
		if !exists {
			yield(client.Entry{}, fmt.Errorf("%s: %w", formatRemote(allocation, path), client.ErrNotFound))
		}
	}
}

// listPath iterates over the file at path and the entries under it. S3 allows both to exist at once.
func listPath(ctx context.Context, allocation *client.Allocation, path, delimiter string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		isFile := false
		if !isDirectoryPath(path) {
			info, err := allocation.Stat(ctx, path)
			isFile = err == nil
			if !errors.Is(err, client.ErrNotFound) && (!yield(client.Entry{FileInfo: info}, err) || err != nil) {
				return
			}
		}
		for entry, err := range listDirectory(ctx, allocation, path, client.ListOptions{Delimiter: delimiter}) {
			if (isFile && errors.Is(err, client.ErrNotFound)) || !yield(entry, err) {
				return
			}
		}
	}
}

// isMissingFile reports whether err is about a path, and not about its allocation or version.
func isMissingFile(err error) bool {
	return errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrAllocationNotFound) && !errors.Is(err, client.ErrVersionPruned)
}

// hasFile reports whether path is a file, which takes precedence over a directory of the same name.
func hasFile(ctx context.Context, allocation *client.Allocation, path string) (bool, error) {
	if isDirectoryPath(path) {
		return false, nil
	}
	_, err := allocation.Stat(ctx, path)
	if isMissingFile(err) {
		return false, nil
	}
	return err == nil, err
}

func hasDirectory(ctx context.Context, allocation *client.Allocation, path string) (bool, error) {
	if len(makePrefix(path)) > client.MaxPathLength {
		return false, nil
	}
	page, err := allocation.ListPage(ctx, client.ListOptions{Prefix: makePrefix(path), PageSize: 1, WithoutVersion: true})
	return len(page.Entries) > 0, err
}

// hasDirectoryOrRoot also accepts the root of an allocation that has no files.
func hasDirectoryOrRoot(ctx context.Context, allocation *client.Allocation, path string) (bool, error) {
	isDirectory, err := hasDirectory(ctx, allocation, path)
	return isDirectory || path == "", err
}

// explainMissingFile adds advice to err if that is due to path being a directory or a symbolic link.
func explainMissingFile(ctx context.Context, allocation *client.Allocation, path string, err error, advice string) error {
	if !isMissingFile(err) {
		return err
	}
	// The lookups only improve the message, so their errors are irrelevant.
	if isDirectory, _ := hasDirectory(ctx, allocation, path); isDirectory {
		return fmt.Errorf("%w: it is a directory; %s", err, advice)
	}
	if isLink, _ := hasFile(ctx, allocation, path+linkSuffix); isLink {
		return fmt.Errorf("%w: it is a symbolic link, which is stored as %s", err, formatRemote(allocation, path+linkSuffix))
	}
	return err
}

// resolveTarget appends the last component of source to a target that is an allocation or ends with a slash.
func resolveTarget(source, target string) string {
	if name := strings.TrimSuffix(source, "/"); name != "" && isDirectoryPath(target) {
		return target + path.Base(name)
	}
	return target
}

// findStoredForms returns those that exist of the file, the symbolic link and the directory with the name remotePath.
func findStoredForms(ctx context.Context, allocation *client.Allocation, remotePath string) (paths []string, err error) {
	name := strings.TrimSuffix(remotePath, "/")
	if !isDirectoryPath(name) {
		for entry, err := range statEntry(ctx, allocation, name) {
			if err != nil {
				return nil, err
			}
			paths = append(paths, entry.Path)
		}
	}
	isDirectory, err := hasDirectory(ctx, allocation, remotePath)
	if isDirectory {
		paths = append(paths, makePrefix(remotePath))
	}
	return paths, err
}

// checkTargetAbsent extends --if-absent to the other file types, which the condition of a write does not cover.
func checkTargetAbsent(ctx context.Context, allocation *client.Allocation, target string) error {
	paths, err := findStoredForms(ctx, allocation, target)
	if err != nil || len(paths) == 0 {
		return err
	}
	return fmt.Errorf("%s exists: %w", formatRemote(allocation, paths[0]), client.ErrConditionFailed)
}
