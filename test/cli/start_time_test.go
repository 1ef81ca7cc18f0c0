package cli

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/harness"
)

// checkSaveDuringConnectionIsKept delays each command's connection by a configuration file that is a named pipe.
func checkSaveDuringConnectionIsKept(p *copyPair) {
	// The members date a command's start too late by the travel time of a request.
	const saveDelay = 3 * time.Second
	config, err := os.ReadFile(p.cluster.GetManifest().Config)
	require.NoError(p, err)
	harness.PutFile(p.T, p.allocation, "tree/rm", nil)
	harness.PutFile(p.T, p.allocation, "tree/restore", nil)
	harness.PutFile(p.T, p.allocation, "tree/link.rclonelink", []byte("a"))
	require.NoError(p, os.Symlink("b", p.first+"/link"))
	commands, pipes := map[string]*exec.Cmd{}, map[string]*os.File{}
	for name, arguments := range map[string][]string{
		"rm": nil, "mv": {p.remote + "/a"}, "cp": {p.remote + "/b"}, "restore": {p.makeRestoreFlag()}, "put": {p.first + "/a"},
		"link": {p.first + "/link"},
	} {
		pipePath := p.TempDir() + "/client.toml"
		arguments = append(append([]string{name}, arguments...), p.remote+"/"+name, "--config", pipePath)
		if name == "link" {
			arguments[0], name = "put", "link.rclonelink"
		}
		commands[name] = p.cluster.NewCommand(arguments...)
		require.NoError(p, errors.Join(syscall.Mkfifo(pipePath, 0o600), commands[name].Start()))
		pipes[name], err = os.OpenFile(pipePath, os.O_WRONLY, 0) // It waits for the command.
		require.NoError(p, err)
		defer pipes[name].Close()
	}
	time.Sleep(saveDelay)
	for name, command := range commands {
		harness.PutFile(p.T, p.allocation, "tree/"+name, []byte("save"))
		_, err := pipes[name].Write(config)
		require.NoError(p, errors.Join(err, pipes[name].Close()))
		_ = command.Wait() // The exit code has its error.
		assert.Equal(p, harness.ExitConflict, command.ProcessState.ExitCode(), name)
	}
}
