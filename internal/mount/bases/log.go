//go:build linux

package bases

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/mount/procfs"
)

const (
	// baseDirectoryName includes the version of the records, so that another release ignores them.
	baseDirectoryName = "bases-2"
	// markerSuffix and a version follow the log's name in that of a marker: the log lacks bases from that version on.
	markerSuffix = ".incomplete-"
	// logRetryInterval is the time between the attempts to rewrite a log after a failure.
	logRetryInterval = 10 * time.Second
)

// baseLog keeps a Table in the cache directory, because editors outlive a restart of the mount.
// It needs no sync, because none outlives a crash of the machine. A nil log keeps nothing.
//
// The file has a logHeader, and then a pathRecord for each change. Each begins with its length.
type baseLog struct {
	path, processSpace string
	logger             *slog.Logger
	// file is nil after a failure, which was at failedAt.
	file     *os.File
	failedAt time.Time
	// markedVersion is that of the last marker since then, if hasMarker.
	markedVersion uint64
	hasMarker     bool
	// baseCount includes the bases in outdated records.
	baseCount int
}

type logHeader struct {
	processSpace string
	evictions    []eviction
}

type eviction struct {
	key     evictedKey
	version uint64
}

// pathRecord replaces the earlier records of its key.
type pathRecord struct {
	key   pathKey
	bases []base
}

// LoadLog adds the bases that the previous mount of the same directory and allocation has left, and logs all later changes.
func (t *Table) LoadLog(cacheDirectory, mountPoint string, id cluster.AllocationID, logger *slog.Logger) {
	name := fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(mountPoint, "\x00", id)))
	path := filepath.Join(cacheDirectory, baseDirectoryName, name)
	t.log = &baseLog{path: path, processSpace: procfs.ReadProcessSpace(), logger: logger}
	records, err := os.ReadFile(t.log.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("the bases of the previous mount cannot be read; reload open files before saving them", "error", err)
	}
	var header logHeader
	if takeRecord(&records, &header) && header.processSpace == t.log.processSpace {
		for _, evicted := range header.evictions {
			t.evictedVersions[evicted.key] = evicted.version
		}
		// The call that an incomplete last record belongs to has not returned.
		for record := new(pathRecord); takeRecord(&records, record); record = new(pathRecord) {
			for i := range record.bases {
				b := &record.bases[i]
				if known := t.holders[b.holder.Process]; known != nil {
					known.minVersion, b.holder = min(known.minVersion, b.holder.minVersion), known
				}
				t.holders[b.holder.Process] = b.holder
			}
			t.setBases(record.key, record.bases)
		}
	}
	for _, markerPath := range t.log.listMarkers() {
		version, _ := strconv.ParseUint(markerPath[len(t.log.path+markerSuffix):], 10, 64) // 0 is the safe value.
		t.evictRunningProcesses(version)
	}
	t.sweepBases()
}

// evictRunningProcesses follows the loss of bases that any process may have had since version.
func (t *Table) evictRunningProcesses(version uint64) {
	identify := func(id int) procfs.Process { return procfs.IdentifyProcess(id, anyUserID) }
	t.recordEviction(evictedKey{process: identify(0)}, version)
	for _, lineage := range procfs.ReadAllLineages() {
		t.recordEviction(evictedKey{process: identify(lineage[0].ID)}, version)
		t.recordEviction(evictedKey{process: identify(lineage[0].SessionID), isSession: true}, version)
	}
}

// markUnloggedBases follows appendRecord. If the log has failed, an empty file, which needs no space, tells the next mount.
func (l *baseLog) markUnloggedBases(bases []base) {
	if l == nil || l.file != nil {
		return
	}
	for _, b := range bases {
		if version := b.holder.minVersion; !b.isHint() && (!l.hasMarker || version < l.markedVersion) {
			l.markedVersion, l.hasMarker = version, os.WriteFile(l.path+markerSuffix+strconv.FormatUint(version, 10), nil, 0o600) == nil
		}
	}
}

func (l *baseLog) listMarkers() (paths []string) {
	names, _ := os.ReadDir(filepath.Dir(l.path)) // Without the directory there is none.
	for _, name := range names {
		if path := filepath.Join(filepath.Dir(l.path), name.Name()); strings.HasPrefix(path, l.path+markerSuffix) {
			paths = append(paths, path)
		}
	}
	return paths
}

// CloseLog runs when the mount stops. It deletes a log that no process can use.
func (t *Table) CloseLog() {
	l := t.log
	if t.log = nil; l == nil {
		return
	}
	if t.sweepBases(); t.baseCount == 0 && len(t.evictedVersions) == 0 && !l.isReplaced() {
		_ = os.Remove(l.path) // The next mount can read it too.
	}
	l.closeFile()
}

// isReplaced reports whether the next mount of the directory has started, which it may before this process ends.
func (l *baseLog) isReplaced() bool {
	own, ownErr := l.file.Stat()
	named, err := os.Stat(l.path)
	return ownErr == nil && err == nil && !os.SameFile(own, named)
}

func takeRecord(records *[]byte, value codec.Value) (isComplete bool) {
	length, headerSize := binary.Uvarint(*records)
	if headerSize <= 0 || length > uint64(len(*records)-headerSize) {
		return false
	}
	record := (*records)[headerSize:][:length]
	*records = (*records)[headerSize+len(record):]
	return codec.Decode(record, value) == nil
}

func encodeRecord(value codec.Value) []byte {
	record := codec.Encode(value)
	return append(binary.AppendUvarint(nil, uint64(len(record))), record...)
}

