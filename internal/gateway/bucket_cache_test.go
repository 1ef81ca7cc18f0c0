package gateway_test

import (
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func testHeadBucketSeesDeletion(f *fixture) {
	_, err := f.s3.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	// Without its second step, at the controllers, the deletion invalidates no cache.
	var deletion engine.Mutation
	deletion.AddChange(history.Change{Kind: history.ChangeDeleteAllocation})
	_, err = (*engine.Handle)(f.cluster.NewClient().Allocation(*f.bucket)).BeginCall().Commit(f.ctx, &deletion)
	require.NoError(f, err)
	_, err = f.s3.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusNotFound, "NotFound")
}

func testBucketCallsWithoutControllers(f *fixture) {
	f.mustPut("file", makeData(1))
	f.cluster.Kill("controller-0")
	defer func() {
		f.cluster.Start("controller-0")
		require.Eventually(f, func() bool {
			_, err := f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new(strings.ToLower(rand.Text()))})
			return err == nil
		}, time.Minute, 50*time.Millisecond)
	}()
	_, err := f.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusServiceUnavailable, "ServiceUnavailable")
	f.requireContent("file", makeData(1))
	_, err = f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusConflict, "BucketAlreadyOwnedByYou")
}

// requireHeadBucketWithFourPausedNodes leaves nodes 0 to 3 paused, and a write undecided.
func requireHeadBucketWithFourPausedNodes(f *fixture) {
	f.pauseProcesses("node-0", "node-1", "node-2", "node-3")
	_, err := f.put("undecided", makeData(1), s3.PutObjectInput{})
	require.Error(f, err)
	require.Eventually(f, func() bool {
		_, err := f.s3.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket})
		return err == nil
	}, 30*time.Second, 10*time.Millisecond)
}
