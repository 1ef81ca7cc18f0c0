package test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// mirrorPair is one allocation in two clusters.
type mirrorPair struct {
	t                            *testing.T
	sourceCluster, targetCluster *clustertest.Cluster
	source, target               *client.Allocation
	name                         string
}

func TestMirror(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{Controllers: 1}
	source, target := clustertest.Start(t, options), clustertest.Start(t, options)
	runTest := func(name string, test func(*mirrorPair)) {
		t.Run(name, func(t *testing.T) {
			p := &mirrorPair{t: t, sourceCluster: source.ForSubtest(t), targetCluster: target.ForSubtest(t), name: name}
			p.source, p.target = createAllocation(t, p.sourceCluster, name), p.targetCluster.NewClient().Allocation(name)
			p.sourceCluster.MustRun("allocation", "set", name, "--retention", "0", "--force")
			test(p)
		})
	}
	runTest("differences", (*mirrorPair).testDifferences)
	runTest("refusals", (*mirrorPair).testRefusals)
	runTest("interruptions", (*mirrorPair).testInterruptions)
	runTest("rotation", (*mirrorPair).testKeyRotation)
	runTest("quota", (*mirrorPair).testTargetQuota)
	runTest("paused", (*mirrorPair).testPausedMirror)
	runTest("kills", (*mirrorPair).testKills)
	runTest("unwritable", (*mirrorPair).testTargetWithoutWriteQuorum)
	runTest("incomplete", (*mirrorPair).testKeepIncomplete)
	runTest("recreated", (*mirrorPair).testRecreatedSource)
}

// describeAllFiles returns the hash, the ETag and the attributes of each file.
func describeAllFiles(t *testing.T, allocation *client.Allocation) map[string]string {
	descriptions := map[string]string{}
	for entry, err := range allocation.List(t.Context(), client.ListOptions{}) {
		require.NoError(t, err)
		content, info, err := allocation.Get(t.Context(), entry.Path)
		require.NoError(t, err)
		descriptions[entry.Path] = fmt.Sprintf("%x %s %v", sha256.Sum256(content), info.ETag, info.Attributes)
	}
	return descriptions
}

func (p *mirrorPair) makeArguments(flags ...string) []string {
	return append([]string{"mirror", p.name, "--target-config", p.targetCluster.GetManifest().Config}, flags...)
}

// runMirror requires equal files afterwards.
func (p *mirrorPair) runMirror() (result client.MirrorResult) {
	p.sourceCluster.MustRunJSON(&result, p.makeArguments()...)
	require.Equal(p.t, describeAllFiles(p.t, p.source), describeAllFiles(p.t, p.target))
	return result
}

func (p *mirrorPair) startFollower() *exec.Cmd {
	command := p.sourceCluster.NewCommand(p.makeArguments("--follow", "--interval", "20ms")...)
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() { killFollower(command) })
	return command
}

