package security

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
)

// WritePrivateFile replaces path atomically and durably with a file that only
// its owner can read. It creates missing directories with mode 0700.
func WritePrivateFile(path string, content []byte) error {
	if err := replaceFile(path, content); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*.tmp") // mode 0600
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if _, err := file.Write(content); err != nil {
		_ = file.Close()
		return err
	}
	if err := syncAndClose(file); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directoryFile, err := os.Open(directory)
	if err != nil {
		return err
	}
	return syncAndClose(directoryFile)
}

func syncAndClose(file *os.File) error {
	if err := file.Sync(); err != nil {
		_ = file.Close()
		return err
	}
	return file.Close()
}

const formatVersion = 1

func checkFormatVersion(path string, version int) error {
	if version == 0 {
		return fmt.Errorf("read %s: format_version is missing, so this is the wrong file or an empty one", path)
	}
	if version != formatVersion {
		return fmt.Errorf("read %s: format_version is %d, expected %d", path, version, formatVersion)
	}
	return nil
}

func readTOML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := toml.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), value); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeTOML(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WritePrivateFile(path, content)
}
