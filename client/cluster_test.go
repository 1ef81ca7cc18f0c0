package client_test

import (
	"hash/fnv"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const stagedSize = 2*erasure.StripeSize + 12345

// fixture is one test's own client and allocation, on a shared cluster.
type fixture struct {
	*client.Allocation
	t       *testing.T
	cluster *clustertest.Cluster
	client  *client.Client
}

func newFixture(t *testing.T, c *clustertest.Cluster, name string) *fixture {
	f := &fixture{t: t, cluster: c.ForSubtest(t)}
	f.client = f.cluster.NewClient()
	_, err := f.client.CreateAllocation(t.Context(), name)
	require.NoError(t, err)
	f.Allocation = f.client.Allocation(name)
	return f
}

// TestCluster runs the tests that inject no fault on one cluster. They are sequential: under the race
// detector, their concurrent large allocations stall this process for longer than a write's timeout.
func TestCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, test := range map[string]func(*testing.T, *fixture){
		"RoundTrip":               testRoundTrip,
		"Ranges":                  testRanges,
		"OpenKeepsItsVersion":     testOpenKeepsItsVersion,
		"CacheIsNeverStale":       testCacheIsNeverStale,
		"OwnWriteUpdatesCache":    testOwnWriteUpdatesCache,
		"FailedBody":              testFailedBody,
		"BeforeCommit":            testBeforeCommit,
		"Conditions":              testConditions,
		"OvertakenWrite":          testOvertakenWrite,
		"WriteDuringAnUpload":     testWriteDuringAnUpload,
		"BegunWrites":             testBegunWrites,
		"ListingVersion":          testListingVersion,
		"DeleteAndRename":         testDeleteAndRename,
		"Copy":                    testCopy,
		"Multipart":               testMultipart,
		"InvalidArguments":        testInvalidArguments,
		"Cancellation":            testCancellation,
		"CancellationAfterUpload": testCancellationAfterUpload,
		"Batch":                   testBatch,
		"BatchAboveInlineLimit":   testBatchAboveInlineLimit,
		"List":                    testList,
		"History":                 testHistory,
		"Log":                     testLog,
		"Settings":                testSettings,
		"RecreatedAllocation":     testRecreatedAllocation,
		"Grants":                  testGrants,
		"FileSystem":              testFileSystem,
		"WriteAfterIdlePeriod":    testWriteAfterIdlePeriod,
		"ContendingClients":       testContendingClients,
	} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, c, strings.ToLower(name))) })
	}
}

func makeContent(seed string, size int) []byte {
	hash := fnv.New64()
	hash.Write([]byte(seed))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(hash.Sum(make([]byte, 24)))).Read(content)
	return content
}

// openOtherHandle returns the same allocation through an independent client.
func (f *fixture) openOtherHandle() *client.Allocation {
	return f.cluster.NewClient().Allocation(f.GetName())
}

func (f *fixture) putFile(path string, content []byte) client.WriteResult {
	f.t.Helper()
	result, err := f.PutBytes(f.t.Context(), path, content, client.PutOptions{})
	require.NoError(f.t, err)
	return result
}

func (f *fixture) requireFile(path string, expected []byte) client.FileInfo {
	f.t.Helper()
	actual, info, err := f.Get(f.t.Context(), path)
	require.NoError(f.t, err)
	requireBytes(f.t, expected, actual)
	return info
}

func (f *fixture) requireAbsent(path string) {
	f.t.Helper()
	_, err := f.Stat(f.t.Context(), path)
	require.ErrorIs(f.t, err, client.ErrNotFound)
}

// requireBytes avoids the output of require.Equal for megabytes.
func requireBytes(t *testing.T, expected, actual []byte) {
	t.Helper()
	require.True(t, string(expected) == string(actual), "content differs: expected %d bytes, actual %d", len(expected), len(actual))
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// makeHookReader returns an empty reader that calls hook.
func makeHookReader(hook func()) io.Reader {
	return readerFunc(func([]byte) (int, error) {
		hook()
		return 0, io.EOF
	})
}
