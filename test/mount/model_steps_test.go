//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

// There are few names, so that workers meet. The first directory name is free at the start.
var directoryNames, fileNames = []string{"a", "b", "c"}, []string{"x", "y"}

// patchSize is the least size of a file, and the part that a change in place overwrites.
const patchSize = 12

func (m *model) runStep() {
	w := m.workers[m.random.IntN(len(m.workers))]
	if w.task != nil {
		w.task.runNextStep()
	} else {
		steps := []func(*worker, string){
			m.readFile, m.readFile, m.readOnOneMount, m.listDirectory, m.readAfterListing, m.readAfterListing,
			m.beginOverwrite, m.beginOverwrite, m.overwriteFile, m.overwriteFile, m.overwriteOnOneMount, m.saveByRename, m.saveByRename,
			m.appendRecord, m.beginAppend, m.beginAppend, m.beginMapping, m.beginLockedEdit, m.beginLockedEdit, m.beginLockedEdit,
			m.beginRemovalInDirectory, m.removeFile, m.renameFile, m.renameDirectory, m.injectFault,
			m.beginOtherLocks, m.beginOtherLocks, m.saveWithBackups, m.saveWithBackups, m.saveBesidePreview, m.saveAfterDeletion,
			m.readAfterLookup, m.readAfterLookup, m.changeDuringScan, m.createTakenName,
		}
		steps[m.random.IntN(len(steps))](w, m.drawPath())
	}
	m.checkStoredFiles()
}

func (m *model) finishTask(w *worker) {
	for w.task != nil {
		w.task.runNextStep()
		m.checkStoredFiles()
	}
}

func (m *model) drawPath() string {
	names := slices.Sorted(maps.Keys(m.directories))
	return names[m.random.IntN(len(names))] + "/" + fileNames[m.random.IntN(len(fileNames))]
}

// runOnOtherMount lets an idle worker of the mount that w does not use run one of steps, if there is such a worker.
func (m *model) runOnOtherMount(w *worker, path string, steps ...func(*worker, string)) {
	idle := slices.DeleteFunc(slices.Clone(m.workers), func(other *worker) bool {
		return other.mountIndex == w.mountIndex || other.task != nil
	})
	if len(idle) > 0 {
		steps[m.random.IntN(len(steps))](idle[m.random.IntN(len(idle))], path)
	}
}

// drawContent returns lines that no other content has.
func (m *model) drawContent(maxSize int) string {
	return strings.Repeat(fmt.Sprintf("%011d\n", len(m.trace)), 1+m.random.IntN(maxSize/patchSize))
}

func (m *model) drawFileContent() string {
	return m.drawContent([]int{100, 100, 10_000, 400_000}[m.random.IntN(4)])
}

// findLocalTask returns a task on the mount of w that uses path, or its file. Such processes share their unsaved changes.
func (m *model) findLocalTask(w *worker, path string) (*worker, *task) {
	for _, other := range m.workers {
		if t := other.task; t != nil && other.mountIndex == w.mountIndex && (t.path == path || t.file != nil && t.file == m.files[path]) {
			return other, t
		}
	}
	return nil, nil
}

func (m *model) isFree(w *worker, path string) bool {
	_, t := m.findLocalTask(w, path)
	return t == nil
}

func (m *model) beginTask(w *worker, path string, flags int) *task {
	m.requireCall(w, workerCall{Name: "open", Path: path, Flags: flags})
	w.task = &task{path: path, file: m.files[path], directory: m.directories[filepath.Dir(path)]}
	return w.task
}

func (m *model) endTask(w *worker) syscall.Errno {
	w.task = nil
	return m.runCall(w, workerCall{Name: "close"}).Errno
}

func (m *model) checkOpenFile(w *worker, path string) {
	m.T.Helper()
	m.checkRead(w, path, m.requireCall(w, workerCall{Name: "read"}).Data)
}

// getVersion returns 0 for an absent path.
func (m *model) getVersion(path string) int { return cmp.Or(m.files[path], new(modelFile)).version }

// checkSave requires that content is either stored at path, or kept as a conflict copy.
func (m *model) checkSave(w *worker, path string, file *modelFile, content string, isConflict bool, errno syscall.Errno) {
	m.T.Helper()
	if m.checkOutcome(isConflict, errno) {
		m.recordSave(w, path, cmp.Or(file, new(modelFile)), content)
		w.bases[path] = m.lastVersion
		delete(w.isRefusedPath, path)
		return
	}
	m.requireContent(content, m.takeConflictCopy(w, path), "conflict copy")
}

