package history

import (
	"crypto/md5"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// model is a naive state machine: it keeps a full copy of the files for each
// version, and finds references by reachability. All uploads have the same ID.
type model struct {
	// versions has the files of each version up to the parent of the current batch.
	versions []map[string]File
	files    map[string]File
	uploads  map[string][]Attribute
	// uploadVersions has the last version that changed each upload.
	uploadVersions map[string]uint64
	parts          map[partAddress]File
	// usedBlobs has each blob that was named or aborted.
	usedBlobs map[cluster.UniqueID]bool
	results   map[cluster.UniqueID]Result
	// writers has, for each path that the current batch changed, the last operation that did.
	writers map[string]cluster.UniqueID
	// aborted lists the aborts of the current batch that release a blob.
	aborted []cluster.UniqueID
	// checkedPaths lists the writes of the current operation that may conflict.
	checkedPaths []string
	// snapshots has the deleted ones too.
	snapshots []modelSnapshot
	// locks is in the order of the last requests, and is never modified.
	locks []modelLock

	settings                                  Settings
	horizon, prunedVersion, lastChangeVersion uint64
	operation                                 *Operation
}

type partAddress struct {
	path   string
	number uint32
}

func newModel() *model {
	return &model{
		versions: []map[string]File{{}}, files: map[string]File{}, uploads: map[string][]Attribute{}, parts: map[partAddress]File{},
		usedBlobs: map[cluster.UniqueID]bool{}, results: map[cluster.UniqueID]Result{}, uploadVersions: map[string]uint64{},
	}
}

func (m *model) clone() *model {
	clone := *m
	clone.versions, clone.aborted = slices.Clip(m.versions), slices.Clip(m.aborted)
	clone.files, clone.uploads, clone.parts = maps.Clone(m.files), maps.Clone(m.uploads), maps.Clone(m.parts)
	clone.usedBlobs, clone.results, clone.writers = maps.Clone(m.usedBlobs), maps.Clone(m.results), maps.Clone(m.writers)
	clone.uploadVersions, clone.snapshots = maps.Clone(m.uploadVersions), slices.Clone(m.snapshots)
	return &clone
}

func (m *model) getBatchVersion() uint64 { return uint64(len(m.versions)) }

// collectReferences maps each referenced blob to whether a current file or a part refers to it.
func (m *model) collectReferences() map[cluster.UniqueID]bool {
	references := map[cluster.UniqueID]bool{}
	addFile := func(file File, isCurrent bool) {
		for _, extent := range file.Extents {
			if !extent.IsHole() {
				references[extent.Blob.ID] = isCurrent
			}
		}
	}
	for _, files := range m.listReadableVersions() {
		for _, file := range files {
			addFile(file, false)
		}
	}
	for _, file := range m.getCurrentFiles() {
		addFile(file, true)
	}
	return references
}

func (m *model) getCurrentFiles() []File {
	return slices.AppendSeq(slices.Collect(maps.Values(m.files)), maps.Values(m.parts))
}

func (m *model) getUsedBytes() (usedBytes int64) {
	for _, file := range m.getCurrentFiles() {
		usedBytes += file.Size
	}
	return usedBytes
}

// applyBatch returns the Status, Version, Duplicate and Superseded of each result.
func (m *model) applyBatch(batch *SealedBatch) []Result {
	m.writers, m.aborted = map[string]cluster.UniqueID{}, nil
	results, prunedVersion := make([]Result, len(batch.Operations)), m.prunedVersion
	isFirst := make([]bool, len(results))
	for i := range batch.Operations {
		m.operation = &batch.Operations[i]
		recorded, found := m.results[m.operation.ID]
		switch {
		case found && recorded.Version == batch.Version:
		case m.operation.KnownVersion < prunedVersion:
			m.results[m.operation.ID], isFirst[i] = Result{Status: StatusStale, Version: batch.Version}, true
		case !found:
			status := m.applyOperation()
			m.results[m.operation.ID], isFirst[i] = Result{Status: status, Version: batch.Version}, true
		}
	}
	for i, operation := range batch.Operations {
		results[i] = m.results[operation.ID]
		results[i].Duplicate = !isFirst[i]
	}
	m.versions = append(m.versions, maps.Clone(m.files))
	return results
}

func (m *model) applyOperation() Status {
	for _, condition := range m.operation.Conditions {
		file, found := m.files[condition.Path]
		if !map[ConditionKind]bool{
			ConditionLease:             m.hasLease(condition),
			ConditionAbsent:            !found,
			ConditionPresent:           found,
			ConditionVersion:           found && file.Version == condition.Version && file.Version < m.getBatchVersion(),
			ConditionETag:              found && file.ETag == condition.ETag,
			ConditionAllocationVersion: m.lastChangeVersion <= condition.Version && condition.Version < m.getBatchVersion(),
		}[condition.Kind] {
			return StatusConditionFailed
		}
	}
	next := m.clone()
	next.checkedPaths = nil
	for _, change := range m.operation.Changes {
		if status := next.applyChange(change); status != StatusOK {
			return status
		}
	}
	if m.hasConflict(next) {
		return StatusConflict
	}
	if quota := next.settings.QuotaBytes; quota > 0 && next.getUsedBytes() > quota && next.getUsedBytes() > m.getUsedBytes() {
		return StatusQuotaExceeded
	}
	*m = *next
	return StatusOK
}

// hasConflict reports whether the operation that led from m to next has replaced a write above its base version.
func (m *model) hasConflict(next *model) bool {
	base := m.operation.BaseVersion
	return base < m.getBatchVersion() && slices.ContainsFunc(next.checkedPaths, func(path string) bool {
		if current, found := m.files[path]; found {
			final, isPresent := next.files[path]
			hasSameContent := (final.Digest.IsSet() && final.Digest == current.Digest) || slices.Equal(final.Extents, current.Extents)
			isSame := isPresent && hasSameContent && final.ETag == current.ETag && slices.Equal(final.Attributes, current.Attributes)
			return current.Version > base && !isSame
		}
		_, isWritten := m.writers[path]
		return isWritten || slices.ContainsFunc(m.versions[base:], func(files map[string]File) bool {
			_, found := files[path]
			return found
		})
	})
}

// writeFiles sets the paths of writes, and deletes those with a nil file.
func (m *model) writeFiles(writes map[string]*File) Status {
	for path, file := range writes {
		isGuard := func(condition Condition) bool {
			return condition.Path == path || condition.Kind == ConditionAllocationVersion
		}
		if !m.settings.LastWriterWins && !slices.ContainsFunc(m.operation.Conditions, isGuard) {
			m.checkedPaths = append(m.checkedPaths, path)
		}
		_, hasFile := m.files[path]
		if writer, found := m.writers[path]; found && hasFile && writer != m.operation.ID {
			m.results[writer] = Result{Version: m.getBatchVersion(), Superseded: true}
		}
		m.writers[path], m.lastChangeVersion = m.operation.ID, m.getBatchVersion()
		delete(m.files, path)
		if file != nil {
			file.Version = m.getBatchVersion()
			m.files[path] = *file
		}
	}
	return StatusOK
}

func matchesPath(change Change, pattern, path string) bool {
	return path == pattern || (changeKinds[change.Kind].isPrefix && strings.HasPrefix(path, pattern))
}

func (m *model) isReferenced(id cluster.UniqueID) bool {
	_, found := m.collectReferences()[id]
	return found
}

// createFile returns nil if the content names an aborted blob.
func (m *model) createFile(change Change) *File {
	file := &File{Size: change.Content.Size, ETag: change.Content.ETag, Digest: change.Content.Digest, Attributes: change.Attributes}
	blobs := change.Content.Staged
	if change.Content.IsInline() {
		blobs = []Blob{{ID: change.Content.Inline, Size: file.Size}}
	}
	for _, blob := range blobs {
		if m.usedBlobs[blob.ID] && !m.isReferenced(blob.ID) {
			return nil
		}
		m.usedBlobs[blob.ID] = true
		file.Extents = append(file.Extents, Extent{Blob: blob, Length: blob.Size})
	}
	return file
}

func (m *model) applyChange(change Change) Status {
	switch change.Kind {
	case ChangePut:
		if file := m.createFile(change); file != nil {
			return m.writeFiles(map[string]*File{change.Path: file})
		}
		return StatusBlobAborted
	case ChangeCopy, ChangeCopyVersion:
		return m.copyFile(change)
	case ChangeWriteRanges:
		return m.writeRanges(change)
	case ChangeSetLock:
		return m.setLock(change.Lock)
	case ChangeCreateSnapshot, ChangeDeleteSnapshot:
		return m.changeSnapshot(change)
	case ChangeDelete, ChangeDeletePrefix:
		return m.moveFiles(change, change.Path, false)
	case ChangeRename, ChangeRenamePrefix:
		return m.moveFiles(change, change.Source, true)
	case ChangeRestore, ChangeRestorePrefix:
		return m.restoreFiles(change)
	case ChangeAbortBlob:
		m.usedBlobs[change.Blob] = true
		if !m.isReferenced(change.Blob) {
			m.aborted = append(m.aborted, change.Blob)
		}
	case ChangeSettings:
		m.settings = Settings{LastWriterWins: *change.Settings.LastWriterWins, QuotaBytes: *change.Settings.QuotaBytes}
	case ChangePrune:
		m.horizon = max(m.horizon, min(change.Version, m.getBatchVersion()-1))
		m.prunedVersion = min(m.horizon, max(m.getBatchVersion(), RetainedRecords)-RetainedRecords)
	default:
		return m.changeUpload(change)
	}
	return StatusOK
}

func (m *model) copyFile(change Change) Status {
	files := m.files
	if change.Kind == ChangeCopyVersion {
		if status := m.checkVersion(change.Version); status != StatusOK {
			return status
		}
		files = m.versions[change.Version]
	}
	file, found := files[change.Source]
	if !found {
		return StatusNotFound
	}
	if change.ReplaceAttributes {
		file.Attributes = change.Attributes
	}
	return m.writeFiles(map[string]*File{change.Path: &file})
}

func (m *model) moveFiles(change Change, source string, isRename bool) Status {
	deletions, creations := map[string]*File{}, map[string]*File{}
	for path, file := range m.files {
		if matchesPath(change, source, path) {
			deletions[path], creations[change.Path+path[len(source):]] = nil, &file
		}
	}
	if len(deletions) == 0 && !change.IgnoreAbsent {
		return StatusNotFound
	}
	if _, hasEmptyPath := creations[""]; hasEmptyPath && isRename {
		return StatusInvalidPath
	}
	if status := m.writeFiles(deletions); status != StatusOK || !isRename {
		return status
	}
	return m.writeFiles(creations)
}

func (m *model) checkVersion(version uint64) Status {
	if version < m.horizon && !slices.Contains(m.listPinnedVersions(), version) {
		return StatusVersionPruned
	}
	if version >= m.getBatchVersion() {
		return StatusVersionInFuture
	}
	return StatusOK
}

func (m *model) restoreFiles(change Change) Status {
	if status := m.checkVersion(change.Version); status != StatusOK {
		return status
	}
	writes := map[string]*File{}
	for path := range m.files {
		writes[path] = nil
	}
	for path, file := range m.versions[change.Version] {
		writes[path] = &file
	}
	maps.DeleteFunc(writes, func(path string, past *File) bool {
		isUnchanged := past != nil && m.files[path].Version == past.Version
		return !matchesPath(change, change.Path, path) || (isUnchanged && change.Kind == ChangeRestorePrefix)
	})
	if len(writes) == 0 && change.Kind == ChangeRestore {
		return StatusNotFound
	}
	return m.writeFiles(writes)
}

func (m *model) changeUpload(change Change) Status {
	attributes, found := m.uploads[change.Path]
	switch {
	case change.Kind == ChangeCreateUpload && found:
		return StatusConflict
	case change.Kind == ChangeCreateUpload:
		m.uploads[change.Path], m.uploadVersions[change.Path] = change.Attributes, m.getBatchVersion()
		return StatusOK
	case !found:
		return StatusNoSuchUpload
	case change.Kind == ChangePutPart || change.Kind == ChangeCopyPart:
		m.uploadVersions[change.Path] = m.getBatchVersion()
		return m.setPart(change)
	case change.Kind == ChangeAbortUpload && change.Version != 0 && m.uploadVersions[change.Path] > change.Version:
		return StatusConflict
	case change.Kind == ChangeCompleteUpload:
		if status := m.completeUpload(change, attributes); status != StatusOK {
			return status
		}
	}
	delete(m.uploads, change.Path)
	maps.DeleteFunc(m.parts, func(address partAddress, _ File) bool { return address.path == change.Path })
	return StatusOK
}

func (m *model) setPart(change Change) Status {
	part := m.createFile(change)
	if part == nil {
		return StatusBlobAborted
	}
	if change.Kind == ChangeCopyPart {
		source, found := m.files[change.Source]
		if !found {
			return StatusNotFound
		}
		part.Size = change.Length
		if change.Length == ToEnd {
			part.Size = source.Size - change.Offset
		}
		if part.Size < 0 || change.Offset+part.Size > source.Size {
			return StatusInvalidRange
		}
		part.Digest = deriveRangeDigest(&source, change.Offset, part.Size)
		part.ETag, part.Extents = deriveRangeETag(&source, change.Offset, part.Size), SliceExtents(source.Extents, change.Offset, part.Size)
	}
	m.parts[partAddress{change.Path, change.PartNumber}] = *part
	return StatusOK
}

func (m *model) completeUpload(change Change, attributes []Attribute) Status {
	file := &File{Attributes: attributes}
	if change.Attributes != nil {
		file.Attributes = change.Attributes
	}
	var digests []byte
	var contentDigests []ContentDigest
	for i, listed := range change.Parts {
		part := m.parts[partAddress{change.Path, listed.Number}]
		if part.ETag != listed.ETag {
			return StatusInvalidPart
		}
		if i+1 < len(change.Parts) && part.Size < MinPartSize {
			return StatusPartTooSmall
		}
		file.Size, file.Extents, digests = file.Size+part.Size, slices.Concat(file.Extents,
			part.Extents), slices.Concat(digests, part.ETag.MD5[:])
		contentDigests = append(contentDigests, part.Digest)
	}
	file.Digest = CombineDigests(contentDigests)
	file.ETag = ETag{MD5: md5.Sum(digests), PartCount: uint32(len(change.Parts))}
	return m.writeFiles(map[string]*File{change.Path: file})
}

// answerQuery supports QueryFile and QueryList.
func (m *model) answerQuery(query Query) *Answer {
	answer, files := &Answer{Version: m.getBatchVersion() - 1}, m.files
	if query.AtVersion {
		answer.Status = m.checkVersion(query.Version)
		if answer.Status != StatusOK {
			return answer
		}
		files = m.versions[query.Version]
	}
	if query.Kind == QueryList {
		answer.Entries = listModelFiles(files, query)
		answer.Truncated = query.Limit > 0 && len(answer.Entries) > int(query.Limit)
		if answer.Truncated {
			answer.Entries = answer.Entries[:query.Limit]
		}
	} else if file, found := files[query.Path]; found {
		answer.File = &file
	} else {
		answer.Status = StatusNotFound
	}
	return answer
}

func listModelFiles(files map[string]File, query Query) (entries []Entry) {
	for _, path := range slices.Sorted(maps.Keys(files)) {
		remainder, matches := strings.CutPrefix(path, query.Path)
		entry := Entry{Path: path, File: files[path]}
		entry.File.Extents = nil
		if index := strings.Index(remainder, query.Delimiter); query.Delimiter != "" && index >= 0 {
			entry = Entry{Path: query.Path + remainder[:index] + query.Delimiter, IsPrefix: true}
		}
		if matches && entry.Path > query.StartAfter {
			entries = append(entries, entry)
		}
	}
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Path == b.Path })
}
