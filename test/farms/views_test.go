//go:build linux

package farms

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

var viewTests = subtests{
	"ViewShowsOneVersion": testViewShowsOneVersion, "ViewEqualsMount": testViewEqualsMount, "LargeDirectory": testLargeDirectory,
	"WarmViewMakesNoRequest": testWarmViewMakesNoRequest, "ContentSurvivesRestart": testContentSurvivesRestart,
	"CachedSnapshotName": testCachedSnapshotName, "InvalidVersions": testInvalidVersions,
	"PrunedView": testPrunedView, "RevokedKey": testRevokedKey, "ReplacedAllocation": testReplacedAllocation,
}

// leaseDuration is that of a view. A test that stalls for longer sees its renewals.
const leaseDuration = time.Minute

func testViewShowsOneVersion(t *testing.T, f *fixture) {
	large := makeText("large", 5<<20)
	first := f.putFiles(map[string]string{"shots/file": "first", "shots/deleted": "deleted", "shots/large": large, "other": ""})
	second := f.putFiles(map[string]string{"shots/file": "second"})
	_, readKey := f.createKey("--read")
	numbered, latest := f.startMount("/shots", "--at-version", fmt.Sprint(first)), f.startMount("/shots", "--at-version=latest", readKey)
	require.Equal(t, first, numbered.Version)
	require.GreaterOrEqual(t, latest.Version, second)
	f.putFiles(map[string]string{"shots/file": "third", "shots/added": "", "shots/large": "replaced"})
	_, err := f.Delete(t.Context(), "shots/deleted", client.DeleteOptions{})
	require.NoError(t, err)

	for m, expected := range map[*mount]string{numbered: "first", latest: "second"} {
		require.Equal(t, ".\n..\ndeleted\nfile\nlarge\n", m.requireScript("ls -a"))
		m.requireFile("file", expected)
		m.requireFile("large", large)
		require.NoFileExists(t, m.getPath("added"))
		require.ErrorIs(t, os.WriteFile(m.getPath("file"), nil, 0o644), syscall.EROFS)
		require.ErrorIs(t, os.Mkdir(m.getPath("new"), 0o755), syscall.EROFS)
		m.requireScript("flock --shared file true; ! flock --exclusive file true; test -r file; ! test -x file; df .")
	}
}

// testViewEqualsMount covers what only S3 or the Go client can store too.
func testViewEqualsMount(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{
		"both": "file", "both.rclonelink": "link", "both/hidden": "", "link.rclonelink": "both", "link/hidden": "", "marker/": "content",
		"implicit/deep/file": "deep", "a//b": "", "a/../c": "", "a/./d": "", "a/nul\x00": "", "a/" + strings.Repeat("n", 256): "", "/": "",
	})
	current := f.startMount("")
	current.requireScript(`mkdir -m 750 directory empty; printf script > directory/script; chmod 711 directory/script
		ln -s ../both directory/link; truncate -s 3M sparse; echo end >> sparse
		echo 1 > appended; echo 2 >> appended; touch -d 2001-02-03T04:05:06.7 directory/script`)
	require.NoError(t, unix.Setxattr(current.getPath("appended"), "user.note", []byte("value"), 0))
	_, err := f.CreateSnapshot(t.Context(), "all", client.SnapshotOptions{})
	require.NoError(t, err)

	const describeTree = `find . -type d -printf '%p %m\n' -o -printf '%p %y %m %s %T@ %l\n' | sort; find . -type f -exec md5sum {} + | sort`
	expected := current.requireScript(describeTree)
	require.Contains(t, expected, "./directory/script f 711 6 ")
	require.Equal(t, expected, current.requireScript("cd .snapshots/all; "+describeTree))
	for _, flag := range []string{"--allow-other=false", fmt.Sprint("--allow-other=", os.Geteuid() == 0)} {
		m := f.startMount("", "--at-snapshot=all", flag)
		require.Equal(t, expected, m.requireScript(describeTree))
		value := make([]byte, 16)
		size, err := unix.Getxattr(m.getPath("appended"), "user.note", value)
		require.NoError(t, err)
		require.Equal(t, "value", string(value[:size]))
	}
}

