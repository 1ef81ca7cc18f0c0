package history

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// From format 5, the paths of a large allocation are divided into *spans* of up to maxSpanPaths current files. Each span stores their
// sums, and the last version that changed one of its paths. So a usage query reads one key for each span, and a diff skips unchanged ones.
// A batch writes one key for each span that it changes, at any depth of its paths. journal/file-sums.md has the alternatives.

const (
	// MinSummedFileCount is the number of files from which an allocation gets spans. Below it, one page of a query scans all files.
	MinSummedFileCount = 32 << 10
	maxSpanPaths       = 1024
	// summingStepPaths bounds the files that one ChangeSumFiles reads.
	summingStepPaths = 8 * maxSpanPaths
)

// SpanState is the part of State for spans.
type SpanState struct {
	Count int64
	// IsComplete means that no span is pending.
	IsComplete bool
}

// Code implements codec.Value.
func (s *SpanState) Code(c *codec.Codec) {
	codec.Int(c, &s.Count)
	c.Bool(&s.IsComplete)
}

// NeedsSums reports whether a ChangeSumFiles is due.
func (s *State) NeedsSums() bool {
	return !s.Spans.IsComplete && (s.Spans.Count > 0 || s.FileCount >= MinSummedFileCount) && !s.IsDataAllocation()
}

// FileSums describes a set of files. A marker is an empty file whose path ends with a slash, and is not in FileCount.
type FileSums struct{ FileCount, MarkerCount, ByteCount int64 }

// Code implements codec.Value.
func (s *FileSums) Code(c *codec.Codec) {
	codec.Int(c, &s.FileCount)
	codec.Int(c, &s.MarkerCount)
	codec.Int(c, &s.ByteCount)
}

// addFile adds file, which may be nil, with sign, which is 1 or -1.
func (s *FileSums) addFile(path string, file *File, sign int64) {
	switch {
	case file == nil:
	case file.Size == 0 && strings.HasSuffix(path, "/"):
		s.MarkerCount += sign
	default:
		s.FileCount, s.ByteCount = s.FileCount+sign, s.ByteCount+sign*file.Size
	}
}

// AddSums adds other to s.
func (s *FileSums) AddSums(other FileSums) {
	*s = FileSums{s.FileCount + other.FileCount, s.MarkerCount + other.MarkerCount, s.ByteCount + other.ByteCount}
}

func (s *FileSums) countPaths() int64 { return s.FileCount + s.MarkerCount }

// span has the paths in [start, end). The end of the last one is empty.
type span struct {
	start, end string
	FileSums
	// version is at least that of each change of one of the paths.
	version uint64
	// maxDepth is at least the number of slashes in each path.
	maxDepth uint32
	// isPending marks the last span until its files are summed. Its sums and version are then invalid.
	isPending bool
}

// Code implements codec.Value. The end is in the key.
func (s *span) Code(c *codec.Codec) {
	codec.Uint(c, &s.version)
	s.FileSums.Code(c)
	codec.Uint(c, &s.maxDepth)
	c.Bool(&s.isPending)
	c.String(&s.start)
}

func (s *span) addPath(path string, sums FileSums) {
	s.AddSums(sums)
	s.maxDepth = max(s.maxDepth, countSlashes(path))
}

func countSlashes(path string) uint32 { return uint32(strings.Count(path, "/")) }

// isBelow reports whether path is below end, which is unbounded if it is empty.
func isBelow(path, end string) bool { return end == "" || path < end }

// makeSpanKey sorts the last span after all others.
func (k keyBuilder) makeSpanKey(end string) []byte {
	key := append(kv.MakeKey(kv.SpaceOld, k.allocation, 3+len(end)), tagSpan)
	if end == "" {
		return append(key, 1)
	}
	return append(append(key, 0), end...)
}

// spanCursor visits spans. Without any, it shows one that is pending.
type spanCursor struct {
	keys     keyBuilder
	iterator kv.Iterator
}

