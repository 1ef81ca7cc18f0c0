package api

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
)

// SaveBackup replaces the file at path atomically. It first copies one that content does not continue to PATH.until-TIME,
// because a recovery from the nodes restores no key, and a scheduled backup would then destroy their last copy.
func SaveBackup(path string, content []byte) error {
	path, err := resolveBackupPath(path)
	if err != nil {
		return err
	}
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

// resolveBackupPath follows symbolic links and refuses special files, because a rename would replace either.
func resolveBackupPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	// A link without a target may point into a filesystem that is not mounted.
	target, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("resolve the backup's path: %w", err)
	}
	if !target.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	return filepath.EvalSymlinks(path)
}

// readBackupSeries returns the gzip comment, which is equal in two backups of one cluster unless a recovery lies between them.
func readBackupSeries(content []byte) string {
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return ""
	}
	return decompressor.Comment
}
