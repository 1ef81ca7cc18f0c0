package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
)

// runInProcess runs root without a configured cluster, and returns the exit code and standard error.
func runInProcess(t *testing.T, root *cobra.Command, arguments ...string) (int, string) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv(configVariable, "")
	var stderr strings.Builder
	root.SetOut(io.Discard)
	root.SetErr(&stderr)
	return execute(root, arguments), stderr.String()
}

func TestUsageErrorsExitWithCode2(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"frobnicate":                  "unknown command",
		"dev sideways":                "unknown command",
		"allocation lst":              "similar commands: list",
		"put a b film/":               "Usage: ostraka put [-r] LOCAL REMOTE",
		"cp scene.blend film/":        "'ostraka put' for a local file",
		"ls --colour":                 "unknown flag",
		"put only-one":                "accepts 2 arg(s)",
		"put - /absolute":             "ALLOCATION/PATH",
		"put - s3://film/a":           "ALLOCATION/PATH",
		"put . film/a":                "use -r",
		"put - film/a --if-version 0": "--if-absent",
		"put - film/a --if-version 1 --if-absent":   "if-absent",
		"put - film/a --atomic":                     "needs -r",
		"get film/a - --at-time yesterday":          "such as",
		"restore film":                              "at least one",
		"cp ./a film/a":                             "ALLOCATION/PATH",
		"mv film/a other/a":                         "cp",
		"get -r film -":                             "needs a directory",
		"allocation set film":                       "at least one",
		"allocation set film --quota lots":          "such as",
		"allocation set film --conflict-mode loose": "last-writer-wins",
		"allocation set film --quota 0.4":           "such as",
		"allocation set film --retention 1.5d":      "30d",
		"allocation set film --retention=-1h":       "30d",
		"allocation set film --retention 999999d":   "30d",
		"put - film/a --dry-run":                    "needs -r",
		"get film/a a --force":                      "needs -r",
		"restore film --to-version 0x10":            "decimal",
		"dev down --dir=":                           "--dir is empty",
		"dev up --nodes 9":                          "below 10",
		"dev up --port-base 65530":                  "65535",
		"node --name a":                             "required flag",
		"bench --clients 0 --rate 1":                "client count",
		"bench --clients 9":                         "--rate or --phases",
		"bench --clients 9 --rate 1 --keys 2":       "--keys does not apply",
		"bench --clients 9 --set-up-only":           "--keys-file",
		"bench --mounts 2":                          "requires --clients",
		"bench --concurrency 0":                     "concurrency",
		"bench --pprof-listen :6060":                "loopback",
	} {
		exitCode, stderr := runInProcess(t, newRootCommand(), strings.Fields(commandLine)...)
		require.Equal(t, exitUsage, exitCode, "%s: %s", commandLine, stderr)
		require.Contains(t, stderr, expected, commandLine)
	}
}

func TestMissingConfigurationSaysWhatToDo(t *testing.T) {
	exitCode, stderr := runInProcess(t, newRootCommand(), "status")
	require.Equal(t, exitFailure, exitCode)
	require.Contains(t, stderr, "ostraka dev up")
}

func TestVersionFlagIsAccepted(t *testing.T) {
	exitCode, stderr := runInProcess(t, newRootCommand(), "--version")
	require.Equal(t, exitSuccess, exitCode, stderr)
}

func TestUnreachableClusterDoesNotRecommendStatus(t *testing.T) {
	directory := t.TempDir()
	exitCode, stderr := runInProcess(t, newRootCommand(), "cluster", "init", "--dir", directory, "--controllers", "127.0.0.1:0")
	require.Equal(t, exitSuccess, exitCode, stderr)

	exitCode, stderr = runInProcess(t, newRootCommand(), "status", "--timeout", "50ms", "--config", filepath.Join(directory, "client.toml"))
	require.Equal(t, exitUnavailable, exitCode, stderr)
	require.Contains(t, stderr, "ostraka dev up")
	require.NotContains(t, stderr, "ostraka status")
}

func TestInterruptedCommandNamesTheCause(t *testing.T) {
	_, advice := classifyError(newRootCommand(), fmt.Errorf("read: %w", context.Canceled))
	require.Contains(t, advice, "interrupted")
}

func TestEmptyClusterHasNoFailureDomainLine(t *testing.T) {
	var output strings.Builder
	writeStatus(&output, &client.Status{})
	require.NotContains(t, output.String(), "failure domains")
}

func TestExitCodeOfEachErrorClass(t *testing.T) {
	for err, expected := range map[error]int{
		errors.New("other"): 1, client.ErrPermission: 1, client.ErrNoSpace: 1, client.ErrConditionFailed: 3, client.ErrConcurrentWrite: 3,
		client.ErrUnavailable: 4, client.ErrOutcomeUnknown: 5, client.ErrNotFound: 6, client.ErrAllocationNotFound: 6,
		errors.Join(client.ErrUnavailable, client.ErrOutcomeUnknown): 5,
	} {
		exitCode, _ := classifyError(newRootCommand(), fmt.Errorf("wrapped: %w", err))
		require.Equal(t, expected, exitCode, err)
	}
}

func TestServerFlagsOverrideTheEnvironment(t *testing.T) {
	var name, dataDirectory string
	server := &cobra.Command{Use: "server"}
	server.Flags().StringVar(&name, "name", "", "")
	server.Flags().StringVar(&dataDirectory, "data-dir", "", "")
	requireFlags(server, "name", "data-dir")
	root := newParentCommand("ostraka", "", finishServerCommand(server, func(context.Context, *slog.Logger, *monitoring.Monitor) error {
		return nil
	}))
	t.Setenv("OSTRAKA_NAME", "from the environment")
	t.Setenv("OSTRAKA_DATA_DIR", "/data")

	exitCode, stderr := runInProcess(t, root, "server", "--name", "from the flag")
	require.Equal(t, exitSuccess, exitCode, stderr)
	require.Equal(t, []string{"from the flag", "/data"}, []string{name, dataDirectory})

	t.Setenv("OSTRAKA_LOG_LEVEL", "loud")
	exitCode, stderr = runInProcess(t, root, "server")
	require.Equal(t, exitUsage, exitCode)
	require.Contains(t, stderr, "OSTRAKA_LOG_LEVEL")
}

func TestEscapedTextIsInertAndValidJSON(t *testing.T) {
	const name = "é 日本\x1b[2J\n\t\u009b\u202e\x7f"
	require.Equal(t, `é 日本\u001b[2J\u000a\u0009\u009b\u202e\u007f`, escapeText(name))

	encoded, err := json.Marshal(name)
	require.NoError(t, err)
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(escapeText(string(encoded))), &decoded))
	require.Equal(t, name, decoded)
}

func TestGatewayRefusesPlainHTTPBeyondLoopback(t *testing.T) {
	exitCode, stderr := runInProcess(t, newRootCommand(),
		"gateway", "--name", "a", "--data-dir", t.TempDir(),
		"--listen", ":0", "--forward-listen", "127.0.0.1:0", "--controllers", "127.0.0.1:1", "--join-token", "unused")
	require.Equal(t, exitFailure, exitCode)
	require.Contains(t, stderr, "--allow-plain-http")
}
