//go:build linux

package locks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	spareDirectoryName = "spare-locks"
	// spareRecordSize holds a lineage of about 100 processes.
	spareRecordCount, spareRecordSize = 64, 4096
)

// spareRecords are files that take the records of locks while the cache disk is full. They are only overwritten in place,
// which needs no space unless the file system copies on write. A free one has only spaces. It is safe for concurrent use.
type spareRecords struct {
	directory string
	freePaths chan string
}

func overwriteSpareRecord(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s%s", content, strings.Repeat(" ", max(spareRecordSize-len(content), 0)))
	return errors.Join(err, file.Close())
}

// reserveFiles creates the missing files, as far as the disk has space.
func (s *spareRecords) reserveFiles() {
	_ = os.MkdirAll(s.directory, 0o700) // The creations fail too.
	for index := range spareRecordCount {
		path := filepath.Join(s.directory, strconv.Itoa(index))
		if _, err := os.Stat(path); err != nil && overwriteSpareRecord(path, nil) != nil {
			_ = os.Remove(path) // An empty one is dropped when it is needed.
			return
		}
	}
}

// writeRecord stores content in path, or else in a spare file, and returns the path that has it.
func (s *spareRecords) writeRecord(path string, content []byte) (string, error) {
	if filepath.Dir(path) == s.directory {
		return path, overwriteSpareRecord(path, content)
	}
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err == nil {
		err = os.WriteFile(path, content, 0o600)
	}
	if err == nil {
		return path, nil
	}
	select {
	case sparePath := <-s.freePaths:
		_ = os.Remove(path) // The next mount ignores an incomplete record.
		return sparePath, overwriteSpareRecord(sparePath, content)
	default:
		return path, err
	}
}

// removeRecord frees a spare file, and deletes any other.
func (s *spareRecords) removeRecord(path string) error {
	if filepath.Dir(path) != s.directory {
		return os.Remove(path)
	}
	if overwriteSpareRecord(path, nil) == nil {
		select {
		case s.freePaths <- path:
		default:
		}
	}
	return nil
}
