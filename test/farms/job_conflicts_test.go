//go:build linux

package farms

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

var jobConflictTests = subtests{
	"JobsWriteOnePath": testJobsWriteOnePath, "JobConflicts": testJobConflicts, "JobsShareDirectories": testJobsShareDirectories,
	"JobKeepsHiddenFiles": testJobKeepsHiddenFiles, "JobPrefixIsNoDirectory": testJobPrefixIsNoDirectory,
}

func testJobsWriteOnePath(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"out/old": ""})
	var jobs []*runningJob
	for index := range 2 {
		jobs = append(jobs, f.startJob(fmt.Sprintf("echo %d | tee out/frame > out/%[1]d.log; %s", index, pauseStep)))
	}
	for _, j := range jobs {
		j.resumeJob()
	}
	outcomes := []jobOutcome{jobs[0].waitForJob(), jobs[1].waitForJob()}
	require.ElementsMatch(t, []int{0, conflictCode}, []int{outcomes[0].exitCode, outcomes[1].exitCode})
	for index, outcome := range outcomes {
		expected, logPath := fmt.Appendln(nil, index), fmt.Sprintf("out/%d.log", index)
		if outcome.exitCode == 0 {
			f.RequireFile("out/frame", expected)
			f.RequireFile(logPath, expected)
			continue
		}
		f.RequireAbsent(logPath)
		require.Contains(t, outcome.stderr, `path "out/frame" has changed`)
		kept, err := os.ReadFile(filepath.Join(outcome.OutputDirectory, "out/frame"))
		require.NoError(t, err)
		require.Equal(t, expected, kept)
	}
}

func testJobConflicts(t *testing.T, f *fixture) {
	// Each case has a directory with file, tree/file and tree/sub/file. A colleague changes path there during the job.
	cases := []struct {
		script, path string
		isDeletion   bool
	}{
		{"echo 1 >> file", "file", false}, {"echo 1 >> file", "file", true}, {"rm file", "file", false}, {"chmod 600 file", "file", false},
		{"rm -r tree", "tree/sub/new", false}, {"rm -r tree; mkdir tree", "tree/new", false}, {"rm -r tree", "tree/file", true},
		{"mv tree moved", "tree/new", false}, {"mv tree moved", "tree/file", false}, {"mv tree moved", "moved/sub/file", false},
		{"echo 1 > new", "new/file", false}, {"echo 1 > new", "new.rclonelink", false}, {"mkdir new", "new", false},
		{"echo 1 > tree/new", "tree", false}, {"cp -p file copy; mv copy file", "file", false},
	}
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{LastWriterWins: new(true)}))
	contents := map[string]string{}
	for index := range cases {
		for _, name := range []string{"file", "tree/file", "tree/sub/file"} {
			contents[fmt.Sprint(index, "/", name)] = "pinned"
		}
	}
	atVersion := fmt.Sprint("--at-version=", f.putFiles(contents))
	for index, c := range cases {
		path := fmt.Sprint(index, "/", c.path)
		if c.isDeletion {
			_, err := f.Delete(t.Context(), path, client.DeleteOptions{})
			require.NoError(t, err)
		} else {
			f.PutFile(path, []byte("colleague"))
		}
		expected := f.listFiles()
		outcome := f.runJob(conflictCode, fmt.Sprintf("cd %d; %s; echo 1 > output", index, c.script), atVersion)
		require.Equal(t, expected, f.listFiles(), c.script)
		require.Contains(t, outcome.stderr, fmt.Sprintf(`path "%s`, filepath.Dir(path+"x")), c.script)
		require.FileExists(t, filepath.Join(outcome.OutputDirectory, fmt.Sprint(index), "output"))
	}
}

func testJobsShareDirectories(t *testing.T, f *fixture) {
	const jobCount = 6
	contents := map[string]string{"logs/": ""}
	for index := range jobCount {
		contents[fmt.Sprint("queue/", index)] = ""
	}
	f.putFiles(contents)
	var jobs []*runningJob
	for index := range jobCount {
		jobs = append(jobs, f.startJob(fmt.Sprintf(`mkdir -p out/beauty out/depth empty; rm queue/%d
			touch out/beauty/%[1]d out/depth/%[1]d logs/%[1]d; touch -d @1000 logs; %s`, index, pauseStep)))
	}
	for _, j := range jobs {
		j.resumeJob()
	}
	for index, j := range jobs {
		version, files := j.finishJob(0).Version, f.listFiles()
		for _, directory := range []string{"out/beauty/", "out/depth/", "logs/"} {
			require.Equal(t, version, files[fmt.Sprint(directory, index)])
		}
	}
	require.Len(t, f.listFiles(), 3*jobCount+6)
}

func testJobKeepsHiddenFiles(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"tree/shown": "", "tree//hidden": "unseen"})
	require.Contains(t, f.runJob(conflictCode, "rm -r tree").stderr, `"tree//hidden", which a mount cannot show`)
	require.Len(t, f.listFiles(), 2)
}

// A file or a link with the name of the prefix, or of a directory above it, would hide the output.
func testJobPrefixIsNoDirectory(t *testing.T, f *fixture) {
	for index, suffix := range []string{"", ".rclonelink", "/take", "/take.rclonelink"} {
		prefix, path := fmt.Sprint("/", index, "/take"), fmt.Sprint(index, suffix)
		j := startCommand(t, f.newJobCommand(prefix, "echo 1 > frame; "+pauseStep))
		j.waitForPause()
		f.PutFile(path, []byte("target"))
		expected := f.listFiles()
		outcome := j.finishJob(conflictCode)
		require.Contains(t, outcome.stderr, fmt.Sprintf("path %q has changed", path))
		require.FileExists(t, filepath.Join(outcome.OutputDirectory, "frame"))

		outcome = startCommand(t, f.newJobCommand(prefix, "echo started; echo 1 > frame")).waitForJob()
		require.NotZero(t, outcome.exitCode)
		require.Contains(t, outcome.stderr, "is a file or a symbolic link, and not a directory")
		require.NotContains(t, outcome.stdout, "started")
		require.Equal(t, expected, f.listFiles())
	}
}
