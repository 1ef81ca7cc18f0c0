package checker

import (
	"bufio"
	"encoding/gob"
	"errors"
	"hash/maphash"
	"io"
	"os"

	"github.com/picoleta/ostraka/test/faults/record"
)

// recordBytesPerShard gives a shard about 40,000 operations.
const recordBytesPerShard = 16 << 20

// shardSet is a set of temporary files, each with all operations of some directories.
type shardSet struct {
	directory string
	seed      maphash.Seed
	files     []shardFile
	// err is the first error of addOperation.
	err error
}

type shardFile struct {
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder
}

func createShards(recordDirectory string) (*shardSet, error) {
	paths, err := record.ListFiles(recordDirectory)
	if err != nil {
		return nil, err
	}
	var byteCount int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		byteCount += info.Size()
	}
	shards := &shardSet{seed: maphash.MakeSeed()}
	if shards.directory, err = os.MkdirTemp(recordDirectory, "shards-"); err != nil {
		return nil, err
	}
	for range 1 + byteCount/recordBytesPerShard {
		file, err := os.CreateTemp(shards.directory, "")
		if err != nil {
			return nil, errors.Join(err, shards.closeFiles(), os.RemoveAll(shards.directory))
		}
		buffer := bufio.NewWriterSize(file, 32<<10)
		shards.files = append(shards.files, shardFile{file, buffer, gob.NewEncoder(buffer)})
	}
	return shards, nil
}

func (s *shardSet) addOperation(operation *record.Operation) {
	if s.err == nil {
		index := maphash.Comparable(s.seed, operation.Request.Directory) % uint64(len(s.files))
		s.err = s.files[index].encoder.Encode(operation)
	}
}

func (s *shardSet) closeFiles() error {
	for _, shard := range s.files {
		s.err = errors.Join(s.err, shard.buffer.Flush(), shard.file.Close())
	}
	return s.err
}

func (s *shardSet) readHistories(index int) (map[record.Directory][]*record.Operation, error) {
	file, err := os.Open(s.files[index].file.Name())
	if err != nil {
		return nil, err
	}
	defer io.Closer(file).Close()
	histories := map[record.Directory][]*record.Operation{}
	for decoder := gob.NewDecoder(file); ; {
		operation := new(record.Operation)
		if err := decoder.Decode(operation); errors.Is(err, io.EOF) {
			return histories, nil
		} else if err != nil {
			return nil, err
		}
		histories[operation.Request.Directory] = append(histories[operation.Request.Directory], operation)
	}
}
