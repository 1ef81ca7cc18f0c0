package record

import (
	"io/fs"
	"os"
	"slices"
	"strings"
)

// cutReservedName returns what follows the component DirectoryName in path. It ignores case, as the filesystem may.
func cutReservedName(path string) (remainder string, isFound bool) {
	_, remainder, isFound = strings.Cut("/"+strings.ToLower(path), "/"+DirectoryName+"/")
	return remainder, isFound
}

// IsReservedPath reports whether path is at or below an entry named DirectoryName, which no transfer of a tree includes.
func IsReservedPath(path string) bool {
	_, isFound := cutReservedName(path + "/")
	return isFound
}

// IsRecordPath reports whether path is a part of a record, so that a transfer omits it without a message.
// The path of a directory ends with a slash. File managers and NFS add hidden files of their own.
func IsRecordPath(path string) bool {
	remainder, isFound := cutReservedName(path)
	name, _, _ := strings.Cut(remainder, "/")
	return isFound && (slices.Contains([]string{"", databaseName, lockName, trashName}, name) || name[0] == '.')
}

// HasUserFiles reports whether a local directory named DirectoryName has an entry that is no part of a record.
func HasUserFiles(directory string) bool {
	children, _ := os.ReadDir(directory)
	return slices.ContainsFunc(children, func(child fs.DirEntry) bool { return !IsRecordPath(DirectoryName + "/" + child.Name()) })
}