func killFollower(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

// waitUntilCopied saves a file, and waits until a complete snapshot of the target has it.
func (p *mirrorPair) waitUntilCopied() {
	version := putFile(p.t, p.source, "marker", nil).Version
	waitUntilTrue(p.t, "the target has the source's version", func() bool {
		summary, err := p.target.GetSummary(p.t.Context())
		return err == nil && summary.Mirror != nil && summary.Mirror.SourceVersion >= version
	})
}

func (p *mirrorPair) testDifferences() {
	t, ctx := p.t, p.t.Context()
	for path, size := range map[string]int64{"shots/large": stagedSize, "shots/small": inlineSize, "shots/": 0, "deleted": 1, "\xff\x00": 1} {
		_, err := p.source.PutBytes(ctx, path, makeContent(path, size), client.PutOptions{Attributes: map[string]string{"take": "1"}})
		require.NoError(t, err)
	}
	require.EqualValues(t, stagedSize+inlineSize+2, p.runMirror().ByteCount)
	require.Zero(t, p.runMirror().FileCount)

	p.sourceCluster.MustRun("mv", p.name+"/shots", p.name+"/archive")
	p.sourceCluster.MustRun("rm", p.name+"/deleted")
	putFile(t, p.source, "shots/small", []byte("new"))
	result := p.runMirror()
	require.Equal(t, [2]int64{7, 3}, [2]int64{result.FileCount, result.ByteCount}, "a rename must transfer no content")
	require.Len(t, listSnapshotNames(p.sourceCluster, p.name), 1)
	require.Contains(t, p.targetCluster.MustRun("stat", p.name), fmt.Sprint("following, complete up to source version ", result.SourceVersion))
	require.Contains(t, p.sourceCluster.MustRun("mirror", "--all", "--target-config", p.targetCluster.GetManifest().Config), p.name)

	_, err := p.target.PutBytes(ctx, "local", nil, client.PutOptions{})
	require.ErrorIs(t, err, client.ErrReadOnly)
	p.targetCluster.MustRun("allocation", "promote", p.name)
	putFile(t, p.target, "local", nil)
	p.targetCluster.MustRun("allocation", "promote", p.name)
	requireExitCode(t, exitConflict, p.sourceCluster.Run(p.makeArguments()...))
	require.Contains(t, describeAllFiles(t, p.target), "local")
}

func (p *mirrorPair) testRefusals() {
	t, ctx := p.t, p.t.Context()
	require.Contains(t, p.sourceCluster.Run("mirror", p.name, "--target-config", p.sourceCluster.GetManifest().Config).Stderr, "source itself")
	putFile(t, createAllocation(t, p.targetCluster, p.name), "own", nil)
	requireExitCode(t, exitConflict, p.sourceCluster.Run(p.makeArguments()...))
	requireExitCode(t, exitUsage, p.targetCluster.Run("allocation", "promote", p.name))
	require.Empty(t, listSnapshotNames(p.sourceCluster, p.name))
	p.targetCluster.MustRun("rm", p.name+"/own")

	replaced := client.NewMirror(p.source, p.target, client.MirrorOptions{})
	_, err := replaced.CopyChanges(ctx)
	require.NoError(t, err)
	putFile(t, p.source, "file", []byte("content"))
	p.runMirror()
	_, err = replaced.CopyChanges(ctx)
	require.ErrorIs(t, err, client.ErrMirrorEnded)

	p.sourceCluster.MustRun("allocation", "delete", p.name, "--force")
	p.sourceCluster.MustRun("allocation", "create", p.name)
	requireExitCode(t, exitConflict, p.sourceCluster.Run(p.makeArguments()...))
	require.Contains(t, describeAllFiles(t, p.target), "file")
}

// interruptMirror writes more large files than a mirror copies at a time, and stops it after its first commit.
func (p *mirrorPair) interruptMirror(prefix string) (byteCount int64) {
	const fileCount, size = 20, 260 << 10
	for index := range fileCount {
		putFile(p.t, p.source, fmt.Sprint(prefix, index), makeContent(fmt.Sprint(rand.Int()), size))
	}
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	_, err := client.NewMirror(p.source, p.target, client.MirrorOptions{OnProgress: func(_, _ int64) { cancel() }}).CopyChanges(ctx)
	require.ErrorIs(p.t, err, context.Canceled)
	return fileCount * size
}

func (p *mirrorPair) testInterruptions() {
	t := p.t
	byteCount := p.interruptMirror("a/")
	requireExitCode(t, exitConflict, p.targetCluster.Run("allocation", "promote", p.name))
	require.Less(t, p.runMirror().ByteCount, byteCount, "the first copy must resume")
	p.interruptMirror("a/")
	require.Less(t, p.runMirror().ByteCount, byteCount, "a later copy must resume")

	// The target gets files that no later snapshot has, and the source then loses the mirror's snapshots.
	p.interruptMirror("b/")
	p.sourceCluster.MustRun("rm", "-r", p.name+"/b")
	for _, name := range listSnapshotNames(p.sourceCluster, p.name) {
		p.sourceCluster.MustRun("snapshot", "delete", p.name, name)
	}
	waitUntilPruned(t, p.source, byteCount)
	require.Zero(t, p.runMirror().ByteCount)

	expected := describeAllFiles(t, p.source)
	p.interruptMirror("a/")
	var result client.PromoteResult
	p.targetCluster.MustRunJSON(&result, "allocation", "promote", p.name)
	require.Positive(t, result.RestoredFileCount)
	require.Equal(t, expected, describeAllFiles(t, p.target))
}

// testKeyRotation uses keys that may neither read nor delete the snapshots of their predecessors.
func (p *mirrorPair) testKeyRotation() {
	t := p.t
	for index := range 3 {
		putFile(t, p.source, fmt.Sprint("file-", index), []byte("content"))
		config := filepath.Join(t.TempDir(), "source.toml")
		p.sourceCluster.MustRun("key", "create", "--write", p.name, "--output", config, fmt.Sprint("--history=", index == 2))
		var result client.MirrorResult
		p.sourceCluster.MustRunJSON(&result, p.makeArguments("--config", config)...)
		require.EqualValues(t, 1, result.FileCount)
		require.Equal(t, describeAllFiles(t, p.source), describeAllFiles(t, p.target))
	}
	putFile(t, p.source, "last", nil)
	p.runMirror()
	require.Len(t, listSnapshotNames(p.sourceCluster, p.name), 1, "an admin key deletes the snapshots of earlier keys")
}

// testTargetQuota has snapshots within the quota, and intermediate states above it.
func (p *mirrorPair) testTargetQuota() {
	const fileCount, size = 3000, 10
	t, ctx := p.t, p.t.Context()
	batch := p.source.NewBatch()
	for index := range fileCount {
		require.NoError(t, batch.Put(ctx, fmt.Sprint("shots/", index), newContentReader(fmt.Sprint(index), size), client.PutOptions{}))
	}
	_, err := batch.Commit(ctx)
	require.NoError(t, err)
	p.sourceCluster.MustRun(p.makeArguments()...)
	p.targetCluster.MustRun("allocation", "set", p.name, "--quota", fmt.Sprint(fileCount*size, "B"))
	p.sourceCluster.MustRun("mv", p.name+"/shots", p.name+"/archive")
	var result client.MirrorResult
	p.sourceCluster.MustRunJSON(&result, p.makeArguments()...)
	require.EqualValues(t, 2*fileCount, result.FileCount)

	p.targetCluster.MustRun("allocation", "promote", p.name)
	_, err = p.target.PutBytes(ctx, "local", []byte("content"), client.PutOptions{})
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
}

func (p *mirrorPair) testKeepIncomplete() {
	p.interruptMirror("a/")
	p.targetCluster.MustRun("allocation", "promote", p.name, "--keep-incomplete")
	kept := describeAllFiles(p.t, p.target)
	require.NotEmpty(p.t, kept)
	require.Subset(p.t, describeAllFiles(p.t, p.source), kept)
	putFile(p.t, p.target, "local", nil)
}

func (p *mirrorPair) testRecreatedSource() {
	follower := p.sourceCluster.NewCommand(
		"mirror", "--all", "--follow", "--interval", "20ms", "--target-config", p.targetCluster.GetManifest().Config)
	require.NoError(p.t, follower.Start())
	defer killFollower(follower)
	putFile(p.t, p.source, "earlier", nil)
	p.waitUntilCopied()
	p.sourceCluster.MustRun("allocation", "delete", p.name, "--force")
	p.source = createAllocation(p.t, p.sourceCluster, p.name)
	p.targetCluster.MustRun("allocation", "promote", p.name)
	p.targetCluster.MustRun("allocation", "delete", p.name, "--force")
	p.waitUntilCopied()
	require.Equal(p.t, describeAllFiles(p.t, p.source), describeAllFiles(p.t, p.target))
}

func (p *mirrorPair) testTargetWithoutWriteQuorum() {
	t := p.t
	p.runMirror()
	putFile(t, p.source, "file", nil)
	members := getMembers(t, p.target)[:4]
	p.targetCluster.Kill(members...)
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := client.NewMirror(p.source, p.target, client.MirrorOptions{}).CopyChanges(ctx)
		cancel()
		require.Error(t, err)
	}
	p.targetCluster.Start(members...)
	require.LessOrEqual(t, len(listSnapshotNames(p.sourceCluster, p.name)), 2, "the attempts must share one snapshot of the source")
	putFile(t, p.source, "later", nil)
	p.runMirror()
	require.Len(t, listSnapshotNames(p.sourceCluster, p.name), 1)
}