func (m *model) readFile(w *worker, path string) {
	// A sibling's read of another mount's appends would count for the lock's holder, whose patch then is no conflict.
	if other, t := m.findLocalTask(w, path); t != nil && (!t.allowsReads || other == w.sibling && t.file != nil && t.file.locker == other) {
		return
	}
	call := workerCall{Name: []string{"readFile", "sendFile"}[m.random.IntN(2)], Path: path}
	if m.files[path] == nil {
		require.Equal(m.T, syscall.ENOENT, m.runCall(w, call).Errno)
	} else {
		m.checkRead(w, path, m.requireCall(w, call).Data)
	}
}

// readOnOneMount gives the workers of a mount equal bases.
func (m *model) readOnOneMount(w *worker, path string) {
	for _, other := range m.workers {
		if other.mountIndex == w.mountIndex && other.task == nil {
			m.readFile(other, path)
		}
	}
}

// overwriteOnOneMount lets the workers of a mount save in turn, of which only w has certainly read the file.
func (m *model) overwriteOnOneMount(w *worker, path string) {
	m.readFile(w, path)
	m.overwriteFile(w, path)
	for _, other := range m.workers {
		if other != w && other.mountIndex == w.mountIndex && other.task == nil {
			m.overwriteFile(other, path)
		}
	}
}

// readAfterListing reads a file that has changed while the kernel may have its name and its size cached.
func (m *model) readAfterListing(w *worker, path string) {
	m.listDirectory(w, path)
	m.runOnOtherMount(w, path, m.appendRecord, m.appendRecord, m.overwriteFile, m.saveByRename, m.removeFile)
	m.readFile(w, path)
}

// readAfterLookup lets an earlier call of w resolve the path. The later open must not use a read of that call.
func (m *model) readAfterLookup(w *worker, path string) {
	if m.files[path] == nil || !m.isFree(w, path) {
		return
	}
	opened := m.files[path]
	m.readFile(w, path)
	// After an eviction, the lookup reads the directory and the file at once.
	m.evictNames(w)
	m.requireCall(w, workerCall{Name: "open", Path: path, Flags: unix.O_PATH})
	m.runOnOtherMount(w, path, m.appendRecord, m.reloadAndOverwrite)
	if m.files[path] == opened && m.random.IntN(2) == 0 {
		m.checkRead(w, path, m.requireCall(w, workerCall{Name: "readResolvedFile"}).Data)
	} else {
		m.readFile(w, path)
	}
	m.requireCall(w, workerCall{Name: "close"})
}

// changeDuringScan lets w stat enough names to get the attributes of a listing. That must hide no file, and outdate no other call.
func (m *model) changeDuringScan(w *worker, path string) {
	const scanLength = 17
	if !m.isFree(w, path) {
		return
	}
	for index := range scanLength {
		require.Equal(m.T, syscall.ENOENT, m.runCall(w, workerCall{Name: "stat", Path: fmt.Sprint(path, "-", index)}).Errno)
	}
	m.listDirectory(w, path)
	m.evictNames(w)
	m.runOnOtherMount(w, path, m.appendRecord, m.overwriteFile, m.saveByRename, m.removeFile)
	if errno := m.runCall(w, workerCall{Name: "stat", Path: path}).Errno; m.files[path] != nil {
		require.Zero(m.T, errno)
	}
	steps := []func(*worker, string){m.readFile, m.overwriteFile, m.removeFile, m.listDirectory}
	steps[m.random.IntN(len(steps))](w, path)
}

// createTakenName creates a file exclusively, of which the mount may have no node.
func (m *model) createTakenName(w *worker, path string) {
	if m.files[path] != nil && m.isFree(w, path) {
		m.evictNames(w)
		require.Equal(m.T, syscall.EEXIST, m.runCall(w, workerCall{Name: "open", Path: path, Flags: os.O_WRONLY | os.O_CREATE | os.O_EXCL}).Errno)
	}
}

func (m *model) evictNames(w *worker) {
	m.trace = append(m.trace, w.name+": eviction")
	require.NoError(m.T, unix.Mount("", m.mounts[w.mountIndex].directory, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, ""))
}

