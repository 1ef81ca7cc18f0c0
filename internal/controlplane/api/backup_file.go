package api

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
)

// SaveBackup replaces the file at path atomically. It first copies one that content does not continue to PATH.until-TIME,
// because a recovery from the nodes restores no key, and a scheduled backup would then destroy their last copy.
func SaveBackup(path string, content []byte) error {
	previous, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(previous) > 0 && readBackupSeries(previous) != readBackupSeries(content) {
		keptPath := path + ".until-" + time.Now().UTC().Format("20060102T150405.000")
		if err := security.WritePrivateFile(keptPath, previous); err != nil {
			return err
		}
	}
	return security.WritePrivateFile(path, content)
}

// readBackupSeries returns the gzip comment, which is equal in two backups of one cluster unless a recovery lies between them.
func readBackupSeries(content []byte) string {
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return ""
	}
	return decompressor.Comment
}