func newSpanCursor(reader kv.Reader, keys keyBuilder) spanCursor {
	return spanCursor{keys, newPrefixIterator(reader, keys.makeNumberKey(tagSpan))}
}

// findSpan returns the one that has path.
func (c spanCursor) findSpan(path string) span {
	return c.decodeSpan(c.iterator.SeekGE(c.keys.makeSpanKey(getNextPath(path))))
}

func (c spanCursor) readNextSpan() span { return c.decodeSpan(c.iterator.Next()) }

func (c spanCursor) decodeSpan(isValid bool) (found span) {
	if !isValid {
		return span{isPending: true}
	}
	decodeStored(c.iterator.Value(), &found)
	found.end = string(c.iterator.Key()[kv.PrefixLength+2:])
	return found
}

// spanHints has the sorted ends of some spans. It replaces a seek by a cheaper lookup. An outdated hint is only slower.
type spanHints []string

// maxSpanHints bounds their memory to about 1 MiB.
const maxSpanHints = 8192

// findSpan returns the one that has path.
func (a *applier) findSpan(path string) (found span) {
	hints := *a.spanHints
	index, isEnd := slices.BinarySearch(hints, path)
	if isEnd {
		index++
	}
	if index < len(hints) {
		found.end = hints[index]
	}
	if value := a.effects.Writes.Get(a.keys.makeSpanKey(found.end)); value == nil && index < len(hints) {
		hints = slices.Delete(hints, index, index+1)
		*a.spanHints = hints
	} else if value != nil {
		if decodeStored(value, &found); found.start <= path {
			return found
		}
	}
	cursor := newSpanCursor(a.effects.Writes, a.keys)
	defer cursor.iterator.Close()
	if found = cursor.findSpan(path); len(hints) == maxSpanHints {
		hints = nil
	}
	if index, isKnown := slices.BinarySearch(hints, found.end); !isKnown && found.end != "" {
		hints = slices.Insert(hints, index, found.end)
	}
	*a.spanHints = hints
	return found
}

func (a *applier) storeSpan(stored *span) {
	a.setValue(a.keys.makeSpanKey(stored.end), codec.Append(make([]byte, 0, 4*binary.MaxVarintLen64+len(stored.start)), stored))
}

// applySumFiles only asks for the step, which must follow the batch's writes.
func (a *applier) applySumFiles(*Change) Status {
	a.mustSumFiles = true
	return StatusOK
}

// updateSpans follows the batch's last operation.
func (a *applier) updateSpans() {
	if a.state.Spans.Count > 0 && len(a.pathWrites) > 0 {
		// In descending order, the successor of an empty span is final before it takes its paths.
		for _, changed := range slices.Backward(a.listChangedSpans()) {
			switch changed.version = a.version; {
			case changed.isPending:
			case changed.countPaths() > maxSpanPaths:
				a.splitSpan(changed)
			case changed.countPaths() == 0 && changed.end != "":
				a.removeEmptySpan(changed)
			default:
				a.storeSpan(&changed)
			}
		}
	}
	if a.mustSumFiles && !a.state.Spans.IsComplete && !a.state.Deleted {
		pending := span{isPending: true}
		if value := a.getValue(a.keys.makeSpanKey("")); value != nil {
			decodeStored(value, &pending)
		}
		a.state.Spans.Count = max(a.state.Spans.Count, 1)
		a.splitSpan(pending)
	}
}

// listChangedSpans returns those with a path that the batch has written, with their new sums.
func (a *applier) listChangedSpans() (spans []span) {
	writes := a.pathWrites
	if comparePaths := func(a, b pathWrite) int { return strings.Compare(a.path, b.path) }; !slices.IsSortedFunc(writes, comparePaths) {
		writes = slices.SortedFunc(slices.Values(writes), comparePaths)
	}
	for _, write := range writes {
		if len(spans) == 0 || !isBelow(write.path, spans[len(spans)-1].end) {
			spans = append(spans, a.findSpan(write.path))
		}
		spans[len(spans)-1].addPath(write.path, write.difference)
	}
	return spans
}