// listDirectory also lets the kernel cache the names and sizes.
func (m *model) listDirectory(w *worker, path string) {
	directory := filepath.Dir(path)
	listed := m.requireCall(w, workerCall{Name: "list", Path: directory, Flags: []int{0, unix.O_NONBLOCK}[m.random.IntN(2)]}).Names
	require.Subset(m.T, fileNames, listed)
	for _, name := range fileNames {
		if path := directory + "/" + name; m.isFree(w, path) {
			require.Equal(m.T, m.files[path] != nil, slices.Contains(listed, name), path)
		}
	}
}

func (m *model) beginOverwrite(w *worker, path string) {
	if m.isFree(w, path) {
		m.openForOverwrite(w, path)
	}
}

// overwriteFile may overlap an append on the same mount, or another user's overwrite, whose close is then a conflict.
func (m *model) overwriteFile(w *worker, path string) {
	other, t := m.findLocalTask(w, path)
	mayOverlap := t != nil && t.path == path && t.file == m.files[path] && !t.isDisplaced &&
		(t.isAppend && other != w.sibling || t.allowsOtherUser && other.userID != w.userID && w.bases[path] != unknownVersion)
	if t == nil || mayOverlap {
		m.openForOverwrite(w, path)
		m.finishTask(w)
	}
}

