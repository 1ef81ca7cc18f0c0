package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// The values in this file describe what released versions stored. They never change.
const (
	loadedAllocationCount = 6
	loadedWriterCount     = 3 * loadedAllocationCount
	// acknowledgedCountsPath has the number of files that each writer had saved, one after another.
	acknowledgedCountsPath = "data/acknowledged.json"
)

// earlyNodes stopped before the others, and lack the last acknowledged writes.
var earlyNodes = []string{"node-7", "node-8", "node-9"}

type loadedFile struct {
	allocation, path string
	content          []byte
}

func makeLoadedFile(writer, index int) loadedFile {
	path := fmt.Sprintf("%d/%d", writer, index)
	return loadedFile{fmt.Sprint("loaded-", writer%loadedAllocationCount), path, makePeriodicContent(path, 1+997*(writer+index))}
}

func TestWritesOfAKilledReleaseSurviveTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range fixtureReleases {
		t.Run(release, func(t *testing.T) {
			checkLoadedFixture(t, filepath.Join("testdata", "release-"+release+"-loaded.tar.gz"), "node-0", "node-1", "node-2")
		})
	}
}

// TestUpgradeOfAKilledRelease needs the binary of a release: docs/formats.md.
func TestUpgradeOfAKilledRelease(t *testing.T) {
	binary := os.Getenv("OSTRAKA_RELEASE_BINARY")
	if binary == "" {
		t.Skip("OSTRAKA_RELEASE_BINARY is not set")
	}
	archivePath := cmp.Or(os.Getenv("OSTRAKA_FIXTURE_OUTPUT"), filepath.Join(t.TempDir(), "loaded.tar.gz"))
	require.NoFileExists(t, archivePath, "the fixture of a release is never replaced")
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, PortBase: fixturePortBase, Binary: binary})
	encoded, err := json.Marshal(killUnderLoad(t, c))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, acknowledgedCountsPath), encoded, 0o600))
	writeArchive(t, c, archivePath)
	for _, downNodes := range [][]string{earlyNodes, {"node-0", "node-1", "node-2"}, {"node-3", "node-6", "node-9"}} {
		t.Run(fmt.Sprint(downNodes), func(t *testing.T) { checkLoadedFixture(t, archivePath, downNodes...) })
	}
}

// killUnderLoad writes through S3, because the Go client of this build cannot reach another release.
func killUnderLoad(t *testing.T, c *clustertest.Cluster) (acknowledgedCounts [loadedWriterCount]int) {
	manifest := c.GetManifest()
	connection := harness.NewS3Client(c, 0, manifest.AccessKey, manifest.SecretKey)
	for writer := range loadedAllocationCount {
		c.MustRun("allocation", "create", makeLoadedFile(writer, 0).allocation)
	}
	c.MustRun("repair", "pause")
	// The writers pause the nodes themselves, so that the archive stays small and the other writers are in the middle of a write.
	pausedNodes := map[int64][]string{
		4 * loadedWriterCount: earlyNodes,
		8 * loadedWriterCount: {"node-6", "node-5", "node-4", "node-3", "node-2", "node-1", "node-0"},
	}
	var totalCount atomic.Int64
	var writers sync.WaitGroup
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	for writer := range loadedWriterCount {
		writers.Go(func() {
			for {
				file := makeLoadedFile(writer, acknowledgedCounts[writer])
				_, err := connection.PutObject(ctx, &s3.PutObjectInput{Bucket: &file.allocation, Key: &file.path, Body: bytes.NewReader(file.content)})
				if err != nil {
					return
				}
				acknowledgedCounts[writer]++
				if names := pausedNodes[totalCount.Add(1)]; names != nil {
					c.Pause(names...)
				}
			}
		})
	}
	harness.WaitUntilTrue(t, "every node is paused", func() bool { return totalCount.Load() >= 8*loadedWriterCount })
	c.Kill(manifest.GetNames()...)
	writers.Wait()
	return acknowledgedCounts
}

// checkLoadedFixture starts the archive's cluster without downNodes, and later with them.
func checkLoadedFixture(t *testing.T, archivePath string, downNodes ...string) {
	c := installFixture(t, archivePath, clustertest.Options{Controllers: 1})
	encoded, err := os.ReadFile(filepath.Join(c.Directory, acknowledgedCountsPath))
	require.NoError(t, err)
	var acknowledgedCounts [loadedWriterCount]int
	require.NoError(t, json.Unmarshal(encoded, &acknowledgedCounts))

	names := c.GetManifest().GetNames()
	c.Start(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(downNodes, name) })...)
	connection := c.NewClient()
	for writer := range loadedAllocationCount {
		allocation := connection.Allocation(makeLoadedFile(writer, 0).allocation)
		harness.WaitUntilTrue(t, "seven nodes take a write", func() bool {
			_, err := allocation.PutBytes(t.Context(), "upgraded", []byte("new"), client.PutOptions{})
			return err == nil
		})
	}
	// Metadata needs no fragment, so it is complete although a file may have only four on these nodes.
	decidedCounts := countLoadedFiles(t, connection, acknowledgedCounts)

	c.Start(downNodes...)
	harness.WaitUntilTrue(t, "the cluster is upgraded", func() bool { return c.Run("cluster", "upgrade").ExitCode == 0 })
	c.MustRun("repair", "resume")
	for writer := range loadedAllocationCount {
		harness.WaitUntilConverged(t, connection.Allocation(makeLoadedFile(writer, 0).allocation), 1)
	}
	require.Equal(t, decidedCounts, countLoadedFiles(t, connection, acknowledgedCounts))
	// Each read now needs the fragments of earlyNodes, which a recovery or repair has rebuilt.
	c.Kill("node-3", "node-4", "node-5", "node-6")
	for writer, count := range decidedCounts {
		for index := range count {
			file := makeLoadedFile(writer, index)
			content, _, err := connection.Allocation(file.allocation).Get(t.Context(), file.path)
			require.NoError(t, err, file.path)
			harness.RequireContent(t, file.content, content, file.path)
		}
	}
	requireNoStateWasReplaced(t, c)
	t.Logf("files of each writer: %v were acknowledged, and %v are decided", acknowledgedCounts, decidedCounts)
}

// countLoadedFiles requires each acknowledged file. The next one of a writer may exist too.
func countLoadedFiles(t *testing.T, connection *client.Client, acknowledgedCounts [loadedWriterCount]int) (counts [loadedWriterCount]int) {
	for writer, acknowledgedCount := range acknowledgedCounts {
		for ; ; counts[writer]++ {
			file := makeLoadedFile(writer, counts[writer])
			info, err := connection.Allocation(file.allocation).Stat(t.Context(), file.path)
			if errors.Is(err, client.ErrNotFound) {
				break
			}
			require.NoError(t, err, file.path)
			require.EqualValues(t, len(file.content), info.Size, file.path)
		}
		require.Contains(t, []int{acknowledgedCount, acknowledgedCount + 1}, counts[writer], "files of writer %d", writer)
	}
	return counts
}
