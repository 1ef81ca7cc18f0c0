package main

import (
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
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
	return escapeText(storedtree.FormatPath(allocation, path))
}
