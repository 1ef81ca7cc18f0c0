//go:build linux

package mount

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The editors are accounts that every Linux system has. Their passwords exist only in the test's own database.
const firstEditor, secondEditor, sambaPassword = "daemon", "bin", "password"

type sambaServer struct {
	t                           *testing.T
	directory, configPath, port string
}

// startSamba runs the shipped configuration, with its own port, state and users.
func startSamba(t *testing.T, m *mount) *sambaServer {
	// The path of a test's directory is too long for a socket.
	directory, err := os.MkdirTemp("", "samba")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	s := &sambaServer{t, directory, filepath.Join(directory, "smb.conf"), fmt.Sprint(clustertest.ReservePorts(t, 1))}
	shipped, err := os.ReadFile("../../deploy/samba/smb.conf")
	require.NoError(t, err)
	global := "[global]\ninterfaces = 127.0.0.1\nbind interfaces only = yes\nsmb ports = " + s.port + "\nlog file = " + directory + "/log"
	for _, setting := range []string{"private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"} {
		global += fmt.Sprintf("\n%s = %s", setting, directory)
	}
	replacer := strings.NewReplacer("[global]", global, "/mnt/film", m.directory, "@editors", firstEditor+" "+secondEditor)
	require.NoError(t, os.WriteFile(s.configPath, []byte(replacer.Replace(string(shipped))), 0o644))
	require.NoError(t, os.Chmod(directory, 0o755))
	for _, user := range []string{firstEditor, secondEditor} {
		command := exec.CommandContext(t.Context(), "smbpasswd", "-c", s.configPath, "-s", "-a", user)
		command.Stdin = strings.NewReader(strings.Repeat(sambaPassword+"\n", 2))
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	server := exec.Command("smbd", "--foreground", "--no-process-group", "--configfile", s.configPath, "--log-basename", directory)
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_, _ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL), server.Wait()
		if t.Failed() {
			t.Log(readMatchingFiles(t, directory+"/log*"))
		}
	})
	waitUntil(t, func() bool {
		connection, err := net.Dial("tcp", "127.0.0.1:"+s.port)
		return err == nil && connection.Close() == nil
	})
	return s
}

func (s *sambaServer) formatClientCommand(user string) string {
	return fmt.Sprintf("smbclient //127.0.0.1/film --configfile %s --port %s --user %s%%%s", s.configPath, s.port, user, sambaPassword)
}

// runClient runs commands on one connection. The exit code of smbclient is only that of the last, so callers check the output.
func (s *sambaServer) runClient(user string, commands ...string) string {
	ctx, cancel := context.WithTimeout(s.t.Context(), clustertest.ConvergenceTimeout)
	defer cancel()
	arguments := strings.Fields(s.formatClientCommand(user))
	client := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	client.Dir, client.Stdin = s.directory, strings.NewReader(strings.Join(commands, "\n")+"\n")
	output, _ := client.CombinedOutput()
	return string(output)
}

// checkOverlappingUploads lets one editor's whole upload fall into that of another.
func checkOverlappingUploads(t *testing.T, f *fixture, m *mount, s *sambaServer) {
	f.PutFile("take.mov", []byte("original"))
	arguments, content := strings.Fields(s.formatClientCommand(firstEditor)), makeText("upload", 24<<20)
	upload := exec.CommandContext(t.Context(), arguments[0], append(arguments[1:], "-c", "put - take.mov")...)
	var output strings.Builder
	upload.Stdout, upload.Stderr = &output, &output
	input, err := upload.StdinPipe()
	require.NoError(t, cmp.Or(err, upload.Start()))
	_, err = io.WriteString(input, content[:16<<20])
	require.NoError(t, err)
	waitUntil(t, func() bool { return m.statFile("take.mov").Size > int64(len("original")) })
	require.NotContains(t, s.runClient(secondEditor, "put theirs take.mov"), "NT_STATUS")
	_, err = io.WriteString(input, content[16<<20:])
	require.NoError(t, cmp.Or(err, input.Close()))
	require.Error(t, upload.Wait())
	require.Regexp(t, `NT_STATUS_\w+ closing remote file`, output.String())
	f.RequireFile("take.mov", []byte("theirs"))
	require.True(t, slices.Equal([]string{content}, readMatchingFiles(t, f.second.getPath("take.conflict-*"))))
}

func testSamba(t *testing.T, f *fixture) {
	requirePrograms(t, "smbd", "smbpasswd", "smbclient")
	m := f.startSharedMount()
	s, content := startSamba(t, m), makeText("take", 9<<20)
	for name, text := range map[string]string{"take": content, "ours": "ours", "theirs": "theirs"} {
		require.NoError(t, saveInPlace(filepath.Join(s.directory, name), text))
	}
	f.PutFile("cut.edl", []byte("original"))
	require.NotContains(t, s.runClient(firstEditor, "mkdir new", "put take new/temporary", "put ours new/temporary:comment",
		"rename new/temporary new/take.mov", "rename new shots"), "NT_STATUS")
	f.second.requireFile("shots/take.mov", content)
	output := s.runClient(secondEditor, "ls shots/*", "get SHOTS/Take.mov copy-1", "get shots/take.mov:comment copy-2",
		"del shots/take.mov", "rmdir shots")
	require.NotContains(t, output, "NT_STATUS")
	require.Regexp(t, `take\.mov +\w+ +9437184`, output)
	require.True(t, strings.Join(readMatchingFiles(t, s.directory+"/copy-*"), "") == content+"ours")
	require.Equal(t, "cut.edl\n", f.second.requireScript("ls -A"))

	for _, saveTheirs := range []string{
		"!cp theirs " + f.second.getPath("cut.edl"), "!" + s.formatClientCommand(secondEditor) + " -c 'get cut.edl read; put theirs cut.edl'",
	} {
		output := s.runClient(firstEditor, "get cut.edl read", saveTheirs, "put ours cut.edl")
		require.Regexp(t, `NT_STATUS_\w+ closing remote file`, output)
		f.RequireFile("cut.edl", []byte("theirs"))
	}
	require.Equal(t, []string{"ours", "ours"}, f.second.readConflictCopies())
	require.NotContains(t, s.runClient(firstEditor, "get cut.edl read", "put ours cut.edl"), "NT_STATUS")
	f.RequireFile("cut.edl", []byte("ours"))

	output = s.runClient(firstEditor, "ls", "!cp theirs "+f.second.getPath("cut.edl"), "get cut.edl read")
	require.NotContains(t, output, "NT_STATUS")
	require.Equal(t, []string{"theirs"}, readMatchingFiles(t, s.directory+"/read"))

	checkOverlappingUploads(t, f, m, s)

	m.stopProcess(syscall.SIGTERM)
	require.Contains(t, s.runClient(firstEditor, "ls"), "tree connect failed")
}
