package client_test

import (
	"io"
	"strings"
	"testing"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// TestCluster runs the tests that inject no fault on one cluster. They are sequential: under the race
// detector, their concurrent large allocations stall this process for longer than a write's timeout.
func TestCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, test := range map[string]func(*testing.T, *clienttest.Fixture){
		"RoundTrip":               testRoundTrip,
		"BatchKeepsFileIDsUnique": testBatchKeepsFileIDsUnique,
		"PutAfterRenameInBatch":   testKnownBugPutAfterARenameInItsBatchGetsANewFileID,
		"Ranges":                  testRanges,
		"OpenKeepsItsVersion":     testOpenKeepsItsVersion,
		"CacheIsNeverStale":       testCacheIsNeverStale,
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
		"ChangesInSteps":          testChangesInSteps,
		"LogOfAnOldPath":          testLogOfAnOldPath,
		"Settings":                testSettings,
		"RecreatedAllocation":     testRecreatedAllocation,
		"Grants":                  testGrants,
		"FileSystem":              testFileSystem,
		"WriteAfterIdlePeriod":    testWriteAfterIdlePeriod,
		"ContendingClients":       testContendingClients,
		"WriteDuringBeforeCommit": testWriteDuringBeforeCommit,
		"RepeatedPathInBatch":     testRepeatedPathInBatch,
		"CancellationCause":       testCancellationCause,
		"IdentityAfterRecreation": testIdentityAfterRecreation,
		"PrunedFile":              testPrunedFile,
		"WriteDuringQuotaCheck":   testWriteDuringQuotaCheck,
		"LogOfPrunedVersion":      testLogOfPrunedVersion,
		"QuotaBeforeUpload":       testQuotaBeforeUpload,
		"ListingPastNewerFiles":   testListingPastNewerFiles,
	} {
		t.Run(name, func(t *testing.T) { test(t, clienttest.NewFixture(t, c, strings.ToLower(name))) })
	}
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