func testLargeDirectory(t *testing.T, f *fixture) {
	// The first page has 4,000 entries, so it ends between a file and the directory that it hides.
	contents, expected := map[string]string{"frames/3999/hidden": "", "frames/4100/file": "deep", "frames/4101.rclonelink": "0001"}, ""
	for index := range 4102 {
		if name := fmt.Sprintf("%04d", index); index < 4100 {
			contents["frames/"+name] = name[:index%1000/999*4]
		}
		expected += fmt.Sprintf("%04d\n", index)
	}
	f.putFiles(contents)
	m := f.startMount("", "--at-version=latest")
	m.requireFile("frames/4100/file", "deep")
	m.requireFile("frames/3999", "3999")
	require.NoFileExists(t, m.getPath("frames/5000"))
	require.Equal(t, "0001\n", m.requireScript("readlink frames/4101"))
	require.Equal(t, expected, m.requireScript("ls frames"))
	readCount := m.readCounter("pinned_reads")
	m.requireScript("for n in $(seq 100); do test ! -e frames/4050.$n; done")
	require.Less(t, m.readCounter("pinned_reads"), readCount+10, "only the lease needs a read")

	directory, err := os.Open(f.startMount("", "--at-version=latest").getPath("frames"))
	require.NoError(t, err)
	defer directory.Close()
	_, err = directory.Seek(4090, io.SeekStart)
	require.NoError(t, err)
	names, err := directory.Readdirnames(0)
	require.NoError(t, err)
	require.Equal(t, strings.Fields(expected)[4087:], names)
}

const searchScript = `for p in packages/*; do test ! -e $p/lib/absent.so; test ! -e $p/absent/a/b; cat $p/lib/module; done; ls -lR`

func (f *fixture) putPackages() {
	contents := map[string]string{}
	for index := range 20 {
		contents[fmt.Sprintf("packages/%d/lib/module", index)] = fmt.Sprintln("module", index)
	}
	f.putFiles(contents)
}

func testWarmViewMakesNoRequest(t *testing.T, f *fixture) {
	f.putPackages()
	startedAt := time.Now()
	m := f.startMount("", "--at-version=latest")
	expected := m.requireScript(searchScript)
	// The kernel may evict its caches at any time, and the first read of a file makes it ask for the access time again.
	waitUntil(t, func() bool {
		requestCount := m.readCounter("pinned_requests")
		require.Equal(t, expected, m.requireScript(searchScript))
		return m.readCounter("pinned_requests") == requestCount
	})
	readCount := m.readCounter("pinned_reads")
	require.LessOrEqual(t, readCount, 2+20+int(time.Since(startedAt)/leaseDuration), "the root's marker, the whole tree, and each file")
}

func testContentSurvivesRestart(t *testing.T, f *fixture) {
	f.putPackages()
	large := makeText("large", 3<<20)
	f.putFiles(map[string]string{"large": large, "changed": "first"})
	m := f.startMount("", "--at-version=latest")
	m.requireScript(searchScript)
	m.requireFile("large", large)
	m.requireFile("changed", "first")
	m.stopProcess(syscall.SIGTERM)
	cached, err := filepath.Glob(filepath.Join(f.cacheDirectory, "content", "*"))
	require.NoError(t, err)
	require.Len(t, cached, 20+12+1+1, "the modules, the blocks, the changed file and the counter")

	f.putFiles(map[string]string{"changed": "other"})
	startedAt := time.Now()
	m = f.startMount("", "--at-version=latest")
	m.requireScript(searchScript)
	m.requireFile("large", large)
	m.requireFile("changed", "other")
	require.LessOrEqual(t, m.readCounter("pinned_reads"), 4+int(time.Since(startedAt)/leaseDuration))
}

