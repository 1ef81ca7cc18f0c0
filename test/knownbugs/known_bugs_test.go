package knownbugs

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	repositoryRoot = "../.."
	portCount      = 200
	scriptTimeout  = 4 * time.Minute
	// cleanupTimeout is the time in which a terminated script stops its cluster.
	cleanupTimeout = 30 * time.Second
)

var (
	bugLinePattern    = regexp.MustCompile(`(?m)^BUG: (.*)`)
	scriptLinkPattern = regexp.MustCompile(`\(test/knownbugs/(testdata/\w+\.py)\)`)

	testDeclarationPattern = regexp.MustCompile(`(?m)^func (TestKnownBug\w+)`)
	testLinkPattern        = regexp.MustCompile(`\]\((\S+ "TestKnownBug\w+")\)`)
)

func listScripts(t *testing.T) []string {
	scripts, err := filepath.Glob("testdata/*.py")
	require.NoError(t, err)
	return scripts
}

func TestReadmeLinksEachScriptOnce(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(repositoryRoot, "README.md"))
	require.NoError(t, err)
	var linked []string
	for _, match := range scriptLinkPattern.FindAllStringSubmatch(string(readme), -1) {
		linked = append(linked, match[1])
	}
	require.ElementsMatch(t, listScripts(t), linked)
}

func TestReadmeLinksEachPackageTestOnce(t *testing.T) {
	repository := os.DirFS(repositoryRoot)
	var declared, linked []string
	for _, directory := range []string{"client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			for _, match := range testDeclarationPattern.FindAllSubmatch(source, -1) {
				declared = append(declared, fmt.Sprintf("%s %q", path, match[1]))
			}
			return err
		}))
	}
	readme, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	for _, match := range testLinkPattern.FindAllStringSubmatch(string(readme), -1) {
		linked = append(linked, match[1])
	}
	require.ElementsMatch(t, declared, linked)
}

// Some bugs are races, and some scripts need root or a tool. So a bug that does not show is a skip, unless the mode is strict.
func TestKnownBugStillShows(t *testing.T) {
	mode := os.Getenv("OSTRAKA_KNOWN_BUGS")
	if mode == "" {
		t.Skip("OSTRAKA_KNOWN_BUGS is unset: these scripts exhaust resources, so scripts/test.sh runs them after all other tests")
	}
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	for _, script := range listScripts(t) {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			t.Parallel()
			reportUnexpected := t.Skipf
			if mode == "strict" {
				reportUnexpected = t.Fatalf
			}
			output, err := runScript(t, script)
			switch bugLine := bugLinePattern.FindStringSubmatch(output); {
			case err == nil:
				reportUnexpected("UNEXPECTED PASS: if the bug is fixed, delete %s and its entry in the README", script)
			case bugLine == nil:
				reportUnexpected("the script cannot run here: %v: %s", err, output[strings.LastIndexByte(output, '\n')+1:])
			default:
				t.Log("expected failure:", bugLine[1])
			}
		})
	}
}

func runScript(t *testing.T, script string) (string, error) {
	path, err := filepath.Abs(script)
	require.NoError(t, err)
	environment := append(os.Environ(), "OSTRAKA_BINARY="+clustertest.GetBinary(t),
		fmt.Sprint("PORT_BASE=", clustertest.ReservePorts(t, portCount)), "XDG_STATE_HOME="+t.TempDir(),
		"AWS_EC2_METADATA_DISABLED=true", "PYTHONDONTWRITEBYTECODE=1", "PYTHONUNBUFFERED=1")
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", path)
	command.Dir, command.Env, command.WaitDelay = repositoryRoot, environment, cleanupTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}
