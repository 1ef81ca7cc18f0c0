package saves

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// startWriters runs write for writers 0 and 1 at once, and returns a function that waits for their results.
func startWriters(write func(writerIndex int) error) (wait func() [2]error) {
	var results [2]error
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = write(index) })
	}
	return func() [2]error {
		group.Wait()
		return results
	}
}

// requireOneWinner requires that one writer succeeded, that the other got a conflict, and that path has the winner's content.
func requireOneWinner(t *testing.T, allocation *client.Allocation, path string, results [2]error) {
	t.Helper()
	winner := 0
	if results[0] != nil {
		winner = 1
	}
	require.NoError(t, results[winner], "%s: %v", path, results)
	require.ErrorIs(t, results[1-winner], client.ErrConflict, "%s: %v", path, results)
	actual, _, err := allocation.Get(t.Context(), path)
	require.NoError(t, err)
	harness.RequireContent(t, makeWriterContent(path, winner), actual, path)
}

func makeWriterContent(path string, writerIndex int) []byte {
	return harness.MakeContent(fmt.Sprint(path, " by ", writerIndex), harness.InlineSize)
}

func TestRacingWritersWithTheSameCondition(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	allocation := harness.CreateAllocation(t, c, "film")
	goFrontend, cliFrontend, s3Frontend := harness.NewGoFrontend(t, c, "film"), harness.NewCLIFrontend(c, "film"),
		harness.NewS3Frontend(t, c, "film", 0)
	pairs := [][2]harness.Frontend{
		{goFrontend, harness.NewGoFrontend(t, c, "film")}, {s3Frontend, harness.NewS3Frontend(t, c, "film", 1)},
		{cliFrontend, cliFrontend}, {goFrontend, s3Frontend},
	}
	clients := [2]*client.Allocation{allocation, c.NewClient().Allocation("film")}

	for round := range 10 {
		for pairIndex, pair := range pairs {
			path := fmt.Sprintf("if-absent/%d/%d", round, pairIndex)
			wait := startWriters(func(index int) error { return pair[index].Put(path, makeWriterContent(path, index), true) })
			requireOneWinner(t, allocation, path, wait())
		}
		path := fmt.Sprint("if-version/", round)
		options := client.PutOptions{Condition: client.Condition{IfVersion: harness.PutFile(t, allocation, path, []byte("base")).Version}}
		wait := startWriters(func(index int) error {
			_, err := clients[index].PutBytes(t.Context(), path, makeWriterContent(path, index), options)
			return err
		})
		requireOneWinner(t, allocation, path, wait())
	}
}

func TestOverlappingWritesWithoutACondition(t *testing.T) {
	t.Parallel()
	// overlapTime lets both writes reach their coordinators, and is well below the time after which a write gives up.
	const overlapTime = time.Second
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	allocation := harness.CreateAllocation(t, c, "film")
	members, shared := harness.GetMembers(t, allocation), harness.NewGoFrontend(t, c, "film")
	pairs := map[string][2]harness.Frontend{
		"one client":   {shared, shared},
		"two clients":  {harness.NewGoFrontend(t, c, "film"), harness.NewGoFrontend(t, c, "film")},
		"two gateways": {harness.NewS3Frontend(t, c, "film", 0), harness.NewS3Frontend(t, c, "film", 1)},
	}
	for path, pair := range pairs {
		for _, writer := range pair {
			require.NoError(t, writer.Put(path, []byte("base"), false))
		}
		c.WaitHealthy()
		// Without a quorum, neither write can end before the other has begun.
		c.Pause(members[:4]...)
		wait := startWriters(func(index int) error { return pair[index].Put(path, makeWriterContent(path, index), false) })
		time.Sleep(overlapTime)
		c.Resume(members[:4]...)
		requireOneWinner(t, allocation, path, wait())
	}
}

