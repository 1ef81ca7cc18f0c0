// Package scan reads the local and the stored side of a transfer, and joins them by name.
package scan

import (
	"io/fs"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// Pair is the two sides of a transfer.
type Pair struct {
	Allocation *client.Allocation
	// Directory is as the user typed it. filepath.Join would resolve "link/.." in it lexically, to another directory.
	Directory, Prefix string
	// LocalName and StoredName are empty unless the command concerns one entry of Directory and Prefix.
	LocalName, StoredName string
}

// Result is what a scan has found.
type Result struct {
	Files []*plan.File
	// Omitted has the names at and below which the allocation can have files that are not in Files.
	Omitted map[string]bool
	// Skipped has the reason for each local or stored path that cannot be transferred.
	Skipped map[string]string
	// UnreadableDirectories has the names of the local directories that an upload has skipped.
	UnreadableDirectories []string
	// IsDestinationEmpty means that nothing is stored at the destination of an upload.
	IsDestinationEmpty bool
}

// IsOmitted reports whether name can be stored although it is not in r.Files.
func (r *Result) IsOmitted(name string) bool {
	for parent := range plan.IterateParents(name) {
		if r.Omitted[parent] {
			return true
		}
	}
	return r.Omitted[name] || r.Omitted[""]
}

const reservedNameReason = "the name " + record.DirectoryName + " is reserved for the record of a working copy"

// isValidLocalName differs from fs.ValidPath in that it allows bytes that are not UTF-8, as a Linux file name does.
func isValidLocalName(name string) bool {
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component == "." || component == ".." || strings.Contains(component, "\x00") {
			return false
		}
	}
	return true
}

// GetLocalPath returns the path of name below p.Directory.
func (p *Pair) GetLocalPath(name string) string {
	return strings.TrimSuffix(p.Directory, "/") + "/" + name
}

// GetStoredPath returns the path that file has in the allocation, or gets by an upload.
func (p *Pair) GetStoredPath(file *plan.File) string {
	switch {
	case file.Stored != nil:
		return file.Stored.Path
	case file.Name == "":
		return p.Prefix
	default:
		return posixattr.GetStoredPath(p.Prefix+p.StoredName+strings.TrimPrefix(file.Name, p.LocalName), file.Type)
	}
}

// NewStoredFile returns the File for an entry of a listing under p.Prefix.
func (p *Pair) NewStoredFile(info *client.FileInfo) *plan.File {
	metadata := storedtree.DecodeMetadata(info)
	name := storedtree.GetLocalName(strings.TrimPrefix(info.Path, p.Prefix), metadata)
	file := &plan.File{Name: p.LocalName + strings.TrimPrefix(name, p.StoredName), Type: metadata.Mode.Type()}
	if file.Type == fs.ModeDir {
		file.Name = strings.TrimSuffix(file.Name, "/")
	}
	file.Stored = &plan.Stored{
		Path: info.Path, Version: info.Version, ETag: info.ETag, Digest: info.Digest, Size: info.Size,
		Mode: metadata.Mode, HasMode: metadata.HasMode, Attributes: info.Attributes,
	}
	if !metadata.ModTime.IsZero() {
		file.Stored.ModTime, file.Stored.HasModTime = plan.MakeTimestamp(metadata.ModTime), true
	}
	return file
}
