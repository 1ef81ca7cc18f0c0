package historyscale

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

// BenchmarkLargeChanges measures the saves of another allocation on the same nodes and connections, until 2 s after each change.
func BenchmarkLargeChanges(b *testing.B) {
	connection, ctx := startCluster(b).NewClient(), b.Context()
	film, other := createAllocation(b, connection, "film"), createAllocation(b, connection, "other")
	storeFiles(b, film, client.MaxChangedFiles, 60)
	version, err := film.GetVersion(ctx)
	require.NoError(b, err)
	measureChange := func(name string, change func() (client.ChangeResult, error)) {
		loadContext, stopLoad := context.WithCancel(ctx)
		saves := make(chan *latencies)
		go func() {
			saves <- runOpenLoop(loadContext, 5*time.Millisecond, func(index int) { saveFile(b, other, fmt.Sprint(name, index)) })
		}()
		duration := measureCall(func() { _, err = change() })
		time.AfterFunc(2*time.Second, stopLoad)
		fmt.Printf("%s takes %v; other saves: %v\n", name, duration, <-saves)
		require.NoError(b, err)
	}
	measureChange("nothing", func() (client.ChangeResult, error) { return client.ChangeResult{}, nil })
	measureChange("mv", func() (client.ChangeResult, error) {
		return film.RenamePrefix(ctx, "shots/", "archive/", client.RenamePrefixOptions{})
	})
	measureChange("rm", func() (client.ChangeResult, error) { return film.DeletePrefix(ctx, "archive/") })
	measureChange("restore", func() (client.ChangeResult, error) { return film.RestorePrefix(ctx, "shots/", version) })
}

func changeFiles(b *testing.B, film *client.Allocation, changeCount int) {
	for index := range changeCount {
		saveFile(b, film, makePath(1+index**fileCount/changeCount))
	}
}

func BenchmarkSnapshotDiffAndLog(b *testing.B) {
	const changeCount = 100
	c := startCluster(b)
	film := createAllocation(b, c.NewClient(), "film")
	storeFiles(b, film, *fileCount, 60)
	var saves, snapshots latencies
	for index := range 200 {
		saves.addSample(measureCall(func() { saveFile(b, film, fmt.Sprint("saves/", index)) }))
		snapshots.addSample(measureCall(func() {
			_, err := film.CreateSnapshot(b.Context(), fmt.Sprint("timed-", index), client.SnapshotOptions{})
			require.NoError(b, err)
		}))
	}
	fmt.Printf("%d files; snapshot: %v; save: %v\n", *fileCount, &snapshots, &saves)
	c.MustRun("snapshot", "create", "film", "first")
	changeFiles(b, film, changeCount)
	second, err := film.CreateSnapshot(b.Context(), "second", client.SnapshotOptions{})
	require.NoError(b, err)
	measureCommand := func(lineCount int, arguments ...string) {
		var durations []time.Duration
		for range runCount {
			durations = append(durations, measureCall(func() { require.Equal(b, lineCount, strings.Count(c.MustRun(arguments...), "\n")) }))
		}
		fmt.Println(arguments, durations)
	}
	measureCommand(2, "log", "film/"+makePath(0))
	measureCommand(2, "log", "film/"+makePath(0), "--full")
	measureCommand(changeCount, "diff", "film", "--from", "first", "--to", "second")
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	require.Eventually(b, func() bool {
		summary, err := film.GetSummary(b.Context())
		return err == nil && summary.OldestVersion >= second.Version
	}, 10*time.Minute, 100*time.Millisecond)
	fmt.Print("past the retention: ")
	measureCommand(changeCount, "diff", "film", "--from", "first", "--to", "second")
}

// BenchmarkPathLog times `log PATH` for the oldest file, after -files further saves of one file each.
func BenchmarkPathLog(b *testing.B) {
	const writerCount, pathCount = 1024, 100_000
	c := startCluster(b)
	film := createAllocation(b, c.NewClient(), "film")
	saveFile(b, film, "oldest")
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			for index := writer; index < *fileCount; index += writerCount {
				// Each path has one writer, so no save conflicts.
				path := fmt.Sprint(writer, "/", index/writerCount%(pathCount/writerCount))
				if _, err := film.PutBytes(b.Context(), path, nil, client.PutOptions{}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, writers.Wait())
	version, err := film.GetVersion(b.Context())
	require.NoError(b, err)
	for range runCount {
		duration := measureCall(func() { require.Equal(b, 2, strings.Count(c.MustRun("log", "film/oldest"), "\n")) })
		fmt.Printf("%d saves in %d versions; log: %v; stat: %v\n", *fileCount, version, duration,
			measureCall(func() { c.MustRun("stat", "film/oldest") }))
	}
}
