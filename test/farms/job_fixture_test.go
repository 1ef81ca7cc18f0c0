//go:build linux

package farms

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/mount/job"
)

const (
	// pauseStep makes a script wait for runningJob.finishJob.
	pauseStep = "echo paused; read -r _"
	// otherUserID has no privileges.
	otherUserID  = 65534
	conflictCode = 3
)

// checkNamespaces returns why this process cannot run a job.
var checkNamespaces = sync.OnceValue(func() error {
	if filesystems, _ := os.ReadFile("/proc/filesystems"); !strings.Contains(string(filesystems), "overlay") {
		return &os.PathError{Op: "find overlay in", Path: "/proc/filesystems", Err: os.ErrNotExist}
	}
	if os.Getenv(namespaceVariable) != "" {
		return nil
	}
	return exec.Command("unshare", "--user", "--map-root-user", "--mount", "true").Run()
})

// runningJob is `ostraka run` with a shell script, which starts in the job's directory.
type runningJob struct {
	t         *testing.T
	command   *exec.Cmd
	input     io.WriteCloser
	output    *bufio.Reader
	errorPath string
}

type jobOutcome struct {
	job.Result
	exitCode       int
	stdout, stderr string
}

func (f *fixture) newJobCommand(remoteSuffix, script string, flags ...string) *exec.Cmd {
	skipUnless(f.T, checkNamespaces())
	arguments := append([]string{"run", f.GetName() + remoteSuffix, ".", "--json", "--cache-dir", f.cacheDirectory}, flags...)
	command := f.Cluster.NewCommand(append(arguments, "--", "sh", "-ec", script)...)
	command.Dir, command.SysProcAttr = f.T.TempDir(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func startCommand(t *testing.T, command *exec.Cmd) *runningJob {
	j := &runningJob{t: t, command: command, errorPath: filepath.Join(t.TempDir(), "stderr")}
	errorFile, err := os.Create(j.errorPath)
	require.NoError(t, err)
	defer errorFile.Close()
	command.Stderr = errorFile
	j.input, err = command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	j.output = bufio.NewReader(output)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return j
}

// startJob returns once script has reached its pauseStep.
func (f *fixture) startJob(script string, flags ...string) *runningJob {
	f.T.Helper()
	j := startCommand(f.T, f.newJobCommand("", script, flags...))
	j.waitForPause()
	return j
}

func (j *runningJob) waitForPause() {
	j.t.Helper()
	line, _ := j.output.ReadString('\n')
	require.Equal(j.t, "paused\n", line, j.readErrors())
}

func (j *runningJob) readErrors() string {
	text, _ := os.ReadFile(j.errorPath)
	return string(text)
}

func (j *runningJob) resumeJob() { _, _ = io.WriteString(j.input, "\n") }

// waitForJob returns once each process of the job has closed its standard output.
func (j *runningJob) waitForJob() (outcome jobOutcome) {
	j.t.Helper()
	output, err := io.ReadAll(j.output)
	require.NoError(j.t, err)
	_ = j.command.Wait()
	outcome.exitCode, outcome.stderr = j.command.ProcessState.ExitCode(), j.readErrors()
	require.NotRegexp(j.t, "DATA RACE|panic", outcome.stderr)
	stdout, result, hasResult := strings.Cut(string(output), "{\n")
	if outcome.stdout = stdout; hasResult {
		require.NoError(j.t, json.Unmarshal([]byte("{"+result), &outcome.Result))
	}
	return outcome
}

func (j *runningJob) finishJob(expectedCode int) jobOutcome {
	j.t.Helper()
	j.resumeJob()
	outcome := j.waitForJob()
	require.Equal(j.t, expectedCode, outcome.exitCode, outcome.stderr)
	return outcome
}

func (f *fixture) runJob(expectedCode int, script string, flags ...string) jobOutcome {
	f.T.Helper()
	return startCommand(f.T, f.newJobCommand("", script, flags...)).finishJob(expectedCode)
}

// listFiles returns the version of each stored path.
func (f *fixture) listFiles() map[string]uint64 {
	versions := map[string]uint64{}
	for entry, err := range f.List(f.T.Context(), client.ListOptions{}) {
		require.NoError(f.T, err)
		versions[entry.Path] = entry.Version
	}
	return versions
}

func (f *fixture) listWorkspaces() []string {
	paths, err := filepath.Glob(filepath.Join(f.cacheDirectory, "jobs", "*"))
	require.NoError(f.T, err)
	return paths
}
