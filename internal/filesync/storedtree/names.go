// Package storedtree reads an allocation as a tree of files, symbolic links and directories. In S3, one name can be several of these.
package storedtree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// FormatPath returns ALLOCATION/PATH for a message.
func FormatPath(allocation *client.Allocation, path string) string {
	return allocation.GetName() + "/" + path
}

// DecodeMetadata returns the type, permissions and modification time of a stored file.
func DecodeMetadata(info *client.FileInfo) posixattr.Metadata {
	return posixattr.Decode(info.Path, info.Size, info.Attributes)
}

// IsDirectoryMarker reports whether a stored file represents a directory.
func IsDirectoryMarker(info *client.FileInfo) bool {
	return posixattr.IsDirectoryMarker(info.Path, info.Size)
}

// GetLocalName returns the name under which a download creates path.
func GetLocalName(path string, metadata posixattr.Metadata) string {
	return posixattr.GetLocalName(path, metadata.Mode&fs.ModeSymlink)
}

// IsDirectoryPath reports whether path is the root of an allocation or ends with a slash.
func IsDirectoryPath(path string) bool { return path == "" || strings.HasSuffix(path, "/") }

// MakePrefix returns the prefix of the paths under the directory path, so that "a" does not match "ab".
func MakePrefix(path string) string {
	if IsDirectoryPath(path) {
		return path
	}
	return path + "/"
}

// ListDirectory iterates over the entries under path. Only the root may be empty: directories exist through their files.
func ListDirectory(
	ctx context.Context, allocation *client.Allocation, path string, options client.ListOptions,
) iter.Seq2[client.Entry, error] {
	options.Prefix = MakePrefix(path)
	return func(yield func(client.Entry, error) bool) {
		exists := path == ""
		for entry, err := range allocation.List(ctx, options) {
			exists = true
			if !yield(entry, err) {
				return
			}
		}
		if !exists {
			yield(client.Entry{}, fmt.Errorf("%s: %w", FormatPath(allocation, path), client.ErrNotFound))
		}
	}
}

// ListPath iterates over the file at path and the entries under it. S3 allows both to exist at once.
func ListPath(ctx context.Context, allocation *client.Allocation, path, delimiter string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		isFile := false
		if !IsDirectoryPath(path) {
			info, err := allocation.Stat(ctx, path)
			isFile = err == nil
			if !IsMissingFile(err) && (!yield(client.Entry{FileInfo: info}, err) || err != nil) {
				return
			}
		}
		for entry, err := range ListDirectory(ctx, allocation, path, client.ListOptions{Delimiter: delimiter}) {
			if (isFile && IsMissingFile(err)) || !yield(entry, err) {
				return
			}
		}
	}
}

// IsMissingFile reports whether err is about a path, and not about its allocation or version.
func IsMissingFile(err error) bool {
	return errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrAllocationNotFound) && !errors.Is(err, client.ErrVersionPruned)
}

// HasFile reports whether path is a file, which takes precedence over a directory of the same name.
func HasFile(ctx context.Context, allocation *client.Allocation, path string) (bool, error) {
	if IsDirectoryPath(path) {
		return false, nil
	}
	_, err := allocation.Stat(ctx, path)
	if IsMissingFile(err) {
		return false, nil
	}
	return err == nil, err
}

// HasDirectory reports whether a file or a marker is stored under path.
func HasDirectory(ctx context.Context, allocation *client.Allocation, path string) (bool, error) {
	if len(MakePrefix(path)) > client.MaxPathLength {
		return false, nil
	}
	page, err := allocation.ListPage(ctx, client.ListOptions{Prefix: MakePrefix(path), PageSize: 1, WithoutVersion: true})
	return len(page.Entries) > 0, err
}

// HasDirectoryOrRoot also accepts the root of an allocation that has no files.
func HasDirectoryOrRoot(ctx context.Context, allocation *client.Allocation, path string) (bool, error) {
	isDirectory, err := HasDirectory(ctx, allocation, path)
	return isDirectory || path == "", err
}

// ExplainMissingFile adds advice to err if that is due to path being a directory or a symbolic link.
func ExplainMissingFile(ctx context.Context, allocation *client.Allocation, path string, err error, advice string) error {
	if !IsMissingFile(err) {
		return err
	}
	// The lookups only improve the message, so their errors are irrelevant.
	if isDirectory, _ := HasDirectory(ctx, allocation, path); isDirectory {
		return fmt.Errorf("%w: it is a directory; %s", err, advice)
	}
	if isLink, _ := HasFile(ctx, allocation, path+posixattr.LinkSuffix); isLink {
		return fmt.Errorf("%w: it is a symbolic link, which is stored as %s", err, FormatPath(allocation, path+posixattr.LinkSuffix))
	}
	return err
}

// ResolveTarget appends the last component of source to a target that is an allocation or ends with a slash.
func ResolveTarget(source, target string) string {
	if name := strings.TrimSuffix(source, "/"); name != "" && IsDirectoryPath(target) {
		return target + path.Base(name)
	}
	return target
}

// FindStoredForms returns those that exist of the file, the symbolic link and the directory with the name remotePath.
func FindStoredForms(ctx context.Context, allocation *client.Allocation, remotePath string) (paths []string, err error) {
	name := strings.TrimSuffix(remotePath, "/")
	if !IsDirectoryPath(name) {
		for entry, err := range StatEntry(ctx, allocation, name) {
			if err != nil {
				return nil, err
			}
			paths = append(paths, entry.Path)
		}
	}
	isDirectory, err := HasDirectory(ctx, allocation, remotePath)
	if isDirectory {
		paths = append(paths, MakePrefix(remotePath))
	}
	return paths, err
}

// CheckTargetAbsent extends --if-absent to the other file types, which the condition of a write does not cover.
func CheckTargetAbsent(ctx context.Context, allocation *client.Allocation, target string) error {
	paths, err := FindStoredForms(ctx, allocation, target)
	if err != nil || len(paths) == 0 {
		return err
	}
	return fmt.Errorf("%s exists: %w", FormatPath(allocation, paths[0]), client.ErrConditionFailed)
}

// StatEntry iterates over the stored files that a download gives the name remotePath.
func StatEntry(ctx context.Context, allocation *client.Allocation, remotePath string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		for _, storedPath := range []string{remotePath, remotePath + posixattr.LinkSuffix} {
			info, err := allocation.Stat(ctx, storedPath)
			isTooLong := storedPath != remotePath && errors.Is(err, client.ErrInvalid)
			hasOtherName := err == nil && GetLocalName(storedPath, DecodeMetadata(&info)) != remotePath
			if IsMissingFile(err) || isTooLong || hasOtherName {
				continue
			}
			if !yield(client.Entry{FileInfo: info}, err) {
				return
			}
		}
	}
}

// FindEntryTypes reports whether a file, and whether a symbolic link, is stored under the name remotePath.
func FindEntryTypes(ctx context.Context, allocation *client.Allocation, remotePath string) (isFile, isLink bool, err error) {
	if IsDirectoryPath(remotePath) {
		return false, false, nil
	}
	for entry, err := range StatEntry(ctx, allocation, remotePath) {
		if err != nil {
			return false, false, err
		}
		if DecodeMetadata(&entry.FileInfo).Mode.IsRegular() {
			isFile = true
		} else {
			isLink = true
		}
	}
	return isFile, isLink, nil
}
