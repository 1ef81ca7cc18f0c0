package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Inspect returns the value of key in the store at path, or nil if the key or the store does not exist. It changes no stored byte,
// and finds all damage that Open would, or that has stopped an earlier run. With such an error, it still returns a readable value.
func Inspect(path string, options Options, key []byte) ([]byte, error) {
	options = options.fillDefaults()
	if _, err := options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	s, err := lockStore(path, options)
	if err != nil {
		return nil, fmt.Errorf("inspect the store in %s: %w", path, err)
	}
	value, err := s.inspectState(key)
	if err := errors.Join(err, s.releaseResources()); err != nil {
		return value, fmt.Errorf("inspect the store in %s: %w", path, err)
	}
	return value, nil
}

func (s *Store) inspectState(key []byte) ([]byte, error) {
	format, err := s.directory.loadFormat()
	if err != nil || format.isNew() {
		return nil, err
	}
	s.salt = format.salt
	tail, err := s.loadState(indexReadOnly)
	if err == nil {
		_, err = s.checkTail(tail)
	}
	if err == nil {
		err = s.verifySuspectIndex()
	}
	value, found := s.memtables.findValue(key, hashKey(key))
	if found || s.index == nil {
		return value, err
	}
	value, closer, readErr := s.index.db.Get(key)
	if readErr == nil {
		value = bytes.Clone(value)
		readErr = closer.Close()
	}
	if err == nil && readErr != nil && !errors.Is(readErr, pebble.ErrNotFound) {
		err = classifyReadError(fmt.Errorf("read the index: %w", readErr))
	}
	return value, err
}

// verifySuspectIndex reads the whole index if an earlier run stopped at a failed read. The cause may be gone.
func (s *Store) verifySuspectIndex() error {
	_, err := s.directory.fs.Stat(s.directory.getPath(suspectMarkerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return classifyReadError(err)
	}
	levels, err := s.index.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		err = cmp.Or(err, s.index.verifyTable(table.BackingSSTNum.String()+".sst"))
	}
	if err != nil {
		return classifyReadError(fmt.Errorf("verify the index: %w", err))
	}
	return nil
}

// verifyTable checks the checksum of every block, also of those that a scan of the keys would not read.
func (x *index) verifyTable(name string) error {
	file, err := x.directory.fs.Open(x.directory.getPath(indexDirectoryName, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, x.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
