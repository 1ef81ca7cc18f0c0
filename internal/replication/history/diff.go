package history

import (
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// maxScannedPaths ends a page of a QueryDiff or a QueryPathVersions, which then takes well under a read's timeout.
const maxScannedPaths = 128 << 10

// Difference is a path whose files, without their extents, differ between two versions. One of them may be nil.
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

// differ builds one page of a QueryDiff.
type differ struct {
	changeScan
	// cursor resolves the lower version.
	cursor       *fileCursor
	page         page
	scannedCount int
}

func (q *queryContext) listDifferences() Status {
	after, last := min(q.query.Version, q.query.ToVersion), max(q.query.Version, q.query.ToVersion)
	if after < q.query.OldestVersion {
		return StatusVersionNotGranted
	}
	for _, version := range []uint64{after, last} {
		if status := q.state.checkVersion(q.reader, q.keys, version); status != StatusOK {
			return status
		}
	}
	d := differ{changeScan: changeScan{q, after, last}, cursor: newFileCursor(q.reader, q.keys, q.query.Path, after), page: q.newPage()}
	defer d.cursor.close()
	d.cursor.decode, q.answer.Position = decodeFileHeader, q.query.StartAfter
	d.cursor.seekPath(getNextPath(q.query.StartAfter))
	d.fillPage()
	return StatusOK
}

// fillPage compares one path of the prefix for each changed path that it collects. So it costs the smaller of the two counts.
func (d *differ) fillPage() {
	var ranges []pathRange
	prefix := pathRange{d.query.Path, true}
	for changed := range d.listRanges {
		if !d.compareNextPath(prefix) {
			return
		}
		if strings.HasPrefix(changed.path, prefix.path) || changed.hasPath(prefix.path) {
			ranges = append(ranges, changed)
		}
	}
	slices.SortFunc(ranges, comparePathRanges)
	for _, changed := range slices.Compact(ranges) {
		start := max(changed.path, getNextPath(d.answer.Position))
		if d.answer.Truncated || !changed.hasPath(start) {
			continue
		}
		d.cursor.advanceToPath(start)
		for hasNext := true; hasNext; {
			hasNext = d.compareNextPath(changed) && changed.isPrefix
		}
	}
}

// compareNextPath reports false at the end of the page, or if the cursor has no further path in bounds.
func (d *differ) compareNextPath(bounds pathRange) bool {
	if path, isFound := d.cursor.peekPath(); !isFound || !bounds.hasPath(path) {
		return false
	}
	earlier, size, _ := d.cursor.readPath()
	later := pathState{path: earlier.path, current: earlier.current}
	size += later.resolvePast(d.reader, d.keys, d.last, decodeFileHeader)
	if earlier.past.getVersion() != later.past.getVersion() {
		if !d.page.reserveEntry() {
			return false
		}
		d.page.remainingBytes -= size
		from, to := earlier.past.deriveIdentity(earlier.path), later.past.deriveIdentity(earlier.path)
		if d.query.Version > d.query.ToVersion {
			from, to = to, from
		}
		d.answer.Differences = append(d.answer.Differences, Difference{Path: earlier.path, From: from, To: to})
	}
	d.scannedCount++
	d.answer.Position, d.answer.Truncated = earlier.path, d.scannedCount >= maxScannedPaths
	return !d.answer.Truncated
}

// getVersion returns 0 for a nil f.
func (f *File) getVersion() uint64 {
	if f == nil {
		return 0
	}
	return f.Version
}

// listPathVersions visits the current files before the superseded ones, so a file that is replaced between two pages is not missed.
func (q *queryContext) listPathVersions() {
	fileKey, oldPrefix := q.keys.makeFileKey(q.query.Path), q.keys.makeOldFilePrefix(q.query.Path)
	fileEnd := kv.GetPrefixEnd(fileKey)
	if !strings.HasSuffix(q.query.Path, "/") {
		fileEnd, oldPrefix = getNextKey(fileKey), append(oldPrefix, pathTerminator...)
	}
	versions, scannedCount := map[uint64]bool{}, 0
	for _, bounds := range [][2][]byte{{fileKey, fileEnd}, {oldPrefix, kv.GetPrefixEnd(oldPrefix)}} {
		lower := min(max(string(bounds[0]), q.query.StartAfter), string(bounds[1]))
		for key, value := range kv.ScanRange(q.reader, []byte(lower), bounds[1]) {
			if q.answer.Truncated {
				break
			}
			versions[new(fileSummary).decodeFile(value).Version] = true
			if kv.Space(key[0]) == kv.SpaceOld {
				versions[parseSupersedingVersion(key)] = true
			}
			if scannedCount++; scannedCount == maxScannedPaths || scannedCount == int(q.query.Limit) {
				q.answer.Truncated, q.answer.Position = true, string(getNextKey(key))
			}
		}
	}
	maps.DeleteFunc(versions, func(version uint64, _ bool) bool { return version <= max(q.state.PrunedVersion, q.query.OldestVersion) })
	q.answer.Versions = slices.Sorted(maps.Keys(versions))
}
