package security

import (
	"bytes"
	"errors"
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

// ErrNewerFormat means that a later release wrote a file, which must therefore not be replaced.
var ErrNewerFormat = errors.New("written by a newer release")

// readVersionedTOML decodes format_version first, because the other keys of a newer version may have other types.
func readVersionedTOML(path string, value any) error {
	var header struct {
		Version int `toml:"format_version"`
	}
	switch err := readTOML(path, &header); {
	case err != nil:
		return err
	case header.Version == 0:
		return fmt.Errorf("read %s: format_version is missing, so this is the wrong file or an empty one", path)
	case header.Version > formatVersion:
		return fmt.Errorf("read %s: %w: format_version is %d, and this release reads version %d",
			path, ErrNewerFormat, header.Version, formatVersion)
	case header.Version != formatVersion:
		return fmt.Errorf("read %s: format_version is %d, expected %d", path, header.Version, formatVersion)
	}
	return readTOML(path, value)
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
