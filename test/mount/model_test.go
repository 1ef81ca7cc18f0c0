//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	modelStepCount = 400
	modelQuota     = 6 << 20
)

// testModel interleaves the steps of six processes with two threads each, of two users on two mounts, and checks each result
// and then the stored files against docs/mount.md.
// One call runs at a time. The seed alone decides the calls, and whether each change succeeds:
// where the manual leaves a base open, the worker reads the file first, and no step depends on a cache or a timer.
func testModel(t *testing.T, c *clustertest.Cluster) {
	t.Parallel()
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("OSTRAKA_MOUNT_SEEDS"), "4"), 10, 64)
	require.NoError(t, err)
	for seed := range seedCount {
		t.Run(fmt.Sprint("Seed", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, c, seed)
			for range modelStepCount {
				m.runStep()
			}
			for _, w := range m.workers {
				m.finishTask(w)
			}
			t.Logf("%d calls, %d successful changes, %d conflicts", len(m.trace), m.successCount, m.conflictCount)
			require.NotZero(t, m.successCount*m.conflictCount)
		})
	}
}

const (
	// unknownVersion is a base about which the model has no expectation, until its worker reads or saves the path.
	unknownVersion = -1
	// refusedVersion is the base of the target of a refused rename. No file has it.
	refusedVersion = -2
)

type modelFile struct {
	content string
	// version is unique among all files. A rename keeps it.
	version int
	// copiedVersion is the last one that a refused rename has copied. The mount may or may not copy it again.
	copiedVersion int
	locker        *worker
	writers       []*workerProcess
}

// modelDirectory has an identity, which a rename keeps.
type modelDirectory struct {
	name       string
	isRestored bool
}

// worker is one thread. Its sibling is the other thread of its process, with which it shares bases and isRefusedPath.
type worker struct {
	*workerProcess
	sibling            *worker
	threadIndex        int
	name               string
	mountIndex, userID int
	openFileCount      int
	// bases has the version that the worker has last read or saved at each path.
	bases map[string]int
	// isRefusedPath has the paths at which a save of the worker has had a conflict, until it reads or saves them.
	isRefusedPath map[string]bool
	// task is nil unless the worker has a file open.
	task *task
}

// task is the use of one open file, between whose steps other workers act.
type task struct {
	// path follows only the renames on the worker's mount.
	path string
	// file is nil for a new one.
	file      *modelFile
	directory *modelDirectory
	// isDisplaced means that the other mount has renamed the directory.
	isDisplaced bool
	// allowsReads means that the task has no unsaved changes, and allowsOtherUser that it overwrites with O_TRUNC.
	allowsReads, allowsOtherUser, isAppend bool
	runNextStep                            func()
}

type modelMount struct {
	*mount
	metricsAddress string
}

type model struct {
	*fixture
	random                      *rand.Rand
	mounts                      []modelMount
	workers                     []*worker
	files                       map[string]*modelFile
	directories                 map[string]*modelDirectory
	lastVersion                 int
	trace                       []string
	successCount, conflictCount int
	// storedContents spares the download of unchanged files. Its keys are a FileID and a ContentVersion.
	storedContents map[[2]uint64]string
}