// startLoad changes the source at random, and ignores errors.
func (p *mirrorPair) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	drawPath := func() string { return fmt.Sprint("files/", rand.IntN(1+rand.IntN(200))) }
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			switch time.Sleep(2 * time.Millisecond); index % 8 {
			case 0:
				_, _ = p.source.Delete(ctx, drawPath(), client.DeleteOptions{})
			case 1:
				_, _ = p.source.Rename(ctx, drawPath(), drawPath(), client.RenameOptions{})
			default:
				_, _ = p.source.PutBytes(ctx, drawPath(), makeContent(fmt.Sprint(index), 600<<rand.IntN(10)), client.PutOptions{})
			}
		}
	})
	p.t.Cleanup(writer.Wait)
	return cancel
}

// requirePromotedToSnapshot promotes while the mirror does not run, so the source still has the snapshot.
func (p *mirrorPair) requirePromotedToSnapshot() {
	var result client.PromoteResult
	p.targetCluster.MustRunJSON(&result, "allocation", "promote", p.name)
	require.Equal(p.t, describeAllFiles(p.t, p.source.AtVersion(result.SourceVersion)), describeAllFiles(p.t, p.target))
}

func (p *mirrorPair) testPausedMirror() {
	t, follower := p.t, p.startFollower()
	defer p.startLoad()()
	p.waitUntilCopied()
	p.waitUntilCopied()
	require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
	clustertest.WaitUntilStopped(t, follower.Process.Pid)
	p.requirePromotedToSnapshot()
	for index := range 200 {
		putFile(t, p.target, fmt.Sprint("files/", index), []byte("saved after the promotion"))
	}
	expected := describeAllFiles(t, p.target)
	require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
	defer time.AfterFunc(clustertest.ConvergenceTimeout, func() { _ = follower.Process.Kill() }).Stop()
	require.Error(t, follower.Wait())
	require.Equal(t, exitConflict, follower.ProcessState.ExitCode(), "the follower ended with %v", follower.ProcessState)
	require.Equal(t, expected, describeAllFiles(t, p.target))
}

func (p *mirrorPair) testKills() {
	defer p.startLoad()()
	follower := p.startFollower()
	for _, c := range []*clustertest.Cluster{p.sourceCluster, p.targetCluster} {
		p.waitUntilCopied()
		var names []string
		for _, process := range c.GetManifest().Processes {
			names = append(names, process.Name)
		}
		c.Kill(names...)
		c.Up()
		c.WaitHealthy()
	}
	for range 5 {
		p.waitUntilCopied()
		killFollower(follower)
		follower = p.startFollower()
	}
	p.waitUntilCopied()
	killFollower(follower)
	p.requirePromotedToSnapshot()
}
