package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

var readBuffers = sync.Pool{New: func() any { return new([mebibyte]byte) }}

// generateContent returns size incompressible bytes that depend only on label and index.
func generateContent(label string, index, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, label, "/", index))).Read(content)
	return content
}

func generateContents(label string, count, size int) (contents [][]byte) {
	for index := range count {
		contents = append(contents, generateContent(label, index, size))
	}
	return contents
}

func getPath(root, directory string, index int) string {
	return filepath.Join(root, directory, fmt.Sprintf("%07d", index))
}

// writeFile creates or truncates path, and writes content in calls of at most 1 MiB.
func writeFile(path string, content []byte, useFsync bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	for offset := 0; offset < len(content) && err == nil; offset += mebibyte {
		_, err = file.Write(content[offset:min(offset+mebibyte, len(content))])
	}
	if useFsync && err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// replaceFile writes and syncs a temporary file, renames it over path, and syncs the directory.
func replaceFile(path string, content []byte) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(writeFile(path+".tmp", content, true), os.Rename(path+".tmp", path), directory.Sync(), directory.Close())
}

// verifyFile reads path in calls of 1 MiB, and compares every byte and the length with expected.
func verifyFile(path string, expected []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	buffer := readBuffers.Get().(*[mebibyte]byte)
	defer readBuffers.Put(buffer)
	for offset := 0; ; {
		count, err := file.Read(buffer[:])
		switch {
		case err == io.EOF && offset == len(expected):
			return nil
		case err != nil:
			return fmt.Errorf("%s: offset=%d, expected size=%d: %w", path, offset, len(expected), err)
		case !bytes.HasPrefix(expected[offset:], buffer[:count]):
			return fmt.Errorf("%s: content mismatch in %d bytes at offset=%d", path, count, offset)
		}
		offset += count
	}
}

func verifySize(path string, expectedSize int64) error {
	info, err := os.Stat(path)
	if err == nil && info.Size() != expectedSize {
		return fmt.Errorf("%s: size=%d, expected %d", path, info.Size(), expectedSize)
	}
	return err
}

func verifyAbsent(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("stat %s: expected ENOENT", path), err)
	}
	return nil
}

// verifyListing runs ls, which also requests extended attributes, and counts the entries of smallSize bytes.
func verifyListing(directory string) error {
	output, err := exec.Command("ls", "-ln", directory).Output()
	entryCount := 0
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(line); len(fields) > 5 && fields[4] == fmt.Sprint(smallSize) {
			entryCount++
		}
	}
	if err == nil && entryCount != listedCount {
		return fmt.Errorf("%s: %d entries of size=%d, expected %d", directory, entryCount, smallSize, listedCount)
	}
	return err
}
