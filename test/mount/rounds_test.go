//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	filesystem "github.com/picoleta/ostraka/internal/mount"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/traffic"
)

// startMeteredMount serves the allocation of f from the test's own process.
func startMeteredMount(t *testing.T, f *clienttest.Fixture) (directory string, _ *traffic.Meter) {
	connection, isMounted, result := f.Cluster.NewClient(), make(chan struct{}), make(chan error, 1)
	meter := traffic.NewMeter(connection)
	config := filesystem.Config{
		Allocation: f.GetName(), Directory: t.TempDir(), CacheDirectory: t.TempDir(), CacheBytes: filesystem.DefaultCacheBytes,
		Timeout: filesystem.DefaultTimeout, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), OnMounted: func(*uint64) { close(isMounted) },
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() { result <- filesystem.Run(ctx, connection, config) }()
	select {
	case <-isMounted:
	case err := <-result:
		skipUnless(t, err)
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})
	return config.Directory, meter
}

// countRounds omits those that only take the ballot for a write, which are a matter of the protocol.
func countRounds(counts traffic.Counts) int {
	return len(slices.DeleteFunc(slices.Clone(counts.Rounds), func(names []string) bool { return slices.Equal(names, []string{"prepare"}) }))
}

// writeWithoutStat makes no other system call than open, write and close.
func writeWithoutStat(path, content string) error {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	_, err = unix.Write(descriptor, []byte(content))
	return cmp.Or(err, unix.Close(descriptor))
}

// statWithoutRefresh uses the attributes of its lookup even if a slow round has let them expire.
func statWithoutRefresh(path string) error {
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
}

