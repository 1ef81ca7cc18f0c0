package workingcopy

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Location identifies a working copy.
type Location struct {
	// Allocation differs between clusters, and between allocations that had the same name in turn.
	Allocation string
	// Prefix is empty or ends with a slash.
	Prefix string
	// Directory need not exist.
	Directory string
	// Name, unless empty, limits the Location to that entry of Directory, and to what lies below it.
	Name string
}

// anchor is the outermost directory of a record's database.
type anchor struct{ directory, key string }

// FindRecordDirectory follows the XDG Base Directory Specification, which declares a relative path invalid.
func FindRecordDirectory() (string, error) {
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(stateDirectory) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		stateDirectory = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(stateDirectory, "ostraka", "working-copies"), nil
}

// makeRecordName drops the last components that Directory and Prefix have in common.
// All locations that pair one local file with one stored path then share a record, such as a working copy and its subdirectory.
func (l Location) makeRecordName() (string, anchor, error) {
	directory, err := resolveDirectory(l.Directory)
	if err != nil {
		return "", anchor{}, err
	}
	prefix := "/" + l.Prefix
	for directory != "/" && strings.HasSuffix(prefix, "/"+filepath.Base(directory)+"/") {
		prefix = strings.TrimSuffix(prefix, filepath.Base(directory)+"/")
		directory = filepath.Dir(directory)
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", l.Allocation, prefix, directory))
	return fmt.Sprintf("%x.db", hash[:16]), anchor{directory, prefix}, nil
}

// resolveDirectory returns an absolute path without symbolic links. It does not clean directory first, because "link/.." is not ".".
func resolveDirectory(directory string) (string, error) {
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = workingDirectory + "/" + directory
	}
	resolved, err := filepath.EvalSymlinks(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	parent, name := filepath.Split(strings.TrimRight(directory, "/"))
	resolved, err = resolveDirectory(parent)
	return filepath.Join(resolved, name), err
}

// HasLinkBase reports whether the symbolic link l.Name in l.Directory is recorded in a working copy of l.Prefix, or of a prefix above it.
// A record is found only by its pair of paths, so this tries each directory above the link as the top of the working copy.
func HasLinkBase(recordDirectory string, l Location) (bool, error) {
	directory, err := resolveDirectory(l.Directory)
	if err != nil {
		return false, err
	}
	directory = strings.TrimSuffix(directory, "/") + "/"
	for storedTop := range IterateParents("/" + l.Prefix) {
		for localTop := range IterateParents(directory) {
			l.Prefix = (storedTop + directory[len(localTop):])[1:]
			record, err := NewRecord(recordDirectory, l)
			if err == nil {
				err = record.Load()
			}
			if err != nil || record.GetBase(&File{Name: l.Name, Type: fs.ModeSymlink}) != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}
