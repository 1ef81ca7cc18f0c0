package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// SegmentFile is a segment of a store that is not open, and may be damaged.
type SegmentFile struct {
	Path string
	Size int64
	id   segmentID
}

// ListSegmentFiles returns the segments in paths, which are the result of ListDirectories.
func ListSegmentFiles(paths ...string) (files []SegmentFile, err error) {
	for _, path := range paths {
		listed, listErr := listSegmentFiles(path)
		files, err = append(files, listed...), errors.Join(err, listErr)
	}
	return files, err
}

func listSegmentFiles(path string) (files []SegmentFile, err error) {
	path = filepath.Join(path, segmentDirectoryName)
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		id, isSegment := parseSegmentFileName(entry.Name())
		info, statErr := entry.Info()
		if isSegment && statErr == nil {
			files = append(files, SegmentFile{Path: filepath.Join(path, entry.Name()), Size: info.Size(), id: id})
		}
		err = errors.Join(err, statErr)
	}
	return files, err
}

// DeleteIndex leaves of the store at path, which is not open, only what ScanFragments needs.
func DeleteIndex(path string) error { return os.RemoveAll(filepath.Join(path, indexDirectoryName)) }

// ScanFragments calls visit for each record that looks like a fragment, also in damaged frames, so the caller verifies
// key and fragment. It needs neither the index nor the format file. isIntact means that it has missed no record.
func (f SegmentFile) ScanFragments(visit func(key, fragment []byte, isFrameValid bool)) (isIntact bool) {
	content, isIntact := f.readContent()
	for start := 0; start+frameHeaderSize <= len(content); {
		end, isValid := f.findFrameEnd(content, start)
		candidate := frame{address: f.id.getStart() + address(start), data: content[start:end]}
		isPadding := !isValid && !slices.ContainsFunc(candidate.data, func(value byte) bool { return value != 0 })
		err := candidate.visitRecords(func(key, value []byte, _ location) {
			if kv.IsFragmentKey(key) && len(value) > 0 {
				visit(key, value, isValid)
			}
		})
		isFinalPadding := isPadding && end == len(content)
		isIntact = isIntact && (isFinalPadding || (isValid && err == nil))
		start = end
	}
	return isIntact
}

// readContent leaves zeros in the ranges that it cannot read.
func (f SegmentFile) readContent() (content []byte, isComplete bool) {
	file, err := os.Open(f.Path)
	if err != nil {
		return nil, false
	}
	defer func() { _ = file.Close() }() // It was only read.
	content, isComplete = make([]byte, f.Size), true
	for offset := 0; offset < len(content); {
		length, err := file.ReadAt(content[offset:], int64(offset))
		offset += length
		if err != nil {
			offset, isComplete = (offset/directAlignment+1)*directAlignment, false
		}
	}
	return content, isComplete
}

// findFrameEnd returns the end of the frame at start or, if that is damaged, the offset of the next header.
func (f SegmentFile) findFrameEnd(content []byte, start int) (end int, isValid bool) {
	payloadStart := start + frameHeaderSize
	end = payloadStart + int(binary.LittleEndian.Uint32(content[start+8:]))
	hasValidHeader := f.hasHeaderAt(content, start) && end <= len(content)
	if hasValidHeader && binary.LittleEndian.Uint64(content[start+12:]) == xxh3.Hash(content[payloadStart:end]) {
		return end, true
	}
	for end = payloadStart; end+frameHeaderSize <= len(content); end++ {
		if f.hasHeaderAt(content, end) {
			return end, false
		}
	}
	return len(content), false
}

// hasHeaderAt tests only the address, because the salt of the header's checksum may be lost.
func (f SegmentFile) hasHeaderAt(content []byte, offset int) bool {
	return address(binary.LittleEndian.Uint64(content[offset:])) == f.id.getStart()+address(offset)
}
