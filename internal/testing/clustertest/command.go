package clustertest

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Result is the outcome of one run of the CLI.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a run of the binary that ignores the developer's own OSTRAKA_* settings, default cluster and working copies.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.Command(GetBinary(t), arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "OSTRAKA_") })
	stateDirectory := filepath.Join(filepath.Dir(command.Path), "state")
	command.Env = append(command.Env, "HOME=/nonexistent", "XDG_STATE_HOME="+stateDirectory, "GORACE=atexit_sleep_ms=0")
	return command
}

// RunCommand runs command to its end. It may be called from any goroutine.
func RunCommand(t testing.TB, command *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	if command.Stdout == nil {
		command.Stdout = &stdout
	}
	command.Stderr = &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		assert.NoError(t, err)
	}
	assert.NotRegexp(t, crashPattern, stderr.String(), "%v", command.Args[1:])
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// NewCommand returns a run of the CLI that uses the cluster's admin key.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	c.t.Helper()
	command := NewCommand(c.t, arguments...)
	command.Path = cmp.Or(c.binary, command.Path)
	command.Env = append(append(command.Env, c.environment...), "OSTRAKA_CONFIG="+c.configPath)
	return command
}

// Run runs the CLI.
func (c *Cluster) Run(arguments ...string) Result {
	c.t.Helper()
	return c.RunWithInput("", arguments...)
}

// RunWithInput runs the CLI with input as its standard input.
func (c *Cluster) RunWithInput(input string, arguments ...string) Result {
	c.t.Helper()
	command := c.NewCommand(arguments...)
	command.Stdin = strings.NewReader(input)
	return RunCommand(c.t, command)
}

// MustRun runs the CLI, requires success and returns the standard output.
func (c *Cluster) MustRun(arguments ...string) string {
	c.t.Helper()
	result := c.Run(arguments...)
	require.Zero(c.t, result.ExitCode, "ostraka %s\n%s%s", strings.Join(arguments, " "), result.Stdout, result.Stderr)
	return result.Stdout
}

// MustRunJSON runs the CLI with --json, requires success and decodes the output into value.
func (c *Cluster) MustRunJSON(value any, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.MustRun(append(slices.Clip(arguments), "--json")...)), value))
}