// removeEmptySpan gives the paths of empty, which is not the last, to the next span.
func (a *applier) removeEmptySpan(empty span) {
	next := a.findSpan(empty.end)
	next.start, next.version = empty.start, a.version
	a.storeSpan(&next)
	a.setValue(a.keys.makeSpanKey(empty.end), nil)
	a.state.Spans.Count--
}

// summedPath is a current file.
type summedPath struct {
	path string
	FileSums
}

// splitSpan sums the files of whole, and stores them as spans. Those of a pending span beyond summingStepPaths stay pending.
func (a *applier) splitSpan(whole span) {
	upper := kv.GetPrefixEnd(a.keys.makeFileKey(""))
	if whole.end != "" {
		upper = a.keys.makeFileKey(whole.end)
	}
	var paths []summedPath
	var summary fileSummary
	remainder := span{isPending: true}
	for key, value := range kv.ScanRange(a.effects.Writes, a.keys.makeFileKey(whole.start), upper) {
		found := summedPath{path: string(key[kv.PrefixLength:])}
		if whole.isPending && len(paths) == summingStepPaths {
			remainder.start = findSeparator(paths[len(paths)-1].path, found.path)
			break
		}
		found.addFile(found.path, summary.decodeFile(value), 1)
		paths = append(paths, found)
	}
	if remainder.start != "" {
		whole.end = remainder.start
		a.storeSpan(&remainder)
	} else {
		a.state.Spans.Count--
		a.state.Spans.IsComplete = a.state.Spans.IsComplete || whole.isPending
	}
	a.storeSpans(whole.start, whole.end, paths)
}

// storeSpans divides paths at their shallowest boundary, so that a large directory usually consists of whole spans.
// Among equal boundaries it takes the one nearest to the middle.
func (a *applier) storeSpans(start, end string, paths []summedPath) {
	if len(paths) <= maxSpanPaths {
		stored := span{start: start, end: end, version: a.version}
		for index := range paths {
			stored.addPath(paths[index].path, paths[index].FileSums)
		}
		a.storeSpan(&stored)
		a.state.Spans.Count++
		return
	}
	middle := len(paths) / 2
	best, bestDepth := middle, countCommonDirectories(paths[middle-1].path, paths[middle].path)
	// The search is limited to one span's length, so that any number of paths takes linear time.
	for distance := 1; distance < min(middle, maxSpanPaths); distance++ {
		for _, index := range [...]int{middle - distance, middle + distance} {
			if depth := countCommonDirectories(paths[index-1].path, paths[index].path); depth < bestDepth {
				best, bestDepth = index, depth
			}
		}
	}
	separator := findSeparator(paths[best-1].path, paths[best].path)
	a.storeSpans(start, separator, paths[:best])
	a.storeSpans(separator, end, paths[best:])
}

func getCommonPrefix(first, second string) string {
	length := 0
	for length < min(len(first), len(second)) && first[length] == second[length] {
		length++
	}
	return first[:length]
}

func countCommonDirectories(first, second string) uint32 {
	return countSlashes(getCommonPrefix(first, second))
}

// findSeparator returns a path in (lower, upper]. That is the end of the largest directory which has lower and not upper, if any does.
func findSeparator(lower, upper string) string {
	commonLength := len(getCommonPrefix(lower, upper))
	if index := strings.IndexByte(lower[commonLength:], '/'); index >= 0 {
		end, _ := getPathPrefixEnd(lower[:commonLength+index+1])
		return end
	}
	return upper[:commonLength+1]
}

// checkSpanCount is the part of CheckCompleteness for spans.
func checkSpanCount(reader kv.Reader, keys keyBuilder, state *SpanState) error {
	if state.Count == 0 {
		return nil
	}
	return checkCount("spans of paths", countKeys(reader, keys.makeNumberKey(tagSpan)), state.Count)
}