func (l *baseLog) appendRecord(key pathKey, bases []base) {
	if l == nil || l.file == nil {
		return
	}
	l.baseCount += max(len(bases), 1)
	if _, err := l.file.Write(encodeRecord(&pathRecord{key, bases})); err != nil {
		l.recordFailure(err)
	}
}

func (l *baseLog) needsRewrite(baseCount int) bool {
	if l != nil && l.file == nil {
		return time.Since(l.failedAt) > logRetryInterval
	}
	return l != nil && l.baseCount > 4*max(baseCount, minSweptCount)
}

func (l *baseLog) rewriteLog(t *Table) {
	if l == nil {
		return
	}
	if l.isReplaced() {
		l.closeFile()
		t.log = nil
		return
	}
	_ = os.MkdirAll(filepath.Dir(l.path), 0o700) // The creation reports its failure.
	file, err := os.OpenFile(l.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		l.recordFailure(err)
		return
	}
	l.closeFile()
	l.file, l.baseCount = file, t.baseCount
	header, writer := logHeader{processSpace: l.processSpace}, bufio.NewWriter(file)
	for key, version := range t.evictedVersions {
		header.evictions = append(header.evictions, eviction{key, version})
	}
	_, _ = writer.Write(encodeRecord(&header)) // Flush returns the first error.
	for directory, names := range t.directories {
		for nameHash, bases := range names {
			_, _ = writer.Write(encodeRecord(&pathRecord{pathKey{directory, nameHash}, bases}))
		}
	}
	if err = writer.Flush(); err == nil {
		err = os.Rename(file.Name(), l.path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next rewrite replaces it.
		l.recordFailure(err)
		return
	}
	l.hasMarker = false
	for _, markerPath := range l.listMarkers() {
		_ = os.Remove(markerPath) // One that stays only causes conflicts.
	}
}

// recordFailure lets the mount continue, because the table in memory is complete.
func (l *baseLog) recordFailure(err error) {
	if l.failedAt.IsZero() {
		l.logger.Error("the cache directory takes no bases, so a restart of the mount can cause false conflicts", "error", err)
	}
	l.closeFile()
	l.failedAt = time.Now()
}

func (l *baseLog) closeFile() {
	if l.file != nil {
		_ = l.file.Close() // Each write has reported its error.
		l.file = nil
	}
}

// Code implements codec.Value.
func (h *logHeader) Code(c *codec.Codec) {
	c.String(&h.processSpace)
	codec.Slice(c, &h.evictions, func(evicted *eviction, c *codec.Codec) {
		codeProcess(&evicted.key.process, c)
		c.Bool(&evicted.key.isSession)
		codec.Uint(c, &evicted.version)
	})
}

// Code implements codec.Value.
func (r *pathRecord) Code(c *codec.Codec) {
	codePathKey(&r.key, c)
	codec.Slice(c, &r.bases, codeBase)
	// The records of release 0.2.0 end here.
	if c.HasTrailingFields(slices.ContainsFunc(r.bases, func(b base) bool { return b.move != nil })) {
		for i := range r.bases {
			codec.Optional(c, &r.bases[i].move, func(m *move, c *codec.Codec) {
				codePathKey(&m.source, c)
				c.Bool(&m.mayBeTemporary)
			})
			if c.IsDecoding() && r.bases[i].move != nil {
				r.bases[i].state = stateMoved
			}
		}
	}
}

func codePathKey(key *pathKey, c *codec.Codec) {
	c.String(&key.directory)
	c.Fixed64(&key.nameHash)
}

func codeBase(b *base, c *codec.Codec) {
	if c.IsDecoding() {
		b.holder = new(baseHolder)
	}
	codeProcess(&b.holder.Process, c)
	codeProcess(&b.holder.session, c)
	codec.Slice(c, &b.holder.lineage, codeProcess)
	codec.Int(c, &b.holder.sessionDepth)
	codec.Uint(c, &b.holder.minVersion)
	codec.Uint(c, &b.stamp.FileID)
	codec.Uint(c, &b.stamp.ContentVersion)
	codec.Optional(c, &b.origin, func(origin *Origin, c *codec.Codec) {
		startedAt := origin.StartedAt.UnixNano()
		if codec.Int(c, &startedAt); c.IsDecoding() {
			origin.StartedAt = time.Unix(0, startedAt)
		}
		codec.Uint(c, &origin.MinVersion)
		c.Bool(&origin.IsMoved)
	})
	codec.Uint(c, &b.extendedVersion)
	codec.Int(c, &b.scope)
	codec.Uint(c, &b.removal)
	failure := uint32(b.failure)
	codec.Uint(c, &failure)
	b.failure = syscall.Errno(failure)
	c.Bool(&b.isFailureInherited)
	codeState(b, c)
	if depth := b.holder.sessionDepth; depth < 1 || depth > len(b.holder.lineage) || b.scope < sessionScope || int(b.scope) > depth {
		c.Fail("base has scope %d, session depth %d and %d relatives", b.scope, depth, len(b.holder.lineage))
	}
}

// codeState uses the flags of release 0.2.0. stateMoved follows from the move at the end of the record.
func codeState(b *base, c *codec.Codec) {
	isHint, hasRead, isRedirected := b.isHint(), b.hasRead(), b.state == stateRedirected
	c.Bool(&isHint)
	c.Bool(&hasRead)
	c.Bool(&b.isSaver)
	c.Bool(&isRedirected)
	switch {
	case !c.IsDecoding():
	case isHint:
		b.state = stateHint
	case hasRead:
		b.state = stateRead
	case isRedirected:
		b.state = stateRedirected
	default:
		b.state = stateWritten
	}
}

func codeProcess(p *procfs.Process, c *codec.Codec) {
	codec.Int(c, &p.ID)
	codec.Uint(c, &p.Instance)
	codec.Uint(c, &p.UserID)
}
