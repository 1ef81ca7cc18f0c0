package history

import (
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A page that exceeds shortPageLength entries grows by typicalPageLength at once, which saves the copies of doubling.
const (
	shortPageLength   = 4
	typicalPageLength = 128
)

// page enforces the limits of one answer.
type page struct {
	answer           *Answer
	remainingEntries uint32
	remainingBytes   int
}

func (q *queryContext) newPage() page {
	limit := q.query.Limit
	if limit == 0 || limit > MaxQueryLimit {
		limit = MaxQueryLimit
	}
	return page{answer: q.answer, remainingEntries: limit, remainingBytes: MaxAnswerBytes}
}

// reserveEntry reports whether another entry fits, and otherwise marks the answer as truncated.
func (p *page) reserveEntry() bool {
	if p.remainingEntries == 0 || p.remainingBytes <= 0 {
		p.answer.Truncated = true
		return false
	}
	p.remainingEntries--
	return true
}

// listCursor yields entries in path order.
type listCursor[T any] interface {
	// seekPath moves to the first entry whose path is at least path.
	seekPath(path string)
	// readEntry returns the entry at the cursor and the number of bytes that it read, and advances.
	readEntry() (entry T, path string, size int, found bool)
}

// listByDelimiter reads one page from a positioned cursor. It seeks past
// each common prefix, so its cost does not depend on the paths under one.
func listByDelimiter[T any](q *queryContext, cursor listCursor[T], makePrefixEntry func(prefix string) T) (entries []T) {
	page := q.newPage()
	for {
		entry, path, size, found := cursor.readEntry()
		if !found {
			return entries
		}
		prefix, isGrouped := q.query.findCommonPrefix(path)
		if isGrouped && (!q.query.WithMarkers || path != prefix) {
			entry = makePrefixEntry(prefix)
		}
		// As in S3, a common prefix that does not sort after StartAfter is omitted.
		if !isGrouped || prefix > q.query.StartAfter {
			if !page.reserveEntry() {
				return entries
			}
			if len(entries) == shortPageLength {
				entries = slices.Grow(entries, int(min(page.remainingEntries+1, typicalPageLength)))
			}
			entries = append(entries, entry)
			page.remainingBytes -= size
		}
		if isGrouped {
			end, exists := getPathPrefixEnd(prefix)
			if !exists {
				return entries
			}
			cursor.seekPath(end)
		}
	}
}

// findCommonPrefix returns path up to and including the first delimiter after the query's prefix.
func (q *Query) findCommonPrefix(path string) (string, bool) {
	if q.Delimiter == "" {
		return "", false
	}
	_, remainder, found := strings.Cut(path[len(q.Path):], q.Delimiter)
	return path[:len(path)-len(remainder)], found
}

// ScansOldFiles reports whether the query lists a version whose files differ from the current ones. Its cost then has no bound
// without IsScanBounded. The queries that set Answer.Scan may take as long, so they count too.
func (q *Query) ScansOldFiles(state *State) bool {
	return q.Kind.setsScan() || ((q.Kind == QueryList || q.FallbackSuffix != "") && q.AtVersion && q.Version < state.LastChangeVersion)
}

func (q *queryContext) listFiles() Status {
	version, status := q.resolveVersion()
	if status != StatusOK {
		return status
	}
	if !q.query.ScansOldFiles(q.state) {
		version = latestVersion
	}
	cursor := newFileCursor(q.reader, q.keys, q.query.Path, version)
	defer cursor.close()
	cursor.decode = decodeFileHeader
	if q.query.WithoutAttributes {
		// A listing uses only the last file that the cursor has decoded for a path.
		cursor.decode = new(fileSummary).decodeFile
	}
	cursor.isBounded = q.query.IsScanBounded
	cursor.seekPath(max(getNextPath(q.query.StartAfter), q.query.ScanPosition))
	q.answer.Entries = listByDelimiter(q, cursor, func(prefix string) Entry { return Entry{Path: prefix, IsPrefix: true} })
	if len(q.answer.Entries) == 0 {
		q.answer.ScanPosition = cursor.stoppedAt
	} else if cursor.stoppedAt != "" {
		q.answer.Truncated = true
	}
	return StatusOK
}

// fileSummary decodes a File without its attributes and extents.
type fileSummary struct{ File }

// decodeFile is a fileDecoder for a value that is present. The result is valid until the next call.
func (s *fileSummary) decodeFile(data []byte) *File {
	decodeStored(data, s)
	return &s.File
}

// Code implements codec.Value, for decoding only.
func (s *fileSummary) Code(c *codec.Codec) {
	s.codeSummary(c, nil)
	c.SkipRemainder()
}

// uploadCursor is the listCursor of uploads.
type uploadCursor struct {
	keys     keyBuilder
	iterator kv.Iterator
	valid    bool
}

func (c *uploadCursor) seekPath(path string) {
	c.valid = c.iterator.SeekGE(c.keys.makeUploadPrefix(path))
}

func (c *uploadCursor) readEntry() (entry Upload, path string, size int, found bool) {
	for c.valid {
		key, value := c.iterator.Key(), c.iterator.Value()
		entry, size = *decodeUpload(key, value), len(key)+len(value)
		c.valid = c.iterator.Next()
		if !isConflictMarker(entry.ID) {
			return entry, entry.Path, size, true
		}
	}
	return Upload{}, "", 0, false
}

func decodeUpload(key, value []byte) *Upload {
	record := decodeUploadRecord(value)
	path, id := parseUploadKey(key)
	return &Upload{Path: path, ID: id, Time: record.time, Author: record.author, Attributes: record.attributes}
}

func (q *queryContext) listUploads() {
	cursor := &uploadCursor{keys: q.keys, iterator: newPrefixIterator(q.reader, q.keys.makeUploadPrefix(q.query.Path))}
	defer cursor.iterator.Close()
	if q.query.Upload.IsZero() {
		cursor.seekPath(getNextPath(q.query.StartAfter))
	} else {
		cursor.valid = cursor.iterator.SeekGE(getNextKey(q.keys.makeUploadKey(q.query.StartAfter, q.query.Upload)))
	}
	q.answer.Uploads = listByDelimiter(q, cursor, func(prefix string) Upload { return Upload{Path: prefix, IsPrefix: true} })
}

func (q *queryContext) listParts() Status {
	uploadKey := q.keys.makeUploadKey(q.query.Path, q.query.Upload)
	uploadValue := q.reader.Get(uploadKey)
	if uploadValue == nil {
		return StatusNoSuchUpload
	}
	q.answer.Upload = decodeUpload(uploadKey, uploadValue)

	lower := getNextKey(q.keys.makePartKey(q.query.Path, q.query.Upload, q.query.AfterPart))
	upper := kv.GetPrefixEnd(q.keys.makePartPrefix(q.query.Path, q.query.Upload))
	page, decode := q.newPage(), decodeFileHeader
	if q.query.WithExtents {
		decode = decodeFile
	}
	for key, value := range kv.ScanRange(q.reader, lower, upper) {
		if !page.reserveEntry() {
			break
		}
		page.remainingBytes -= len(value)
		q.answer.Parts = append(q.answer.Parts, Part{Number: parsePartNumber(key), File: *decode(value)})
	}
	return StatusOK
}
