package history

import (
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// maxScannedKeys ends a page of a query that sets Answer.Position, which then takes well under a read's timeout.
const maxScannedKeys = 64 << 10

// DirectorySums describes the files below a directory.
type DirectorySums struct {
	// Path ends with a slash, unless it is the query's prefix. Then the sums have only the files that are in no subdirectory.
	Path string
	FileSums
}

// Code implements codec.Value.
func (d *DirectorySums) Code(c *codec.Codec) {
	c.String(&d.Path)
	d.FileSums.Code(c)
}

// Difference is a path whose files, without their extents and attributes, differ between two versions. One of them may be nil.
type Difference struct {
	Path     string
	From, To *File
}

// Code implements codec.Value.
func (d *Difference) Code(c *codec.Codec) {
	c.String(&d.Path)
	codec.Optional(c, &d.From, (*File).Code)
	codec.Optional(c, &d.To, (*File).Code)
}

// Scan is the part of an Answer for the queries of this file.
type Scan struct {
	// Position, with Answer.Truncated, is the Query.StartAfter of the next page. It is no path, and the page may be empty.
	Position    string
	Directories []DirectorySums
	Differences []Difference
	Versions    []uint64
}

// Code implements codec.Value.
func (s *Scan) Code(c *codec.Codec) {
	c.String(&s.Position)
	codec.Slice(c, &s.Directories, (*DirectorySums).Code)
	codec.Slice(c, &s.Differences, (*Difference).Code)
	codec.Slice(c, &s.Versions, func(version *uint64, c *codec.Codec) { codec.Uint(c, version) })
}

// spanScan builds one page from the spans of the query's prefix.
type spanScan struct {
	*queryContext
	decode       fileDecoder
	files        *fileCursor
	page         page
	scannedCount int
}

// scanSpans visits each path with the query's prefix that has or had a file, as of version, except in the spans that useSpan accepts.
// visitPath and useSpan may truncate the answer, and the next page then begins with their argument.
func (s *spanScan) scanSpans(version uint64, useSpan func(span) bool, visitPath func(pathState, int)) {
	s.files, s.page, s.answer.Scan = newFileCursor(s.reader, s.keys, s.query.Path, version), s.newPage(), new(Scan)
	defer s.files.close()
	s.files.decode = s.decode
	spans := newSpanCursor(s.reader, s.keys)
	defer spans.iterator.Close()
	position := max(s.query.StartAfter, s.query.Path)
	for current := spans.findSpan(position); ; current = spans.readNextSpan() {
		if s.advanceTo(position) && (current.isPending || !useSpan(current)) && !s.answer.Truncated {
			s.scanPaths(position, current.end, visitPath)
		}
		if position = current.end; s.answer.Truncated || position == "" || !strings.HasPrefix(position, s.query.Path) {
			return
		}
	}
}

// advanceTo reports whether the page may visit position.
func (s *spanScan) advanceTo(position string) bool {
	s.scannedCount++
	s.answer.Scan.Position, s.answer.Truncated = position, s.scannedCount > maxScannedKeys
	return !s.answer.Truncated
}

func (s *spanScan) scanPaths(start, end string, visitPath func(pathState, int)) {
	s.files.seekPath(start)
	for !s.answer.Truncated {
		state, size, isFound := s.files.readPath()
		if !isFound || !isBelow(state.path, end) || !s.advanceTo(state.path) {
			return
		}
		visitPath(state, size)
	}
}

// sumFiles answers QueryUsage.
func (q *queryContext) sumFiles() Status {
	version, status := q.resolveVersion()
	if status != StatusOK {
		return status
	}
	if version >= q.state.LastChangeVersion {
		version = latestVersion
	}
	// The sums use only the last file that the cursor has decoded for a path.
	s := spanScan{queryContext: q, decode: new(fileSummary).decodeFile}
	addSums := func(directory string, sums FileSums) {
		directories := &q.answer.Scan.Directories
		if last := len(*directories) - 1; last >= 0 && (*directories)[last].Path == directory {
			(*directories)[last].AddSums(sums)
		} else if sums.countPaths() > 0 && s.page.reserveEntry() {
			*directories, s.page.remainingBytes = append(*directories, DirectorySums{directory, sums}), s.page.remainingBytes-len(directory)
		}
	}
	s.scanSpans(version, func(whole span) bool {
		directory, isUsable := s.findOnlyDirectory(whole)
		if isUsable = isUsable && whole.version <= version; isUsable {
			addSums(directory, whole.FileSums)
		}
		return isUsable
	}, func(state pathState, _ int) {
		var sums FileSums
		sums.addFile(state.path, state.past, 1)
		addSums(q.findChildDirectory(state.path), sums)
	})
	return StatusOK
}

// findChildDirectory returns the DirectorySums.Path for a path with the query's prefix.
func (q *queryContext) findChildDirectory(path string) string {
	return path[:len(q.query.Path)+strings.IndexByte(path[len(q.query.Path):], '/')+1]
}

// findOnlyDirectory reports whether all current files of whole have the same DirectorySums.Path, and remain for this page.
func (s *spanScan) findOnlyDirectory(whole span) (directory string, isFound bool) {
	if whole.start != s.answer.Scan.Position || whole.end == "" {
		return "", false
	}
	if whole.maxDepth <= countSlashes(s.query.Path) && strings.HasPrefix(whole.end, s.query.Path) {
		return s.query.Path, true
	}
	isInside := func(path string) bool {
		directory = s.findChildDirectory(path)
		end, _ := getPathPrefixEnd(directory)
		return directory != s.query.Path && whole.end <= end
	}
	if isInside(whole.start) {
		return directory, true
	}
	// The first span of a directory begins before it.
	s.files.seekPath(whole.start)
	isFound = s.files.hasFile && isInside(s.files.filePath)
	return directory, isFound
}

// listDifferences answers QueryDiff.
func (q *queryContext) listDifferences() Status {
	earlier, later := min(q.query.Version, q.query.ToVersion), max(q.query.Version, q.query.ToVersion)
	if earlier == CurrentVersion {
		return StatusVersionInFuture
	}
	if earlier < q.query.OldestVersion {
		return StatusVersionNotGranted
	}
	for _, version := range []uint64{earlier, later} {
		if status := q.state.checkVersion(q.reader, q.keys, version); status != StatusOK && version != CurrentVersion {
			return status
		}
	}
	s := spanScan{queryContext: q, decode: decodeFileSummary}
	s.scanSpans(earlier, func(whole span) bool { return whole.version <= earlier }, func(before pathState, size int) {
		if before.current != nil && !before.hasChanged() {
			return
		}
		after := pathState{path: before.path, current: before.current}
		after.resolvePast(q.reader, q.keys, later, decodeFileSummary)
		// That may have been a seek.
		s.scannedCount += 8
		isSame := before.past == after.past || (before.past != nil && after.past != nil && before.past.Version == after.past.Version)
		if isSame || !s.page.reserveEntry() {
			return
		}
		s.page.remainingBytes -= size
		difference := Difference{before.path, before.past.deriveIdentity(before.path), after.past.deriveIdentity(before.path)}
		if q.query.Version > q.query.ToVersion {
			difference.From, difference.To = difference.To, difference.From
		}
		q.answer.Scan.Differences = append(q.answer.Scan.Differences, difference)
	})
	return StatusOK
}

// decodeFileSummary is a fileDecoder that omits the attributes and extents.
func decodeFileSummary(data []byte) *File {
	if data == nil {
		return nil
	}
	return new(fileSummary).decodeFile(data)
}

// listPathVersions answers QueryPathVersions. It visits the current files before the superseded ones,
// so a file that is replaced between two pages is not missed.
func (q *queryContext) listPathVersions() {
	fileKey, oldPrefix := q.keys.makeFileKey(q.query.Path), q.keys.makeOldFilePrefix(q.query.Path)
	fileEnd := kv.GetPrefixEnd(fileKey)
	if !strings.HasSuffix(q.query.Path, "/") {
		fileEnd, oldPrefix = getNextKey(fileKey), append(oldPrefix, pathTerminator...)
	}
	versions, scannedCount, scan := map[uint64]bool{}, 0, new(Scan)
	var summary fileSummary
	for _, bounds := range [][2][]byte{{fileKey, fileEnd}, {oldPrefix, kv.GetPrefixEnd(oldPrefix)}} {
		lower := min(max(string(bounds[0]), q.query.StartAfter), string(bounds[1]))
		for key, value := range kv.ScanRange(q.reader, []byte(lower), bounds[1]) {
			if q.answer.Truncated {
				break
			}
			versions[summary.decodeFile(value).Version] = true
			if kv.Space(key[0]) == kv.SpaceOld {
				versions[parseSupersedingVersion(key)] = true
			}
			if scannedCount++; scannedCount == maxScannedKeys || scannedCount == int(q.query.Limit) {
				q.answer.Truncated, scan.Position = true, string(getNextKey(key))
			}
		}
	}
	maps.DeleteFunc(versions, func(version uint64, _ bool) bool { return version <= max(q.state.PrunedVersion, q.query.OldestVersion) })
	scan.Versions, q.answer.Scan = slices.Sorted(maps.Keys(versions)), scan
}