func (m *model) openForOverwrite(w *worker, path string) {
	content, isOutdated, version := m.drawFileContent(), m.hasOutdatedBase(w, path), m.getVersion(path)
	t := m.beginTask(w, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	m.requireCall(w, workerCall{Name: "write", Data: content[:len(content)/2]})
	t.allowsOtherUser, t.runNextStep = true, func() {
		m.requireCall(w, workerCall{Name: "write", Data: content[len(content)/2:]})
		if m.random.IntN(4) == 0 && m.files[t.path] != nil && !t.isDisplaced {
			m.requireContent(content, m.requireCall(w, workerCall{Name: "readFile", Path: t.path}).Data, "unsaved content")
			w.bases[t.path] = unknownVersion
		}
		m.checkSave(w, t.path, t.file, content, isOutdated || m.getVersion(t.path) != version, m.endTask(w))
	}
}

// writeTemporaryFile returns the first error of a write or the close.
func (m *model) writeTemporaryFile(w *worker, path, content string) (temporaryPath string, _ syscall.Errno) {
	temporaryPath = fmt.Sprint(path, ".", len(m.trace))
	m.beginTask(w, temporaryPath, os.O_WRONLY|os.O_CREATE|[]int{os.O_EXCL, os.O_TRUNC}[m.random.IntN(2)])
	return temporaryPath, cmp.Or(m.runCall(w, workerCall{Name: "write", Data: content}).Errno, m.endTask(w))
}

// saveByRename may let another mount save path while the temporary file exists, and may rename that file twice.
func (m *model) saveByRename(w *worker, path string) {
	if !m.isFree(w, path) {
		return
	}
	content, version := m.drawFileContent(), m.getVersion(path)
	temporaryPath, errno := m.writeTemporaryFile(w, path, content)
	require.Zero(m.T, errno)
	if m.files[temporaryPath] = (&modelFile{content: content}); m.random.IntN(3) == 0 {
		m.runOnOtherMount(w, path, m.overwriteFile, m.appendRecord)
	}
	if delete(m.files, temporaryPath); m.random.IntN(3) == 0 {
		m.requireCall(w, workerCall{Name: "rename", Path: temporaryPath, Target: temporaryPath + "~"})
		temporaryPath += "~"
	}
	isConflict := m.hasOutdatedBase(w, path) || w.bases[path] == 0 && m.getVersion(path) != version
	if errno = m.runCall(w, workerCall{Name: "rename", Path: temporaryPath, Target: path}).Errno; errno != 0 {
		m.requireCall(w, workerCall{Name: "unlink", Path: temporaryPath})
		w.bases[path] = cmp.Or(w.bases[path], refusedVersion)
	}
	m.checkSave(w, path, nil, content, isConflict, errno)
}

// createByAppend advances a base that w has, and gives it none otherwise.
func (m *model) createByAppend(w *worker, path string) {
	record := m.drawContent(6000)
	m.beginTask(w, path, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	m.requireCall(w, workerCall{Name: "write", Data: record})
	m.checkOutcome(false, m.endTask(w))
	if m.recordSave(w, path, new(modelFile), record); w.bases[path] != 0 && w.bases[path] != unknownVersion {
		w.bases[path] = m.lastVersion
	}
}

// beginAppend writes only just before its close, because a timer would publish the record.
func (m *model) beginAppend(w *worker, path string) {
	if !m.isFree(w, path) {
		return
	}
	if m.files[path] == nil {
		m.createByAppend(w, path)
		return
	}
	flags := []int{os.O_WRONLY, os.O_RDWR}[m.random.IntN(2)]
	t := m.beginTask(w, path, os.O_APPEND|flags)
	if flags == os.O_RDWR {
		m.checkOpenFile(w, path)
	}
	t.allowsReads, t.isAppend, t.runNextStep = true, true, func() {
		record, isConflict := m.drawContent(6000), m.files[t.path] != t.file
		m.requireCall(w, workerCall{Name: "write", Data: record})
		if flags == os.O_RDWR && !isConflict {
			// A reader sees an append only at its final offset. The file gets the other mount's saves during the first pass.
			m.requireCall(w, workerCall{Name: "read"})
			m.requireContent(t.file.content+record, m.requireCall(w, workerCall{Name: "read"}).Data, t.path)
			w.bases[t.path] = unknownVersion
		}
		if m.checkOutcome(isConflict, m.endTask(w)) {
			m.recordSave(w, t.path, t.file, t.file.content+record)
		} else {
			require.True(m.T, strings.HasSuffix(m.takeConflictCopy(w, t.path), record), "the conflict copy lacks the record")
		}
	}
}

func (m *model) appendRecord(w *worker, path string) {
	m.beginAppend(w, path)
	m.finishTask(w)
}

func (m *model) beginMapping(w *worker, path string) {
	if m.files[path] == nil || !m.isFree(w, path) {
		return
	}
	t, patch := m.beginTask(w, path, os.O_RDWR), m.drawContent(patchSize)
	opened := *t.file
	m.checkOpenFile(w, path)
	m.requireContent(opened.content[:patchSize], m.requireCall(w, workerCall{Name: "map", Data: patch}).Data, "mapping")
	t.runNextStep = func() {
		errno := cmp.Or(m.runCall(w, workerCall{Name: "store", Data: patch}).Errno, m.endTask(w))
		m.checkPatch(w, t, &opened, patch, errno)
	}
}

// checkPatch follows a save that has overwritten the start of seen. An open file may also have followed another mount's appends.
func (m *model) checkPatch(w *worker, t *task, seen *modelFile, patch string, errno syscall.Errno) {
	m.T.Helper()
	if m.checkOutcome(m.getVersion(t.path) != seen.version, errno) {
		m.recordSave(w, t.path, t.file, patch+seen.content[patchSize:])
		w.bases[t.path] = m.lastVersion
		return
	}
	require.True(m.T, strings.HasPrefix(m.takeConflictCopy(w, t.path), patch+seen.content[patchSize:]), "the conflict copy lacks the patch")
}

// beginLockedEdit opens, locks and writes in three steps. The lock must bring the current content,
// also if it is taken through a later descriptor.
func (m *model) beginLockedEdit(w *worker, path string) {
	if m.files[path] == nil || !m.isFree(w, path) {
		return
	}
	t := m.beginTask(w, path, os.O_RDWR)
	m.checkOpenFile(w, path)
	t.allowsReads, t.runNextStep = true, func() {
		if m.random.IntN(2) == 0 && m.files[t.path] == t.file {
			m.requireCall(w, workerCall{Name: "reopen", Path: t.path})
		}
		otherPath := m.drawPath()
		if otherPath != t.path && m.random.IntN(2) == 0 {
			m.listDirectory(w, otherPath)
			m.runOnOtherMount(w, otherPath, m.removeFile)
		}
		errno := m.runCall(w, workerCall{Name: "flock", Flags: unix.LOCK_EX | unix.LOCK_NB}).Errno
		if w.bases[t.path] = unknownVersion; t.file.locker != nil || m.files[t.path] != t.file {
			if errno == 0 {
				require.Nil(m.T, t.file.locker, "two workers have the lock")
				require.Equal(m.T, syscall.ESTALE, m.runCall(w, workerCall{Name: "read"}).Errno, "the file has lost its name")
				m.requireCall(w, workerCall{Name: "flock", Flags: unix.LOCK_UN})
			}
			require.Zero(m.T, m.endTask(w))
			return
		}
		require.Zero(m.T, errno)
		m.checkOpenFile(w, t.path)
		if m.isFree(w, otherPath) {
			require.Equal(m.T, m.files[otherPath] != nil, m.runCall(w, workerCall{Name: "access", Path: otherPath}).Errno == 0, otherPath)
		}
		locked, patch := *t.file, m.drawContent(patchSize)
		t.file.locker, t.runNextStep = w, func() {
			m.requireCall(w, workerCall{Name: "write", Data: patch})
			t.file.locker = nil
			m.checkPatch(w, t, &locked, patch, cmp.Or(m.runCall(w, workerCall{Name: "flock", Flags: unix.LOCK_UN}).Errno, m.endTask(w)))
		}
	}
}

// beginRemovalInDirectory uses a descriptor as a working directory. The removal must never reach another directory.
func (m *model) beginRemovalInDirectory(w *worker, path string) {
	name := filepath.Base(path)
	t := m.beginTask(w, filepath.Dir(path)+"/.", os.O_RDONLY|unix.O_DIRECTORY)
	t.runNextStep = func() {
		if m.random.IntN(2) == 0 {
			m.runOnOtherMount(w, t.directory.name+"/"+name, m.replaceDirectory)
		} else if other := m.workers[m.random.IntN(len(m.workers))]; other.task == nil {
			m.renameDirectory(other, t.directory.name+"/")
		}
		path, removal := filepath.Dir(t.path)+"/"+name, workerCall{Name: "unlinkat", Target: name}
		switch successor := m.directories[filepath.Dir(path)]; {
		case !m.isFree(w, path):
		case !t.isDisplaced:
			m.checkRemoval(w, path, removal)
		case successor != t.directory && (successor == nil || !successor.isRestored):
			// A directory that has returned to its name, or that a save has restored there, may count as the open one.
			require.Contains(m.T, []syscall.Errno{syscall.ESTALE, syscall.ENOENT}, m.runCall(w, removal).Errno)
		}
		require.Zero(m.T, m.endTask(w))
	}
}

func (m *model) removeFile(w *worker, path string) {
	if m.isFree(w, path) {
		m.checkRemoval(w, path, workerCall{Name: "unlink", Path: path})
	}
}

func (m *model) checkRemoval(w *worker, path string, removal workerCall) {
	m.T.Helper()
	if m.files[path] == nil {
		require.Equal(m.T, syscall.ENOENT, m.runCall(w, removal).Errno)
	} else if m.checkOutcome(m.hasOutdatedBase(w, path), m.runCall(w, removal).Errno) {
		m.recordRemoval(w, path)
	}
}

func (m *model) renameFile(w *worker, path string) {
	target := m.drawPath()
	// The source may count as a temporary file whose save has failed.
	isRefused := slices.ContainsFunc(m.listLocalWorkers(w), func(other *worker) bool { return other.isRefusedPath[path] })
	if m.files[path] == nil || isRefused || !m.isFree(w, path) || !m.isFree(w, target) {
		return
	}
	rename := workerCall{Name: "rename", Path: path, Target: target}
	if path == target {
		m.requireCall(w, rename)
		return
	}
	// If w has written the source, a target without a base would be judged by the time of that write.
	if slices.Contains(m.files[path].writers, w.workerProcess) && w.bases[target] == 0 {
		m.readFile(w, target)
	}
	isSourceOutdated, isTargetOutdated := m.hasOutdatedBase(w, path), m.hasOutdatedBase(w, target)
	moved := m.files[path]
	if isTargetOutdated && isSourceOutdated {
		return
	}
	switch {
	case m.checkOutcome(isSourceOutdated || isTargetOutdated, m.runCall(w, rename).Errno):
		for _, other := range m.listLocalWorkers(w) {
			if m.files[target] != nil && other.bases[target] == m.files[target].version {
				other.bases[target] = moved.version
			}
		}
		m.recordRemoval(w, path)
		m.files[target], w.bases[target] = moved, unknownVersion
	case isTargetOutdated && moved.copiedVersion == moved.version && len(m.listConflictCopies()) == 0:
		// The first refusal has made the copy, and the mount has not evicted the source since.
		w.isRefusedPath[target] = true
	case isTargetOutdated:
		moved.copiedVersion = moved.version
		m.requireContent(moved.content, m.takeConflictCopy(w, target), "conflict copy")
	}
}

// renameDirectory moves the directory of path to a free name. Without one, it frees a name.
func (m *model) renameDirectory(w *worker, path string) {
	for _, other := range m.workers {
		if other.mountIndex == w.mountIndex && other.task != nil && other.task.isDisplaced {
			return // Whether that task's node still has the name depends on the lookups since.
		}
	}
	source := filepath.Dir(path)
	freeIndex := slices.IndexFunc(directoryNames, func(name string) bool { return m.directories[name] == nil })
	if freeIndex < 0 {
		m.deleteDirectory(source)
		return
	}
	target := directoryNames[freeIndex]
	m.requireCall(w, workerCall{Name: "rename", Path: source, Target: target})
	moved := m.directories[source]
	delete(m.directories, source)
	m.directories[target], moved.name = moved, target
	for _, name := range fileNames {
		if file := m.files[source+"/"+name]; file != nil {
			m.files[target+"/"+name] = file
			delete(m.files, source+"/"+name)
		}
		for _, other := range m.workers {
			if other.mountIndex == w.mountIndex {
				other.recordDirectoryRename(source+"/"+name, target+"/"+name)
			}
		}
	}
	for _, other := range m.workers {
		if t := other.task; t != nil && t.directory == moved && other.mountIndex == w.mountIndex {
			t.path = target + "/" + filepath.Base(t.path)
		} else if t != nil && t.directory == moved {
			t.isDisplaced = true
		}
	}
}

// replaceDirectory gives the name of the directory of path to another one, which then has a file at path.
func (m *model) replaceDirectory(w *worker, path string) {
	for _, name := range directoryNames {
		if replaced := m.directories[filepath.Dir(path)]; replaced != nil && m.directories[name] != nil && name != replaced.name {
			m.renameDirectory(w, path)
			m.renameDirectory(w, name+"/")
			break
		}
	}
	if m.directories[filepath.Dir(path)] != nil && m.files[path] == nil {
		m.overwriteFile(w, path)
	}
}

// recordDirectoryRename follows a rename on the mount of w, whose effects on bases the manual leaves open.
func (w *worker) recordDirectoryRename(sourcePath, targetPath string) {
	if w.bases[sourcePath] != 0 || w.bases[targetPath] != 0 {
		w.bases[sourcePath], w.bases[targetPath] = unknownVersion, unknownVersion
	}
	w.isRefusedPath[targetPath] = w.isRefusedPath[targetPath] || w.isRefusedPath[sourcePath]
}

// deleteDirectory acts as a third machine.
func (m *model) deleteDirectory(name string) {
	isUsed := func(w *worker) bool { return w.task != nil && w.task.directory == m.directories[name] }
	if slices.ContainsFunc(m.workers, isUsed) {
		return
	}
	m.trace = append(m.trace, "client: delete "+name)
	for _, fileName := range append(fileNames, "") {
		_, err := m.Delete(m.T.Context(), name+"/"+fileName, client.DeleteOptions{IgnoreMissing: true})
		require.NoError(m.T, err)
		delete(m.files, name+"/"+fileName)
	}
	delete(m.directories, name)
}

func (m *model) injectFault(w *worker, path string) {
	own := m.mounts[w.mountIndex]
	switch m.random.IntN(4) {
	case 0:
		m.trace = append(m.trace, w.name+": restart")
		for _, other := range m.workers {
			if other.mountIndex == w.mountIndex {
				m.finishTask(other)
			}
		}
		own.stopProcess(syscall.SIGKILL)
		m.mounts[w.mountIndex] = m.startModelMount(own.directory, own.cacheDirectory)
	case 1:
		m.evictNames(w)
	default:
		m.exceedQuota(w, path)
	}
}

// exceedQuota ignores the error of its close, as many programs do. The rename must not publish what was not saved.
func (m *model) exceedQuota(w *worker, path string) {
	if !m.isFree(w, path) {
		return
	}
	content := strings.Repeat(m.drawContent(patchSize), modelQuota/patchSize+1)
	temporaryPath, errno := m.writeTemporaryFile(w, path, content)
	require.Equal(m.T, syscall.EDQUOT, errno)
	require.NotZero(m.T, m.runCall(w, workerCall{Name: "rename", Path: temporaryPath, Target: path}).Errno)
	require.Contains(m.T, []syscall.Errno{0, syscall.ENOENT}, m.runCall(w, workerCall{Name: "unlink", Path: temporaryPath}).Errno)
}
