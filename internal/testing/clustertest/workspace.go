package clustertest

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// watchdogScript cleans up the workspace $1 when its standard input closes,
// which the kernel does however the test process ends.
const watchdogScript = `
read -r _
for directory in "$1"/cluster-*; do "$1/ostraka" dev down --dir "$directory"; done
rm -rf "$1"`

// workspace is the temporary directory of one test process, with the binary and every cluster.
type workspace struct {
	directory string
	// watchdogInput is referenced so that no finalizer closes it.
	watchdogInput io.Closer
}

var getWorkspace = sync.OnceValues(func() (*workspace, error) {
	directory, err := os.MkdirTemp("", "ostraka-test-")
	if err != nil {
		return nil, err
	}
	watchdog := exec.Command("sh", "-c", watchdogScript, "watchdog", directory)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := watchdog.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := watchdog.Start(); err != nil {
		return nil, err
	}
	return &workspace{directory, input}, BuildCommand("./cmd/ostraka", filepath.Join(directory, "ostraka"))
})

// GetBinary returns the path of the ostraka binary. It is built once for each test process, with -race if the tests are.
func GetBinary(t testing.TB) string {
	t.Helper()
	workspace, err := getWorkspace()
	require.NoError(t, err)
	return filepath.Join(workspace.directory, "ostraka")
}

// MakeDirectory returns an empty directory for `ostraka dev up`. The cluster in it is stopped, at the latest, when the test process ends.
func MakeDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(filepath.Dir(GetBinary(t)), "cluster-")
	require.NoError(t, err)
	return directory
}

// IsRaceEnabled reports whether the tests, and so the binary, use the race detector.
func IsRaceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// BuildCommand writes the binary of mainPackage, which is relative to the module root, to path. It has -race if the tests do.
func BuildCommand(mainPackage, path string, buildFlags ...string) error {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("go env GOMOD: %w", err)
	}
	// Unlike `go build`, `go run` keeps the linked binary in the build cache, so all test processes share one link.
	arguments := append([]string{"run", fmt.Sprintf("-race=%t", IsRaceEnabled()), "-exec=cp"}, buildFlags...)
	build := exec.Command("go", append(arguments, mainPackage, path)...)
	build.Dir = filepath.Dir(strings.TrimSpace(string(moduleFile)))
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	// `go test` reuses a cached result unless a directory that the test opened has changed.
	for _, sources := range []string{"client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(build.Dir, sources), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}