func newModel(t *testing.T, c *clustertest.Cluster, seed uint64) *model {
	m := &model{
		fixture: &fixture{Fixture: clienttest.NewFixture(t, c, fmt.Sprint("model-", seed))}, random: rand.New(rand.NewPCG(seed, 0)),
		files: map[string]*modelFile{}, directories: map[string]*modelDirectory{},
	}
	c.MustRun("allocation", "set", m.GetName(), "--quota", strconv.Itoa(modelQuota))
	for range 2 {
		m.mounts = append(m.mounts, m.startModelMount(t.TempDir(), t.TempDir()))
	}
	require.NoError(t, os.Chmod(filepath.Dir(m.mounts[0].directory), 0o755))
	for _, name := range directoryNames[1:] {
		m.addDirectory(name)
	}
	m.addThreadFiles()
	for mountIndex := range m.mounts {
		for index, userID := range []int{0, 0, otherUserID} {
			first := &worker{
				workerProcess: startWorker(t, userID), mountIndex: mountIndex, userID: userID,
				bases: map[string]int{}, isRefusedPath: map[string]bool{},
			}
			second := new(*first)
			first.sibling, second.sibling, second.threadIndex = second, first, 1
			for _, w := range []*worker{first, second} {
				w.name = fmt.Sprintf("mount %d, user %d, process %d, thread %d", mountIndex, userID, index, w.threadIndex)
				m.workers = append(m.workers, w)
			}
		}
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("calls:\n%s", strings.Join(m.trace, "\n"))
		}
	})
	return m
}

func (m *model) startModelMount(directory, cacheDirectory string) modelMount {
	address := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(m.T, 1))
	return modelMount{m.startMountWithCache(directory, cacheDirectory, "--allow-other", "--metrics-listen", address, m.GetName()), address}
}

// waitForReleases waits until a mount has only the handles of open files. The kernel releases one after its close has returned.
func (m *model) waitForReleases(mountIndex int) {
	var openFileCount int
	for _, w := range m.workers {
		if w.mountIndex == mountIndex {
			openFileCount += w.openFileCount
		}
	}
	waitUntil(m.T, func() bool {
		return readGauge(m.mounts[mountIndex].metricsAddress, "ostraka_mount_open_files") == openFileCount
	})
}

// readGauge returns -1 if the mount at address does not answer.
func readGauge(address, name string) int {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	_, line, _ := strings.Cut(string(metrics), "\n"+name+" ")
	var value int
	if _, scanErr := fmt.Sscan(line, &value); err != nil || scanErr != nil {
		return -1
	}
	return value
}

func (m *model) addDirectory(name string) {
	m.PutFile(name+"/", nil)
	m.directories[name] = &modelDirectory{name: name}
}

// runCall takes paths relative to the worker's mount.
func (m *model) runCall(w *worker, call workerCall) workerReply {
	m.trace = append(m.trace, fmt.Sprintf("%s: %s %s %s %#x %.12q", w.name, call.Name, call.Path, call.Target, call.Flags, call.Data))
	if call.Path != "" {
		call.Path, call.Target = m.mounts[w.mountIndex].getPath(call.Path), m.mounts[w.mountIndex].getPath(call.Target)
	}
	call.ThreadIndex = w.threadIndex
	reply := w.sendCall(call)
	m.trace[len(m.trace)-1] += fmt.Sprintf(" = %d %.12q %v", reply.Errno, reply.Data, reply.Names)
	if w.openFileCount = reply.OpenFileCount; call.Name == "close" || strings.HasSuffix(call.Name, "File") {
		m.waitForReleases(w.mountIndex)
	}
	return reply
}

func (m *model) requireCall(w *worker, call workerCall) workerReply {
	m.T.Helper()
	reply := m.runCall(w, call)
	require.Zero(m.T, reply.Errno, "%s: %v", call.Name, reply.Errno)
	return reply
}

// checkOutcome reports whether a change has succeeded.
func (m *model) checkOutcome(isConflict bool, errno syscall.Errno) bool {
	m.T.Helper()
	if isConflict {
		m.conflictCount++
		require.Equal(m.T, syscall.ESTALE, errno, "the change must be a conflict")
	} else {
		m.successCount++
		require.Zero(m.T, errno, "the change must succeed: %v", errno)
	}
	return !isConflict
}

// checkRead gives w the base of path.
func (m *model) checkRead(w *worker, path, content string) {
	m.T.Helper()
	m.requireContent(m.files[path].content, content, path)
	w.bases[path] = m.files[path].version
	delete(w.isRefusedPath, path)
}

