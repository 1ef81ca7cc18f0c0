//go:build linux

package mount

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

func TestThreeNodesDown(t *testing.T) {
	c := startCluster(t)
	tests := map[string]func(*testing.T, *fixture){
		"OpenSeesLastSave": testOpenSeesLastSave, "RangeWrites": testRangeWrites, "Names": testNames,
		"RacingSaves": testRacingSaves, "LockedCounter": testLockedCounter,
	}
	fixtures := map[string]*fixture{}
	for name := range tests {
		fixtures[name] = newFixture(t, c)
	}
	c.Kill("node-0", "node-4", "node-9")
	for name, test := range tests {
		test(t, fixtures[name])
	}
	// The returning nodes rebuild the blobs that range writes have kept, and then replace three others.
	content := fixtures["RangeWrites"].first.readFile("copy")
	c.Up()
	c.WaitHealthy()
	c.Kill("node-1", "node-2", "node-3", "node-5")
	fixtures["RangeWrites"].RequireFile("copy", []byte(content))
}

// shell is a process that runs commands in a mount, and keeps its descriptors between them.
// The test process must open no file on a mount that stalls: each child that it starts would wait in its close.
type shell struct {
	t       *testing.T
	command *exec.Cmd
	input   io.Writer
	output  *bufio.Reader
}

func (m *mount) startShell() *shell {
	s := &shell{t: m.t, command: exec.Command("sh")}
	input, err := s.command.StdinPipe()
	require.NoError(m.t, err)
	output, err := s.command.StdoutPipe()
	require.NoError(m.t, err)
	s.input, s.output = input, bufio.NewReader(output)
	require.NoError(m.t, s.command.Start())
	m.t.Cleanup(func() {
		_, _ = m.command.Process.Signal(syscall.SIGCONT), s.command.Process.Kill()
		_ = s.command.Wait()
	})
	require.Empty(m.t, s.runCommand("exec 2>&1; export LC_ALL=C; cd "+m.directory))
	return s
}

func (s *shell) runCommand(command string) (output string) {
	_, err := io.WriteString(s.input, command+"\nprintf '\\0'\n")
	require.NoError(s.t, err)
	output, err = s.output.ReadString(0)
	require.NoError(s.t, err, output)
	return strings.TrimSuffix(output, "\x00")
}

func TestLostQuorum(t *testing.T) {
	c := startCluster(t)
	f := newFixture(t, c, "--timeout", "10m")
	shortTimeout, longerTimeout := f.startMount("--timeout", "1s", f.GetName()), f.startMount("--timeout", "2s", f.GetName())
	f.first.requireScript("printf old >file; printf old, >log")
	f.second.requireFile("log", "old,")
	c.WaitHealthy()
	c.Kill("node-0", "node-1", "node-2", "node-3")

	var waiting errgroup.Group
	for m, script := range map[*mount]string{f.first: "mkdir directory", f.second: "printf new | cat >>log"} {
		waiting.Go(func() error {
			_, err := m.runScript(script)
			return err
		})
	}
	output, err := shortTimeout.runScript("printf unsaved | LC_ALL=C dd of=failed")
	require.Error(t, err)
	require.Contains(t, output, "Input/output error")
	require.Equal(t, []string{"unsaved"}, shortTimeout.readUnsavedFiles())
	require.Contains(t, shortTimeout.readLog(), "unsaved_file="+shortTimeout.cacheDirectory)
	require.Equal(t, "124\n", f.second.requireScript("timeout 0.1 ln -s file interrupted || echo $?"))
	// SIGALRM, which git gets from its progress timer, ends no wait for a quorum. So the call lasts until the mount's timeout.
	output, err = longerTimeout.runScript(`LC_ALL=C perl -e '$SIG{ALRM} = sub {}; alarm 1; mkdir "alarmed" or die $!'`)
	require.Error(t, err)
	require.Contains(t, output, "Input/output error")

	c.Up()
	require.NoError(t, waiting.Wait())
	f.RequireFile("log", []byte("old,new"))
	require.DirExists(t, f.second.getPath("directory"))
}

