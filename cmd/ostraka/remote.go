package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
func listDirectory(ctx context.Context, allocation *client.Allocation, path, delimiter string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		exists := path == ""
		for entry, err := range allocation.List(ctx, client.ListOptions{Prefix: makePrefix(path), Delimiter: delimiter}) {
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
		for entry, err := range listDirectory(ctx, allocation, path, delimiter) {
			if isFile && errors.Is(err, client.ErrNotFound) || !yield(entry, err) {
				return
			}
		}
	}
}
