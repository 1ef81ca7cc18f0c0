//go:build linux

package mount

import (
	"fmt"
	"os"
	"slices"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

// In these steps, the two threads of a process hold several locks, and save several files at once.

var (
	// documentNames are in the root, so that no other step renames them or their backups.
	documentNames = [threadCount]string{"cut.edl", "mix.edl"}
	// lockNames are named after no file of the model.
	lockNames = []string{"recent.lock", "settings.db", "cache.lock"}
)

func (m *model) addThreadFiles() {
	for _, name := range slices.Concat(documentNames[:], lockNames) {
		m.lastVersion++
		m.files[name] = &modelFile{content: fmt.Sprintf("%-*s", patchSize, name), version: m.lastVersion}
		m.PutFile(name, []byte(m.files[name].content))
	}
}

// beginOtherLocks takes all free lock files, and releases one in each later step. No release may publish the sibling's changes.
func (m *model) beginOtherLocks(w *worker, path string) {
	held := slices.DeleteFunc(slices.Clone(lockNames), func(name string) bool { return m.files[name].locker != nil || m.random.IntN(4) == 0 })
	if len(held) == 0 {
		return
	}
	for _, name := range held {
		m.requireCall(w, workerCall{Name: "lockFile", Path: name, Flags: []int{unix.LOCK_EX, 0}[m.random.IntN(2)]})
		m.files[name].locker = w
	}
	w.task = &task{runNextStep: func() {
		m.requireCall(w, workerCall{Name: "unlockFile", Path: held[0]})
		if m.files[held[0]].locker, held = nil, held[1:]; len(held) == 0 {
			w.task = nil
		}
	}}
	if w.sibling.task == nil {
		m.beginOverwrite(w.sibling, path)
	}
}

// saveWithBackups lets each idle thread of a process save a document, and interleaves their calls.
func (m *model) saveWithBackups(w *worker, _ string) {
	first := m.random.IntN(len(documentNames))
	saves := [][]func(){m.listBackupSteps(w, documentNames[first])}
	if w.sibling.task == nil {
		saves = append(saves, m.listBackupSteps(w.sibling, documentNames[1-first]))
	}
	for len(saves) > 0 {
		index := m.random.IntN(len(saves))
		saves[index][0]()
		if saves[index] = saves[index][1:]; len(saves[index]) == 0 {
			saves = slices.Delete(saves, index, index+1)
		}
	}
}

// listBackupSteps returns those of a save by two renames. No process opens a backup, so only an outdated document is a conflict.
func (m *model) listBackupSteps(w *worker, path string) []func() {
	var content, temporaryPath string
	var isRenamed bool
	// An open may resolve the document's name before the rename, and reach the mount after it.
	isReloaded := m.random.IntN(4) > 0
	hasLateOpen := isReloaded && m.random.IntN(2) == 0
	return []func(){
		func() {
			if isReloaded {
				m.readFile(w, path)
			}
			content = m.drawContent(100)
			temporaryPath = m.requireTemporaryFile(w, path, content)
			m.requireCall(w, workerCall{Name: "open", Path: path, Flags: unix.O_PATH})
		},
		func() {
			isRenamed = m.checkOutcome(m.hasOutdatedBase(w, path), m.runCall(w, workerCall{Name: "rename", Path: path, Target: path + "~"}).Errno)
		},
		func() {
			if isRenamed && hasLateOpen {
				m.requireContent(m.files[path].content, m.requireCall(w, workerCall{Name: "readResolvedFile"}).Data, path)
			}
			m.requireCall(w, workerCall{Name: "close"})
			if !isRenamed {
				m.requireCall(w, workerCall{Name: "unlink", Path: temporaryPath})
				return
			}
			m.files[path+"~"] = m.files[path]
			m.checkSave(w, path, nil, content, false, m.runCall(w, workerCall{Name: "rename", Path: temporaryPath, Target: path}).Errno)
		},
	}
}

func (m *model) requireTemporaryFile(w *worker, path, content string) string {
	temporaryPath, errno := m.writeTemporaryFile(w, path, content)
	require.Zero(m.T, errno)
	return temporaryPath
}

// saveBesidePreview lets the sibling read its descriptor only after w has seen a later version, which must remain the base.
func (m *model) saveBesidePreview(w *worker, path string) {
	if w.sibling.task != nil || m.files[path] == nil || !m.isFree(w, path) {
		return
	}
	m.readFile(w, path)
	m.runOnOtherMount(w, path, m.reloadAndOverwrite)
	previewed := m.files[path].content
	m.requireCall(w.sibling, workerCall{Name: "open", Path: path, Flags: os.O_RDONLY})
	m.runOnOtherMount(w, path, m.reloadAndOverwrite)
	if m.readFile(w, path); m.random.IntN(2) == 0 {
		content := m.drawContent(100)
		rename := workerCall{Name: "rename", Path: m.requireTemporaryFile(w, path, content), Target: path}
		m.checkSave(w, path, nil, content, false, m.runCall(w, rename).Errno)
	}
	m.requireContent(previewed, m.requireCall(w.sibling, workerCall{Name: "read"}).Data, "preview")
	m.requireCall(w.sibling, workerCall{Name: "close"})
	m.overwriteFile(w, path)
}

func (m *model) reloadAndOverwrite(w *worker, path string) {
	if m.isFree(w, path) {
		m.readFile(w, path)
		m.overwriteFile(w, path)
	}
}

// saveAfterDeletion deletes the unread target of a rename first, while the sibling saves other files. An overlap must still conflict.
func (m *model) saveAfterDeletion(w *worker, _ string) {
	if w.sibling.task != nil {
		return
	}
	path, content := fmt.Sprint("export-", len(m.trace)), m.drawContent(100)
	// The mount may know the name with an earlier version.
	if m.random.IntN(2) == 0 {
		m.PutFile(path, []byte("earlier"))
		m.requireCall(w, workerCall{Name: "stat", Path: path})
	}
	temporaryPath := m.requireTemporaryFile(w, path, content)
	m.trace = append(m.trace, "client: put "+path)
	m.PutFile(path, []byte("theirs"))
	m.requireCall(w, workerCall{Name: "unlink", Path: path})
	for _, runStep := range m.listBackupSteps(w.sibling, documentNames[m.random.IntN(len(documentNames))]) {
		runStep()
	}
	m.checkSave(w, path, nil, content, true, m.runCall(w, workerCall{Name: "rename", Path: temporaryPath, Target: path}).Errno)
	m.RequireFile(path, []byte("theirs"))
	m.requireCall(w, workerCall{Name: "unlink", Path: temporaryPath})
	_, err := m.Delete(m.T.Context(), path, client.DeleteOptions{})
	require.NoError(m.T, err)
}
