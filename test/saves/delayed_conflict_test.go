package saves

import (
	"context"
	"errors"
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
	"github.com/picoleta/ostraka/test/harness"
)

// The second save begins while six members hold the first, and reaches a coordinator only after the first is acknowledged.
func TestDelayedSaveConflictsWithOneThatWasUndecidedAtItsStart(t *testing.T) {
	t.Parallel()
	// startInterval lets a save reach the running members. Three intervals are well below the stall timeout.
	const startInterval = 700 * time.Millisecond
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2})
	allocation := harness.CreateAllocation(t, c, "film")
	pausedMembers, firstWriter := harness.GetMembers(t, allocation)[:4], harness.NewS3Frontend(t, c, "film", 0)
	overlapSaves := func(path string, pausedControllers []string, saveSecond func() error) {
		c.WaitHealthy()
		require.NoError(t, firstWriter.Put("other", nil, false))
		c.Pause(pausedMembers...)
		for _, name := range pausedControllers {
			c.Pause(name)
		}
		isFirstDone := make(chan struct{})
		wait := startWriters(func(index int) error {
			if index == 0 {
				defer close(isFirstDone)
				return firstWriter.Put(path, makeWriterContent(path, 0), false)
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
	secondWriter := harness.NewS3Frontend(t, c, "film", 1)
	overlapSaves("lookup", []string{"controller-0"}, func() error { return secondWriter.Put("lookup", makeWriterContent("lookup", 1), false) })

	// The command reads the path first, and so waits for the decision.
	workingCopy := t.TempDir()
	harness.PutFile(t, allocation, "scene", []byte("initial"))
	c.MustRun("get", "-r", "film", workingCopy)
	require.NoError(t, os.WriteFile(filepath.Join(workingCopy, "scene"), makeWriterContent("scene", 1), 0o600))
	overlapSaves("scene", nil, func() error {
		result := c.Run("put", filepath.Join(workingCopy, "scene"), "film/scene")
		if result.ExitCode == harness.ExitConflict {
			return client.ErrConflict
		}
		assert.Zero(t, result.ExitCode, result.Stderr)
		return nil
	})
}

// The first save waits in the socket of a paused home, and its caller has given up.
func TestAbandonedSaveAtAPausedHomeReplacesNoLaterSave(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("needs OSTRAKA_LONG_TESTS")
	}
	t.Parallel()
	// callTimeout is below the silence after which a client bypasses a home. saveInterval is far above any travel time.
	const callTimeout, saveInterval = 30 * time.Millisecond, time.Second
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation, gateway := harness.CreateAllocation(t, c, "film"), harness.NewS3Frontend(t, c, "film", 0)
	abandoned := []byte("abandoned")
	harness.WaitUntilTrue(t, "the home has evaluated an abandoned save", func() bool {
		// A client forwards its writes only while it competes with a gateway.
		writers := []harness.Frontend{gateway, {Put: func(path string, content []byte, _ bool) error {
			_, err := allocation.PutBytes(t.Context(), path, content, client.PutOptions{})
			return err
		}}}
		startWriters(func(index int) (err error) {
			for count := 0; count < 100 && err == nil; count++ {
				err = writers[index].Put(fmt.Sprint("other-", index), nil, false)
			}
			return err
		})()
		c.Pause("gateway-0")
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		_, err := allocation.PutBytes(ctx, "scene", abandoned, client.PutOptions{})
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			c.Resume("gateway-0")
			return false
		}
		time.Sleep(saveInterval)
		saved, err := allocation.PutBytes(t.Context(), "scene", []byte("later"), client.PutOptions{})
		c.Resume("gateway-0")
		time.Sleep(saveInterval)
		return err == nil && hasLoggedChange(t, allocation, "scene", saved.Version)
	})
	harness.RequireFiles(t, c, "film", map[string][]byte{"scene": []byte("later")})
}

// hasLoggedChange reports whether a batch above version has a change of path, with any result.
func hasLoggedChange(t *testing.T, allocation *client.Allocation, path string, version uint64) bool {
	for record, err := range allocation.Log(t.Context()) {
		require.NoError(t, err)
		if record.Version <= version {
			break
		}
		for _, operation := range record.Operations {
			if operation.Changes[0].Path == path && operation.Result != "duplicate" {
				return true
			}
		}
	}
	return false
}

func TestConcurrentMovesIntoOneDirectoryDoNotConflict(t *testing.T) {
	t.Parallel()
	const jobCount = 8
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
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
