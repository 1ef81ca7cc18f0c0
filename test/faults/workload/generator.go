package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// inlineLimit is the documented size up to which a file is not staged.
	inlineLimit = 256 << 10
	// maxValueSize needs three stripes.
	maxValueSize = 3300 << 10
	// partSize is S3's minimum for each part but the last.
	partSize = 5 << 20
	// The range of large values starts among the inline files, and ends beyond the read-ahead of 8 stripes.
	minLargeSize, maxLargeSize = 64 << 10, 16 << 20
	// maxTransferCancelDelay is about the time of a large transfer.
	maxTransferCancelDelay = 100 * time.Millisecond
)

// Each kind is drawn in proportion to its number of occurrences.
var (
	s3Reads      = []record.Kind{record.KindGet, record.KindGet, record.KindGet, record.KindGetRange, record.KindStat, record.KindList}
	nativeReads  = append([]record.Kind{record.KindGetVersion, record.KindList}, s3Reads...)
	s3Writes     = []record.Kind{record.KindPut, record.KindPut, record.KindPut, record.KindPut, record.KindDelete, record.KindCopy}
	nativeWrites = append([]record.Kind{record.KindRename, record.KindBatch, record.KindBatch, record.KindRestore}, s3Writes...)
)

// generator draws the requests of one worker.
type generator struct {
	random *rand.Rand
	isS3   bool
	// largePercent is Config.LargePercent.
	largePercent uint
	// knownFiles has what the worker last read in knownDirectory, for conditions and ranges.
	knownFiles     [record.PathCount]record.File
	knownDirectory record.Directory
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (g *generator) drawChance(probability float64) bool { return g.random.Float64() < probability }

// drawPath favours the low indexes: path 0 gets 44% of the requests.
func (g *generator) drawPath() int {
	return min(g.random.IntN(record.PathCount), g.random.IntN(record.PathCount))
}

func (g *generator) noteResponse(request *record.Request, response *record.Response) {
	if request.Directory == g.knownDirectory {
		for _, file := range response.Files {
			g.knownFiles[file.Path] = file
		}
	}
}

func (g *generator) drawRequest(directory record.Directory, isWrite bool) *record.Request {
	if directory != g.knownDirectory {
		g.knownDirectory, g.knownFiles = directory, [record.PathCount]record.File{}
	}
	request := &record.Request{Directory: directory}
	if isWrite {
		g.drawWrite(request)
	} else {
		g.drawRead(request)
	}
	if g.largePercent > 0 && g.isLargeTransfer(request) && g.drawChance(0.2) {
		request.CancelAfter = time.Duration(g.drawLogUniform(int64(time.Millisecond), int64(maxTransferCancelDelay)))
	}
	return request
}

// isLargeTransfer reports whether request sends a large value, or is expected to receive one.
func (g *generator) isLargeTransfer(request *record.Request) bool {
	if request.IsWrite() {
		return request.Changes[0].Value.Size >= minLargeSize
	}
	return (request.Kind == record.KindGet || request.Kind == record.KindGetRange) && g.knownFiles[request.Path].Size >= minLargeSize
}

func (g *generator) drawLogUniform(minimum, maximum int64) int64 {
	return int64(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.random.Float64()))
}

// drawIsLarge consumes no random number without largePercent, so the seeds of such runs keep their requests.
func (g *generator) drawIsLarge() bool {
	return g.largePercent > 0 && g.random.UintN(100) < g.largePercent
}

func (g *generator) drawKind(nativeKinds, s3Kinds []record.Kind) record.Kind {
	if g.isS3 {
		return drawElement(g.random, s3Kinds)
	}
	return drawElement(g.random, nativeKinds)
}

func (g *generator) drawRead(request *record.Request) {
	request.Kind, request.Path = g.drawKind(nativeReads, s3Reads), g.drawPath()
	if request.Kind == record.KindGetRange {
		size := max(g.knownFiles[request.Path].Size, 64)
		request.Offset, request.Length = g.random.Int64N(size), 2*wordSize+g.random.Int64N(size)
	}
}

