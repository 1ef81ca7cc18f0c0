package knownbugs

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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
	scriptLinkPattern = regexp.MustCompile(`\((?:\.\./)?test/knownbugs/(testdata/\w+\.py)\)`)

	// A name in lower case is that of a subtest's function, which shares a cluster.
	testDeclarationPattern = regexp.MustCompile(`(?m)^func ([Tt]estKnownBug\w+)`)
	testLinkPattern        = regexp.MustCompile(`\]\((?:\.\./)?(\S+ "[Tt]estKnownBug\w+")\)`)
)

func listScripts(t *testing.T) []string {
	scripts, err := filepath.Glob("testdata/*.py")
	require.NoError(t, err)
	return scripts
}

// requireLinkedOnce compares declared with the first group of each match of linkPattern in the pages that list bugs and assumptions.
func requireLinkedOnce(t *testing.T, declared []string, linkPattern *regexp.Regexp) {
	linkCounts := map[string]int{}
	for _, page := range []string{"README.md", "docs/guarantees.md"} {
		text, err := os.ReadFile(filepath.Join(repositoryRoot, page))
		require.NoError(t, err)
		for _, match := range linkPattern.FindAllStringSubmatch(string(text), -1) {
			linkCounts[match[1]]++
			if !slices.Contains(declared, match[1]) {
				t.Errorf("%s links to %s, which does not exist", page, match[1])
			}
		}
	}
	for _, name := range declared {
		if linkCounts[name] != 1 {
			t.Errorf("%s has %d links in README.md and docs/guarantees.md, expected 1", name, linkCounts[name])
		}
	}
}

func TestManualLinksEachScriptOnce(t *testing.T) {
	requireLinkedOnce(t, listScripts(t), scriptLinkPattern)
}

func TestManualLinksEachPackageTestOnce(t *testing.T) {
	repository := os.DirFS(repositoryRoot)
	var declared []string
	for _, directory := range []string{"client", "cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "test/knownbugs/") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			for _, match := range testDeclarationPattern.FindAllSubmatch(source, -1) {
				declared = append(declared, fmt.Sprintf("%s %q", path, match[1]))
			}
			return err
		}))
	}
	requireLinkedOnce(t, declared, testLinkPattern)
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
				reportUnexpected("UNEXPECTED PASS: if the bug is fixed, delete %s and its known issue", script)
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