func testCachedSnapshotName(t *testing.T, f *fixture) {
	m := f.startMount("")
	createSnapshot := func(content string) {
		f.putFiles(map[string]string{"file": content, "unread": content})
		_, err := f.CreateSnapshot(t.Context(), "inputs", client.SnapshotOptions{})
		require.NoError(t, err)
	}
	createSnapshot("first")
	startedAt := time.Now()
	for range 200 {
		m.requireFile(".snapshots/inputs/file", "first")
	}
	require.LessOrEqual(t, m.readCounter("pinned_reads"), 20+2*int(time.Since(startedAt)/time.Second+1))
	earlier, err := os.OpenRoot(m.getPath(".snapshots/inputs"))
	require.NoError(t, err)
	defer earlier.Close()

	_, err = f.DeleteSnapshot(t.Context(), "inputs")
	require.NoError(t, err)
	waitUntil(t, func() bool {
		return errors.Is(unix.Access(m.getPath(".snapshots/inputs/file"), unix.F_OK), syscall.ENOENT)
	})
	createSnapshot("other")
	m.requireFile(".snapshots/inputs/file", "other")
	content, err := earlier.ReadFile("unread")
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
}

func (f *fixture) requireRefusedMount(expectedCode int, expectedMessage string, flags ...string) {
	f.T.Helper()
	result := f.Cluster.Run(append([]string{"mount", f.GetName(), f.T.TempDir(), "--cache-dir", f.cacheDirectory}, flags...)...)
	require.Equal(f.T, expectedCode, result.ExitCode, result.Stderr)
	require.Contains(f.T, result.Stderr, expectedMessage)
}

func testInvalidVersions(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"link.rclonelink": "target"})
	result := f.Cluster.Run("mount", f.GetName()+"/link", t.TempDir(), "--cache-dir", f.cacheDirectory, "--at-version=latest")
	require.Contains(t, result.Stderr, "is a file or a symbolic link")
	f.requireRefusedMount(6, "version 1000", "--at-version=1000")
	f.requireRefusedMount(6, `snapshot "absent"`, "--at-snapshot=absent")
	f.requireRefusedMount(2, "expected a decimal number", "--at-version=")
	f.requireRefusedMount(2, "at-snapshot", "--at-version=1", "--at-snapshot=both")
}

// requireLostView shows that one refusal also ends the use of what the process has cached.
func (m *mount) requireLostView(expected syscall.Errno, expectedCause string) {
	m.t.Helper()
	_, err := os.ReadFile(m.getPath("unread"))
	require.ErrorIs(m.t, err, expected)
	require.ErrorIs(m.t, unix.Access(m.getPath("absent"), unix.F_OK), expected)
	require.Contains(m.t, m.readLog(), expectedCause)
}

func testPrunedView(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"file": "pinned", "unread": "pinned"})
	m := f.startMount("", "--at-version=latest")
	m.requireFile("file", "pinned")
	f.putFiles(map[string]string{"file": "current", "unread": "current"})
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	f.waitForPrunedFile(m.Version, "unread")
	m.requireLostView(syscall.ESTALE, client.ErrVersionPruned.Error())
	f.requireRefusedMount(6, client.ErrVersionPruned.Error(), fmt.Sprint("--at-version=", m.Version))
}

func testRevokedKey(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"file": "pinned", "unread": "pinned"})
	keyID, readKey := f.createKey("--read")
	m := f.startMount("", "--at-version=latest", readKey)
	m.requireFile("file", "pinned")
	require.NoError(t, f.Client.RevokeKey(t.Context(), keyID))
	waitUntil(t, func() bool { return errors.Is(unix.Statfs(m.directory, new(unix.Statfs_t)), syscall.EACCES) })
	m.requireLostView(syscall.EACCES, "permission")
}

func testReplacedAllocation(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"file": "first", "unread": "first"})
	m := f.startMount("", "--at-version=latest")
	m.requireFile("file", "first")
	require.NoError(t, f.Client.DeleteAllocation(t.Context(), f.GetName(), client.DeleteAllocationOptions{Force: true}))
	_, err := f.Client.CreateAllocation(t.Context(), f.GetName())
	require.NoError(t, err)
	f.putFiles(map[string]string{"file": "other", "unread": "other"})
	m.requireLostView(syscall.ESTALE, "allocation not found")
	f.startMount("", "--at-version=latest").requireFile("file", "other")
}