// TestRounds is not parallel, because the meter needs an idle process.
func TestRounds(t *testing.T) {
	const fileCount, packageCount = 300, 40
	requireFUSE(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	var prefix string
	for depth := range 8 {
		prefix += fmt.Sprint(depth, "/")
		f.PutFile(prefix, nil)
	}
	var puts errgroup.Group
	puts.SetLimit(50)
	for index := range fileCount {
		puts.Go(func() error {
			_, err := f.PutBytes(t.Context(), fmt.Sprintf("frames/%04d.exr", index), nil, client.PutOptions{})
			return err
		})
	}
	for index := range 2 * packageCount {
		puts.Go(func() error {
			_, err := f.PutBytes(t.Context(), fmt.Sprintf("source/%02d/%s", index/2, []string{"", "main.py"}[index%2]), nil, client.PutOptions{})
			return err
		})
	}
	require.NoError(t, puts.Wait())
	f.PutFile("source/", nil)
	f.PutFile(prefix+"old", nil)
	// As after uploads through S3, only the last directory of this path has a marker.
	f.PutFile("unmarked/"+prefix, nil)
	f.PutFile("unmarked/"+prefix+"cut.edl", nil)
	f.PutFile(prefix+"cut.edl", []byte("first"))
	f.Cluster.WaitHealthy()
	directory, meter := startMeteredMount(t, f)
	path := filepath.Join(directory, prefix, "cut.edl")
	// A page expires after a second, so a stalled operation may take roundsPerSecond more for each.
	measureRounds := func(name string, expected, roundsPerSecond int, operation func()) traffic.Counts {
		t.Helper()
		startedAt := time.Now()
		counts := meter.Measure(operation)
		t.Logf("%s: %v", name, counts)
		maxRoundCount := expected + counts.TimedOutRoundCount + roundsPerSecond*int(time.Since(startedAt).Seconds())
		require.LessOrEqual(t, countRounds(counts), maxRoundCount, "%s: %v", name, counts)
		return counts
	}
	requireRounds := func(name string, expected int, operation func()) traffic.Counts {
		t.Helper()
		// The kernel's names expire.
		time.Sleep(tree.CacheTimeout + 100*time.Millisecond)
		return measureRounds(name, expected, 0, operation)
	}
	readFile := func(expected string) func() {
		return func() {
			descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			content := make([]byte, len(expected))
			_, err = unix.Read(descriptor, content)
			require.NoError(t, cmp.Or(err, unix.Close(descriptor)))
			require.Equal(t, expected, string(content))
		}
	}

	requireRounds("first open", 1, readFile("first"))
	counts := requireRounds("open of a known path", 1, readFile("first"))
	require.Less(t, counts.RequestCounts["read"], 4*cluster.DataCount, "it reads the file and the deepest marker, and may hedge")
	f.PutFile(prefix+"cut.edl", []byte("theirs"))
	requireRounds("open after another machine's save", 1, readFile("theirs"))
	requireRounds("stat", 1, func() { require.NoError(t, statWithoutRefresh(path)) })
	statUnmarked := func() {
		require.NoError(t, statWithoutRefresh(filepath.Join(directory, "unmarked", prefix, "cut.edl")))
	}
	statUnmarked()
	f.PutFile("other", nil)
	counts = requireRounds("stat below directories without markers", 1, statUnmarked)
	require.Less(t, counts.RequestCounts["read"], 4*cluster.DataCount, "it reads the file and the deepest marker, and may hedge")
	requireRounds("overwrite", 2, func() { require.NoError(t, writeWithoutStat(path, "ours")) })
	// The rename begins at the directory, because the kernel may or may not still have the names above it.
	parent, err := unix.Open(filepath.Dir(path), unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(parent)) }()
	requireRounds("save by rename", 4, func() {
		require.NoError(t, cmp.Or(writeWithoutStat(path+".new", "renamed"), unix.Renameat(parent, "cut.edl.new", parent, "cut.edl")))
	})
	f.RequireFile(prefix+"cut.edl", []byte("renamed"))
	// It takes 16 reads of one file, and 2 or 3 pages. Each second of a slow run adds 2.
	requireRounds("stat of each file", fileCount/4, func() {
		for index := range fileCount {
			require.NoError(t, statWithoutRefresh(fmt.Sprintf("%s/frames/%04d.exr", directory, index)))
		}
	})
	frames, err := unix.Open(directory+"/frames", unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(frames)) }()
	measureRounds("O_PATH open of each file, as by Samba", fileCount/4, 20, func() {
		for index := range fileCount {
			require.NoError(t, openInDirectory(frames, fmt.Sprintf("%04d.exr", index), unix.O_PATH, ""))
		}
	})

	require.NoError(t, filepath.WalkDir(directory+"/source", func(_ string, _ fs.DirEntry, err error) error { return err }))
	time.Sleep(2 * tree.CacheTimeout)
	statPackages := func(start, end int) func() {
		return func() {
			for index := start; index < end; index++ {
				name := fmt.Sprintf("%s/source/%02d", directory, index)
				require.NoError(t, cmp.Or(statWithoutRefresh(name), statWithoutRefresh(name+"/main.py")))
			}
		}
	}
	// As Git does, this asks about each directory and file of a tree. Its first half reads the pages of the second.
	startedAt := time.Now()
	meter.Measure(statPackages(0, packageCount/2))
	if counts := meter.Measure(statPackages(packageCount/2, packageCount)); time.Since(startedAt) < tree.CacheTimeout {
		require.Zero(t, counts.RoundCount, counts)
	} else {
		t.Log("the pages of the tree have expired, so its rounds say nothing")
	}

	// Each of these follows a commit, as in a busy allocation. That of another machine would also take the ballot.
	for _, call := range []struct {
		name                      string
		expected, roundsPerSecond int
		run                       func() error
	}{
		{"new file", 2, 0, func() error { return openInDirectory(parent, "new", unix.O_WRONLY|unix.O_CREAT, "content") }},
		{"exclusive creation", 2, 0, func() error { return openInDirectory(parent, "tar", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, "content") }},
		{"opendir and listing", 1, 1, func() error {
			_, err := listWithFlags(fmt.Sprint("/proc/self/fd/", parent), unix.O_NONBLOCK)
			return err
		}},
		{"first absent name", 2, 0, func() error { return requireAbsence(parent, "1.so") }},
		{"second absent name", 2, 0, func() error { return requireAbsence(parent, "2.so") }},
		{"further absent name", 1, 0, func() error { return requireAbsence(parent, "3.so") }},
	} {
		var otherThread errgroup.Group
		otherThread.Go(func() error { return writeWithoutStat(directory+"/other", call.name) })
		require.NoError(t, otherThread.Wait())
		measureRounds(call.name, call.expected, call.roundsPerSecond, func() { require.NoError(t, call.run()) })
	}
	// The descriptor keeps the kernel from forgetting the file.
	deleted, err := unix.Openat(parent, "old", unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(deleted)) }()
	requireRounds("unlink of a known name", 1, func() { require.NoError(t, unix.Unlinkat(parent, "old", 0)) })
	requireFrameRounds(t, f)
}

// openInDirectory writes any content to the file, and closes it.
func openInDirectory(directory int, name string, flags int, content string) error {
	descriptor, err := unix.Openat(directory, name, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	if content != "" {
		_, err = unix.Write(descriptor, []byte(content))
	}
	return cmp.Or(err, unix.Close(descriptor))
}

func requireAbsence(directory int, name string) error {
	if err := openInDirectory(directory, name, unix.O_RDONLY, ""); !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("open of %s: expected ENOENT, and got %w", name, err)
	}
	return nil
}