// TestAppendsLeaveNoSilentGap pauses the nodes, so that the mount cannot tell whether they have applied its append.
func TestAppendsLeaveNoSilentGap(t *testing.T) {
	c := startCluster(t)
	f := newFixture(t, c, "--timeout", "1s")
	c.WaitHealthy()
	appender := exec.CommandContext(t.Context(), "sh", "-c", `exec dd bs=100 oflag=append conv=notrunc of="$0"`, f.first.getPath("log"))
	input, err := appender.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, appender.Start())
	appendText := func(text string) {
		_, err := io.WriteString(input, text)
		require.NoError(t, err)
	}
	readStoredFile := func() string {
		content, _, _ := f.Get(t.Context(), "log")
		return string(content)
	}
	appendText("1")
	waitUntil(t, func() bool { return readStoredFile() == "1" })
	nodes := []string{"node-0", "node-1", "node-2", "node-3"}
	c.Pause(nodes...)
	appendText("2")
	waitUntil(t, func() bool { return strings.Contains(f.first.readLog(), "save failed") })
	c.Resume(nodes...)
	c.WaitHealthy()
	appendText("3")
	require.NoError(t, input.Close())
	if appender.Wait() == nil {
		require.Equal(t, "123", readStoredFile())
	} else {
		require.Contains(t, []string{"1", "12"}, readStoredFile())
	}
	t.Run("OpenFilesOutlastOutage", func(t *testing.T) { testOpenFilesOutlastOutage(t, f, nodes) })
}

func TestKilledMount(t *testing.T) {
	f := newFixture(t, startCluster(t))
	editor := f.first.startShell()
	require.Empty(t, editor.runCommand("printf closed >closed; printf old >open; exec 3>open; printf %08000000d 0 >&3"))
	f.first.stopProcess(syscall.SIGKILL)
	remounted := f.startMountAt(f.first.directory, f.GetName())
	remounted.requireFile("closed", "closed")
	require.Contains(t, []int{len("old"), 8000000}, len(remounted.readFile("open")))

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		stopped := f.startMount(f.GetName())
		file, content := stopped.openFile("closed", os.O_WRONLY|os.O_TRUNC), makeText("incomplete", 8<<20)
		writeText(t, file, content)
		require.NotZero(t, stopped.stopProcess(signal))
		require.Error(t, file.Close())
		f.second.requireFile("closed", "closed")
		require.True(t, signal == syscall.SIGKILL || stopped.readUnsavedFiles()[0] == content)
	}
}

func TestPausedLockHolderChangesNothing(t *testing.T) {
	requirePrograms(t, "flock")
	f := newFixture(t, startCluster(t))
	paused, running, lockCrowdedFile := f.first.startShell(), f.second.startShell(), fillLockOwners(t, f)
	require.Empty(t, running.runCommand("exec 9>>renewed; flock 9"))
	require.Empty(t, paused.runCommand("printf old >data; exec 9>>lock; flock 9"))
	f.first.pauseProcess()
	f.second.requireScript("if flock -n lock true; then false; fi; flock lock true")
	require.NoError(t, f.first.command.Process.Signal(syscall.SIGCONT))

	for _, command := range []string{"printf late | dd of=journal", "rm data", "printf late | dd >&9"} {
		require.Contains(t, paused.runCommand(command), "Input/output error", command)
	}
	f.RequireAbsent("journal")
	f.RequireFile("data", []byte("old"))
	f.RequireFile("lock", nil)
	require.Empty(t, paused.runCommand("exec 9>&-"))
	waitUntil(t, func() bool { return paused.runCommand("rm data") == "" })
	require.Equal(t, "1\n", paused.runCommand("flock -n renewed true; echo $?"), "an older lock is still held")
	require.NoError(t, lockCrowdedFile(), "expired locks count towards the limit")
}

func TestKeys(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("file", []byte("old"))
	f.Cluster.MustRun("allocation", "create", "library")
	f.Cluster.MustRun("allocation", "create", "hidden")
	config := filepath.Join(t.TempDir(), "alice.toml")
	f.Cluster.MustRun("key", "create", "alice", "--write", f.GetName(), "--read", "library", "--output", config)
	all := f.startMount("--all", "--config", config)
	require.Equal(t, "library\n"+f.GetName()+"\n", all.requireScript("ls"))
	require.NoDirExists(t, all.getPath("hidden"))
	require.ErrorIs(t, os.Mkdir(all.getPath("new"), 0o755), syscall.EACCES)
	_, err := os.Create(all.getPath("library/file"))
	require.ErrorIs(t, err, syscall.EACCES)

	file := all.openFile(f.GetName()+"/file", os.O_WRONLY)
	writeText(t, file, "new")
	key, err := client.LoadConfig(config)
	require.NoError(t, err)
	f.Cluster.MustRun("key", "revoke", key.AccessKey)
	waitUntil(t, func() bool {
		_, err := os.Stat(all.getPath(f.GetName() + "/absent"))
		return os.IsPermission(err)
	})
	_, err = os.Stat(all.getPath("hidden"))
	require.ErrorIs(t, err, syscall.EACCES, "a name that the kernel has not cached")
	require.ErrorIs(t, file.Close(), syscall.EACCES)
	require.Equal(t, []string{"new"}, all.readUnsavedFiles())
	f.RequireFile("file", []byte("old"))
}
