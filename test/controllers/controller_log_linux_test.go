package controllers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// etcd applies committed entries before its log has them. strace delays the log's writes, so that the kill falls between the two.
func TestControllerThatCrashesWhileItCatchesUpKeepsItsVote(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), "strace", "-qq", "--trace=none", "true").CombinedOutput(); err != nil {
		t.Skipf("strace cannot run: %v: %s", err, output)
	}
	const name, keyCount = "controller-1", 10
	c := clustertest.Start(t, clustertest.Options{})
	readPosition := func(name string) uint64 {
		content, _ := os.ReadFile(filepath.Join(c.GetProcess(name).DataDirectory, etcdmember.PositionsFileName))
		return (&etcdmember.PositionFile{Durable: content}).Load().Position
	}
	harness.WaitUntilTrue(t, name+" has a position", func() bool { return readPosition(name) > 0 })
	c.Kill(name)
	admin, expectedPosition := c.NewClient(), readPosition("controller-2")+keyCount
	for range keyCount {
		harness.WaitUntilTrue(t, "a key is created", func() bool {
			_, err := admin.CreateKey(t.Context(), client.KeyOptions{})
			return err == nil
		})
	}
	logs, err := filepath.Glob(filepath.Join(c.GetProcess(name).DataDirectory, "etcd/member/wal/*.wal"))
	require.NoError(t, err)

	c.Start(name)
	pid := c.GetProcess(name).PID
	tracer := exec.CommandContext(t.Context(), "strace", "-f", "-qq", "-p", fmt.Sprint(pid), "-P", logs[0],
		"--trace=write", "--inject=write:delay_enter=2s")
	require.NoError(t, tracer.Start())
	harness.WaitUntilTrue(t, name+" has applied the keys", func() bool { return readPosition(name) >= expectedPosition })
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	_, _ = tracer.Process.Kill(), tracer.Wait()
	c.Kill(name, "controller-0")

	c.Start(name)
	harness.WaitUntilTrue(t, "two controllers form a quorum", func() bool { return c.Run("key", "list").ExitCode == 0 })
	require.Zero(t, harness.CountAllLogMatches(t, c, harness.ControllerNames, "its Raft log ends at index"))
}
