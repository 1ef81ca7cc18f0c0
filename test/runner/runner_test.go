package main

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestPlanner(t *testing.T, coreCount int) planner {
	t.Chdir("../..")
	packages, err := listTestPackages(t.Context())
	require.NoError(t, err)
	return planner{packages: packages, coreCount: coreCount}
}

func listDirectories(jobs []job) (directories []string) {
	for _, j := range jobs {
		for _, argument := range j.command {
			if directory, isPackage := strings.CutPrefix(argument, "./"); isPackage {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}

func TestPlansCoverThePackages(t *testing.T) {
	p := newTestPlanner(t, 32)
	var expected []string
	for _, tested := range p.packages {
		expected = append(expected, tested.directory)
	}
	assert.ElementsMatch(t, expected, listDirectories(p.planTests()))
	assert.Subset(t, listDirectories(p.planRaceTests()), []string{faultsDirectory, "test/saves", "internal/transport/rpc"})

	named := slices.Clone(checkedDirectories)
	for _, directories := range dependentDirectories {
		named = append(named, directories...)
	}
	for directory := range expectedSeconds {
		named = append(named, directory)
	}
	assert.Subset(t, expected, named)

	assert.NotContains(t, listDirectories(p.planCheck(nil)), "test/mount")
	assert.Subset(t, listDirectories(p.planCheck([]string{"internal/mount/file.go", "test/status/health_test.go"})),
		[]string{"test/mount", "test/status", "internal/node/storage"})
	assert.Contains(t, listDirectories(p.planCheck([]string{"internal/replication/wire/kinds.go"})), "internal/testing/sim")
	assert.NotContains(t, listDirectories(p.planCheck([]string{"internal/mount/file.go"})), "internal/testing/sim")

	p.coreCount = 2
	assert.NotContains(t, listDirectories(p.planRaceTests()), faultsDirectory)
}

func TestReservationWaitsForTheCoresOfAnotherRunner(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		first, second := corePool{directory, 4}, corePool{directory, 4}
		releaseFirst, err := first.reserveCores(t.Context(), 3)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = second.reserveCores(ctx, 2)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		releaseFirst()
		releaseSecond, err := second.reserveCores(t.Context(), 100)
		require.NoError(t, err, "a canceled reservation holds no core, and one beyond the pool gets all")
		releaseSecond()
	})
}

func TestFailedJobFailsTheRunAndStopsNoOther(t *testing.T) {
	var output strings.Builder
	err := runJobs(t.Context(), corePool{t.TempDir(), 1}, []job{
		{name: "short", command: []string{"echo", "second output"}, coreCount: 1},
		{name: "long", command: []string{"sh", "-c", "echo first output; exit 3"}, coreCount: 1, expectedSeconds: 1},
	}, &output)
	require.EqualError(t, err, "long")
	assert.Contains(t, output.String(), "first output\n# long failed: exit status 3")
	assert.Contains(t, output.String(), "second output")
}