func (g *generator) drawWrite(request *record.Request) {
	request.Kind = g.drawKind(nativeWrites, s3Writes)
	if request.Kind == record.KindPut && g.drawChance(0.04) {
		request.Kind = record.KindMultipart
	}
	firstPath := g.drawPath()
	paths := g.random.Perm(record.PathCount)
	for index := range paths {
		if paths[index] == firstPath {
			paths[0], paths[index] = firstPath, paths[0]
		}
	}
	if request.Kind == record.KindRestore {
		// Other workers have usually replaced the file that this one last read.
		if known := g.knownFiles[firstPath]; known.Version != 0 {
			request.Changes = []record.Change{makeRestoreChange(known)}
			return
		}
		request.Kind = record.KindPut
	}
	request.Changes = []record.Change{g.drawChange(request.Kind, paths)}
	conditionPaths := paths[:1]
	switch request.Kind {
	case record.KindRename, record.KindCopy:
		if !g.isS3 {
			conditionPaths = paths[:2]
		}
	case record.KindBatch:
		secondKind := drawElement(g.random, []record.Kind{record.KindPut, record.KindPut, record.KindDelete, record.KindRename, record.KindCopy})
		request.Changes = []record.Change{g.drawChange(record.KindPut, paths), g.drawChange(secondKind, paths[1:])}
		conditionPaths = []int{paths[0], paths[3]}
	}
	for _, path := range conditionPaths {
		if g.drawChance(0.3) {
			request.Conditions = append(request.Conditions, g.drawCondition(request.Kind, path))
		}
	}
	if !g.isS3 && g.drawChance(0.005) {
		request.CancelAfter = time.Duration(1+g.random.IntN(3000)) * time.Microsecond
	}
}

func makeRestoreChange(file record.File) record.Change {
	return record.Change{Kind: record.KindRestore, Path: file.Path, Value: file.Value, Version: file.Version}
}

// drawChange returns a change of paths[0]. The source of a rename or a copy is paths[1].
func (g *generator) drawChange(kind record.Kind, paths []int) record.Change {
	change := record.Change{Kind: kind, Path: paths[0]}
	switch kind {
	case record.KindPut:
		change.Value = g.drawValue()
	case record.KindDelete:
		change.IgnoreMissing = g.isS3 || g.drawChance(0.5)
	case record.KindMultipart:
		size := 2*wordSize + g.random.Int64N(8<<10)
		if g.drawChance(0.005) || g.drawIsLarge() {
			size += partSize
		}
		change.Kind, change.Value = record.KindPut, makeValue(drawSeed(), size, true)
	case record.KindRename, record.KindCopy:
		change.Source = paths[1]
	}
	return change
}

// drawValue keeps staged files rare by default, so that an hour's data fits on one disk.
func (g *generator) drawValue() record.Value {
	var size int64
	switch class := g.random.IntN(1000); {
	case g.drawIsLarge():
		size = g.drawLogUniform(minLargeSize, maxLargeSize)
	case class < 1:
		size = inlineLimit + 1 + g.random.Int64N(maxValueSize-inlineLimit)
	case class < 5:
		size = inlineLimit + 1 + g.random.Int64N(inlineLimit/4)
	case class < 8:
		size = inlineLimit - g.random.Int64N(inlineLimit-2*wordSize)
	case class < 15:
		size = 0
	default:
		size = 2*wordSize + g.random.Int64N(1024)
	}
	return makeValue(drawSeed(), size, size > inlineLimit && !g.isS3 && g.drawChance(0.5))
}

// drawSeed does not use a generator's source, because a restarted client must not repeat its values.
func drawSeed() uint64 { return rand.Uint64() | 1 }

func (g *generator) drawCondition(kind record.Kind, path int) record.Condition {
	known := g.knownFiles[path]
	switch choice := g.random.IntN(8); {
	case choice < 2 && kind != record.KindDelete:
		return record.Condition{Kind: record.IfAbsent, Path: path}
	case choice < 3 || known.ID == 0 || isOpaque(known.ID): // Two opaque values may share an ID, but not an ETag.
		return record.Condition{Kind: record.IfExists, Path: path}
	case choice < 6 && known.Version != 0:
		return record.Condition{Kind: record.IfVersion, Path: path, ValueID: known.ID, Version: known.Version}
	default:
		return record.Condition{Kind: record.IfETag, Path: path, ValueID: known.ID, ETag: known.ETag}
	}
}
