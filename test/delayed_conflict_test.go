package test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The second save begins while six members hold the first, and reaches a coordinator only after the first is acknowledged.
func TestDelayedSaveConflictsWithOneThatWasUndecidedAtItsStart(t *testing.T) {
	t.Parallel()
	// startInterval lets a save reach the running members. Three intervals are well below the stall timeout.
	const startInterval = 700 * time.Millisecond
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2})
	allocation := createAllocation(t, c, "film")
	pausedMembers, firstWriter := getMembers(t, allocation)[:4], newS3Frontend(t, c, "film", 0)
	overlapSaves := func(path string, pausedControllers []string, saveSecond func() error) {
		c.WaitHealthy()
		require.NoError(t, firstWriter.put("other", nil, false))
		c.Pause(pausedMembers...)
		for _, name := range pausedControllers {
			c.Pause(name)
		}
		isFirstDone := make(chan struct{})
		wait := startWriters(func(index int) error {
			if index == 0 {
				defer close(isFirstDone)
				return firstWriter.put(path, makeWriterContent(path, 0), false)
			}
			time.Sleep(startInterval)
			return saveSecond()
		})
		time.Sleep(3 * startInterval)
		c.Resume(pausedMembers...)
		<-isFirstDone
		for _, name := range pausedControllers {
			c.Resume(name)
		}
		requireOneWinner(t, allocation, path, wait())
	}

	// The other gateway has yet to look up the bucket.
	secondWriter := newS3Frontend(t, c, "film", 1)
	overlapSaves("lookup", []string{"controller-0"}, func() error { return secondWriter.put("lookup", makeWriterContent("lookup", 1), false) })

	// The command reads the path first, and so waits for the decision.
	workingCopy := t.TempDir()
	putFile(t, allocation, "scene", []byte("initial"))
	c.MustRun("get", "-r", "film", workingCopy)
	require.NoError(t, os.WriteFile(filepath.Join(workingCopy, "scene"), makeWriterContent("scene", 1), 0o600))
	overlapSaves("scene", nil, func() error {
		result := c.Run("put", filepath.Join(workingCopy, "scene"), "film/scene")
		if result.ExitCode == exitConflict {
			return client.ErrConflict
		}
		assert.Zero(t, result.ExitCode, result.Stderr)
		return nil
	})
}

func TestConcurrentMovesIntoOneDirectoryDoNotConflict(t *testing.T) {
	t.Parallel()
	const jobCount = 8
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	for index := range jobCount {
		outputDirectory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, fmt.Sprint("frame-", index)), fmt.Append(nil, index), 0o600))
		c.MustRun("put", "-r", outputDirectory, fmt.Sprint("film/job-", index))
	}
	var moves sync.WaitGroup
	for index := range jobCount {
		moves.Go(func() {
			result := c.Run("mv", fmt.Sprint("film/job-", index), "film/frames")
			assert.Zero(t, result.ExitCode, result.Stderr)
		})
	}
	moves.Wait()
	page, err := allocation.ListPage(t.Context(), client.ListOptions{Prefix: "job-"})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}