// Two clients overlap, and one of them holds the ballot, so that its write needs no Prepare.
func TestOverlappingWritesWithABallotHolder(t *testing.T) {
	t.Parallel()
	// startInterval lets a write reach the running members. Two intervals are well below the stall timeout.
	const startInterval = 700 * time.Millisecond
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	members, writers := harness.GetMembers(t, allocation),
		[2]harness.Frontend{harness.NewGoFrontend(t, c, "film"), harness.NewGoFrontend(t, c, "film")}
	// overlapWrites starts writer 0 and then writer 1, without a quorum.
	overlapWrites := func(path string, holderIndex int) [2]error {
		require.NoError(t, writers[1-holderIndex].Put(path, []byte("base"), false))
		require.NoError(t, writers[holderIndex].Put(path, []byte("base"), false))
		c.WaitHealthy()
		c.Pause(members[:4]...)
		wait := startWriters(func(index int) error {
			time.Sleep(time.Duration(index) * startInterval)
			return writers[index].Put(path, makeWriterContent(path, index), false)
		})
		time.Sleep(2 * startInterval)
		c.Resume(members[:4]...)
		return wait()
	}

	requireOneWinner(t, allocation, "holder second", overlapWrites("holder second", 1))
	// Writer 1 finds the holder's write on every member that replies, as if it had been acknowledged.
	requireOneWinner(t, allocation, "holder first", overlapWrites("holder first", 0))
}

func TestWriteDuringALargeUploadMakesItConflict(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	other := harness.NewGoFrontend(t, c, "film")

	var results [2]error
	body := io.MultiReader(harness.NewContentReader("large", 20*harness.StagedSize),
		harness.EOFHook(func() { results[1] = other.Put("file", makeWriterContent("file", 1), false) }))
	_, results[0] = allocation.Put(t.Context(), "file", body, client.PutOptions{})
	requireOneWinner(t, allocation, "file", results)
}

func TestSequentialWritesThroughDifferentGatewaysNeverConflict(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 3})
	harness.CreateAllocation(t, c, "film")
	// The Go client takes the ballot away from the gateways in each round.
	frontends := []harness.Frontend{
		harness.NewS3Frontend(t, c, "film", 0), harness.NewS3Frontend(t, c, "film", 1), harness.NewS3Frontend(t, c, "film", 2),
		harness.NewGoFrontend(t, c, "film"),
	}

	for index := range 120 {
		writer, reader := frontends[index%len(frontends)], frontends[(index+2)%len(frontends)]
		content := makeWriterContent("file", index)
		require.NoError(t, writer.Put("file", content, false), "write %d through %s", index, writer.Name)
		if index%3 == 0 {
			actual, err := reader.Get("file")
			require.NoError(t, err)
			harness.RequireContent(t, content, actual, fmt.Sprintf("write %d through %s", index, reader.Name))
		}
	}
}

func TestIndependentClientsWriteDifferentPaths(t *testing.T) {
	t.Parallel()
	const clientCount, writeCount = 64, 5
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")

	files, start := map[string][]byte{}, make(chan struct{})
	var group errgroup.Group
	for clientIndex := range clientCount {
		writer, path := c.NewClient().Allocation("film"), fmt.Sprint("client-", clientIndex)
		if clustertest.IsRaceEnabled() {
			// Instrumented, 640 simultaneous TLS handshakes occupy 2 cores for longer than a write may stall.
			harness.GetMembers(t, writer)
		}
		files[path] = makeWriterContent(path, writeCount-1)
		group.Go(func() error {
			<-start
			for index := range writeCount {
				if _, err := writer.PutBytes(t.Context(), path, makeWriterContent(path, index), client.PutOptions{}); err != nil {
					return fmt.Errorf("write %d of %s: %w", index, path, err)
				}
			}
			return nil
		})
	}
	close(start)
	require.NoError(t, group.Wait())
	harness.RequireFiles(t, c, "film", files)
	harness.WaitUntilConverged(t, allocation, 1)
}