// hasOutdatedBase precedes a replacement or a removal of path by w, and reports whether that must conflict.
func (m *model) hasOutdatedBase(w *worker, path string) bool {
	if w.bases[path] == unknownVersion && m.files[path] != nil {
		m.readFile(w, path)
	}
	return m.files[path] != nil && w.bases[path] != 0 && w.bases[path] != m.files[path].version
}

// listLocalWorkers returns the workers of the same user and mount as w, including w.
func (m *model) listLocalWorkers(w *worker) []*worker {
	return slices.DeleteFunc(slices.Clone(m.workers), func(other *worker) bool {
		return other.mountIndex != w.mountIndex || other.userID != w.userID
	})
}

// recordSave gives file content, and puts it at path. A save counts for the user's other workers that had the replaced version.
func (m *model) recordSave(w *worker, path string, file *modelFile, content string) {
	m.lastVersion++
	for _, other := range m.listLocalWorkers(w) {
		if replaced := m.files[path]; replaced != nil && other.bases[path] == replaced.version {
			other.bases[path] = m.lastVersion
		}
	}
	file.content, file.version, file.writers, m.files[path] = content, m.lastVersion, append(file.writers, w.workerProcess), file
	if directory := filepath.Dir(path); directory != "." && m.directories[directory] == nil {
		m.addDirectory(directory)
		m.directories[directory].isRestored = true
	}
}

// recordRemoval follows the removal of path by w. The manual leaves open what remains of the user's bases of the removed version.
func (m *model) recordRemoval(w *worker, path string) {
	for _, other := range m.listLocalWorkers(w) {
		if other.bases[path] == m.files[path].version {
			other.bases[path] = unknownVersion
		}
	}
	delete(m.files, path)
}

// takeConflictCopy follows a conflict of w at refusedPath. It deletes the only conflict copy, and returns its content.
func (m *model) takeConflictCopy(w *worker, refusedPath string) string {
	m.T.Helper()
	w.isRefusedPath[refusedPath] = true
	copies := m.listConflictCopies()
	paths := slices.Collect(maps.Keys(copies))
	require.Len(m.T, paths, 1, "conflict copies")
	_, err := m.Delete(m.T.Context(), paths[0], client.DeleteOptions{})
	require.NoError(m.T, err)
	return copies[paths[0]]
}

// listConflictCopies returns their contents by path.
func (m *model) listConflictCopies() map[string]string {
	stored := m.readStoredFiles()
	maps.DeleteFunc(stored, func(path, _ string) bool { return !strings.Contains(path, ".conflict-") })
	return stored
}

func (m *model) readStoredFiles() map[string]string {
	stored, contents := map[string]string{}, map[[2]uint64]string{}
	for info, err := range m.List(m.T.Context(), client.ListOptions{}) {
		require.NoError(m.T, err)
		key := [2]uint64{info.FileID, info.ContentVersion}
		content, isKnown := m.storedContents[key]
		if !isKnown {
			data, _, err := m.Get(m.T.Context(), info.Path)
			require.NoError(m.T, err)
			content = string(data)
		}
		stored[info.Path], contents[key] = content, content
	}
	m.storedContents = contents
	return stored
}

func (m *model) requireContent(expected, actual, subject string) {
	m.T.Helper()
	require.True(m.T, expected == actual, "%s: expected %d bytes, %.12q to %q, and got %d, %.12q to %q", subject,
		len(expected), expected, expected[max(len(expected)-12, 0):], len(actual), actual, actual[max(len(actual)-12, 0):])
}

func (m *model) checkStoredFiles() {
	m.T.Helper()
	stored, expectedPaths := m.readStoredFiles(), slices.Collect(maps.Keys(m.files))
	for name := range m.directories {
		expectedPaths = append(expectedPaths, name+"/")
	}
	require.ElementsMatch(m.T, expectedPaths, slices.Collect(maps.Keys(stored)))
	for path, file := range m.files {
		m.requireContent(file.content, stored[path], path)
	}
}
