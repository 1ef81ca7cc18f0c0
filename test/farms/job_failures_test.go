//go:build linux

package farms

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

var jobFailureTests = subtests{
	"FailedJob": testFailedJob, "StoppedRun": testStoppedRun, "LeftoverProcesses": testLeftoverProcesses, "RefusedJob": testRefusedJob,
	"JobOutlastsRetention": testJobOutlastsRetention, "JobMissesInput": testJobMissesInput, "KilledPublication": testKilledPublication,
	"SignalAfterCommit": testSignalAfterCommit,
}

func testFailedJob(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"input": ""})
	expected := f.listFiles()
	f.runJob(42, "rm input; echo 1 > frame; exit 42")
	f.runJob(128+9, "rm input; echo 1 > frame; kill -KILL $$")
	require.Contains(t, f.runJob(1, "echo 1 > frame; kill -KILL $PPID").stderr, "supervisor has ended")
	result := f.Cluster.Run("run", f.GetName(), t.TempDir(), "--cache-dir", f.cacheDirectory, "--", "absent-program")
	require.Equal(t, 127, result.ExitCode, result.Stderr)
	require.Equal(t, expected, f.listFiles())
	require.Empty(t, f.listWorkspaces())
}

// A full standard output blocks the process between its commit and its exit.
func testSignalAfterCommit(t *testing.T, f *fixture) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	pipeSize, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, pipeSize))
	require.NoError(t, err)
	command := f.newJobCommand("", "echo 1 > frame")
	command.Stdout = writer
	require.NoError(t, command.Start())
	require.NoError(t, writer.Close())
	waitUntil(t, func() bool { return len(f.listFiles()) > 0 })
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	_, err = io.Copy(io.Discard, reader)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
}

func testStoppedRun(t *testing.T, f *fixture) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		// The background process keeps the standard output open until it is killed.
		j := f.startJob(`echo 1 > frame; trap 'exit 0' TERM; setsid sleep 1000 & echo paused; wait`)
		require.NoError(t, j.command.Process.Signal(signal))
		j.waitForJob()
		require.Equal(t, signal, j.command.ProcessState.Sys().(syscall.WaitStatus).Signal())
		require.Empty(t, f.listFiles())
	}
	require.Len(t, f.listWorkspaces(), 1)
	running := f.startJob("echo 1 > frame; " + pauseStep)
	f.runJob(0, "true")
	running.finishJob(0)
	f.RequireFile("frame", []byte("1\n"))
	require.Empty(t, f.listWorkspaces())
}

func testLeftoverProcesses(t *testing.T, f *fixture) {
	outcome := f.runJob(0, `mkfifo fifo; (setsid sh -c 'sleep 1000 & echo $! > fifo; wait' &); cat fifo; rm fifo; echo 1 > frame`)
	processID, err := strconv.Atoi(strings.TrimSpace(outcome.stdout))
	require.NoError(t, err)
	require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH)
	require.Contains(t, outcome.stderr, "killed the processes that the command had left running")
	f.RequireFile("frame", []byte("1\n"))
}

func testRefusedJob(t *testing.T, f *fixture) {
	requireRefusal := func(expectedCode int, expectedMessage string, flags ...string) {
		t.Helper()
		outcome := f.runJob(expectedCode, "echo started", flags...)
		require.Empty(t, outcome.stdout)
		require.Contains(t, outcome.stderr, expectedMessage)
	}
	_, readKey := f.createKey("--read")
	requireRefusal(1, "permission denied", readKey)
	requireRefusal(6, `snapshot "absent"`, "--at-snapshot=absent")
	require.Equal(t, 2, f.Cluster.Run("run", f.GetName(), t.TempDir(), "true").ExitCode)

	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{QuotaBytes: new(int64(1000))}))
	outcome := f.runJob(1, "echo 1 > small; head -c 1M /dev/zero > large")
	require.Contains(t, outcome.stderr, "quota")
	require.FileExists(t, filepath.Join(outcome.OutputDirectory, "large"))
	require.Empty(t, f.listFiles())
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{ReadOnly: new(true)}))
	requireRefusal(1, "read-only")
}

func testJobOutlastsRetention(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"input": "pinned"})
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	j := f.startJob(pauseStep + "; cp input output")
	later := f.putFiles(map[string]string{"input": "second"})
	f.putFiles(map[string]string{"input": "third"})
	f.waitForPrune(later)
	j.finishJob(0)
	f.RequireFile("output", []byte("pinned"))
	snapshots, err := f.ListSnapshots(t.Context())
	require.NoError(t, err)
	require.Empty(t, snapshots)
}

func testJobMissesInput(t *testing.T, f *fixture) {
	version := f.putFiles(map[string]string{"textures/wood": "pinned"})
	j := f.startJob("exec 3> frame; " + pauseStep + "; cat textures/wood >&3 || echo untextured >&3")
	f.putFiles(map[string]string{"textures/wood": "second"})
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	f.waitForPrunedFile(version, "textures/wood")
	j.resumeJob()
	outcome := j.waitForJob()
	require.Contains(t, outcome.stderr, "the command may have missed an input")
	f.RequireAbsent("frame")
}

// startFrameJob writes a take, which replaces the directory that putTakes has stored.
func (f *fixture) startFrameJob(index int, flags ...string) *runningJob {
	return f.startJob(fmt.Sprintf(`rm -r %d; mkdir %[1]d; cd %[1]d; for n in $(seq 20); do echo $n > $n; done; yes | head -c 2M > large; %s`,
		index, pauseStep), flags...)
}

func (f *fixture) putTakes(count int) {
	contents := map[string]string{}
	for index := range count {
		contents[fmt.Sprint(index, "/old")] = ""
	}
	f.putFiles(contents)
}

// isTakePublished fails unless the take is whole at one version, or as before.
func (f *fixture) isTakePublished(index int) bool {
	f.T.Helper()
	var paths []string
	versions := map[uint64]bool{}
	for entry, err := range f.List(f.T.Context(), client.ListOptions{Prefix: fmt.Sprint(index, "/")}) {
		require.NoError(f.T, err)
		paths, versions[entry.Version] = append(paths, entry.Path), true
	}
	if require.Len(f.T, versions, 1); len(paths) == 1 {
		require.Equal(f.T, fmt.Sprint(index, "/old"), paths[0])
		return false
	}
	require.Len(f.T, paths, 22)
	f.RequireFile(fmt.Sprint(index, "/20"), []byte("20\n"))
	f.RequireFile(fmt.Sprint(index, "/large"), []byte(strings.Repeat("y\n", 1<<20)))
	return true
}

// testKilledPublication spreads the kills over the time of one publication. Each outcome is valid.
func testKilledPublication(t *testing.T, f *fixture) {
	killCount := 4
	_, _ = fmt.Sscan(os.Getenv("OSTRAKA_KILLED_JOBS"), &killCount)
	f.putTakes(1 + killCount)
	first := f.startFrameJob(0)
	startedAt := time.Now()
	first.finishJob(0)
	duration, publishedCount := min(time.Since(startedAt), time.Second), 0
	require.True(t, f.isTakePublished(0))
	for index := 1; index <= killCount; index++ {
		j := f.startFrameJob(index)
		j.resumeJob()
		time.Sleep(duration * time.Duration(index) / time.Duration(killCount))
		_ = j.command.Process.Kill()
		if j.waitForJob(); f.isTakePublished(index) {
			publishedCount++
		}
	}
	t.Logf("%d of %d killed jobs have published", publishedCount, killCount)
}

func testJobsUnderNodeFailures(t *testing.T, f *fixture) {
	const unavailableCode, unknownCode = 4, 5
	f.putTakes(4)
	f.Cluster.WaitHealthy()
	jobs := []*runningJob{f.startFrameJob(0), f.startFrameJob(1), f.startFrameJob(2), f.startFrameJob(3, "--timeout=1s")}
	jobs[0].resumeJob()
	jobs[1].resumeJob()
	f.Cluster.Kill("node-1", "node-4", "node-7")
	outcomes := []jobOutcome{jobs[0].waitForJob(), jobs[1].waitForJob(), jobs[2].finishJob(0)}
	f.Cluster.Kill("node-2")
	jobs[3].resumeJob()
	outcomes = append(outcomes, jobs[3].waitForJob())
	require.NotZero(t, outcomes[3].exitCode)

	f.Cluster.Start("node-1", "node-2", "node-4", "node-7")
	f.Cluster.WaitHealthy()
	for index, outcome := range outcomes {
		require.Contains(t, []int{0, unavailableCode, unknownCode}, outcome.exitCode, outcome.stderr)
		if isPublished := f.isTakePublished(index); outcome.exitCode != unknownCode {
			require.Equal(t, outcome.exitCode == 0, isPublished, outcome.stderr)
		}
		if outcome.exitCode != 0 {
			require.FileExists(t, filepath.Join(outcome.OutputDirectory, fmt.Sprint(index), "large"))
		}
	}
}
