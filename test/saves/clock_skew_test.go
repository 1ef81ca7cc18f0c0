package saves

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
	"github.com/picoleta/ostraka/test/harness"
)

type skewedClock struct {
	clock.Clock
	offset time.Duration
}

func (c skewedClock) GetWallTime() time.Time { return time.Now().Add(c.offset) }

// putWithSkewedClock saves an empty file through a new coordinator whose clock is wrong by offset.
func putWithSkewedClock(t *testing.T, c *clustertest.Cluster, allocationName, path string, offset time.Duration) {
	controlClient, err := apitest.Connect(t.Context(), c.GetManifest().Config)
	require.NoError(t, err)
	defer controlClient.Close()
	pool := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: controlClient.ResolveNode})
	defer pool.Close()
	entry, err := controlClient.ResolveAllocation(t.Context(), allocationName)
	require.NoError(t, err)
	environment := clock.NewEnvironment(pool, controlClient)
	environment.Clock = skewedClock{offset: offset}
	operation := history.Operation{ID: environment.IDs.NewID(), Changes: []history.Change{{Kind: history.ChangePut, Path: path}}}
	writer, done := coordinator.NewCoordinator(environment, entry.ID, coordinator.Options{}), make(chan error, 1)
	writer.Submit(&coordinator.Submission{Operation: operation}, func(_ history.Result, err error) { done <- err })
	require.NoError(t, <-done)
}

func TestWriterWithASkewedClockFreezesNoTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 1})
	allocation, manifest := harness.CreateAllocation(t, c, "film"), c.GetManifest()
	s3Client := harness.NewS3Client(c, 0, manifest.AccessKey, manifest.SecretKey)
	getModificationTime := func(path string) time.Time {
		output, err := s3Client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String("film"), Key: &path})
		require.NoError(t, err)
		return *output.LastModified
	}
	putWithSkewedClock(t, c, "film", "unrelated.txt", 20*time.Minute)
	require.False(t, getModificationTime("unrelated.txt").After(time.Now()))

	firstVersion := harness.PutFile(t, allocation, "frame.exr", []byte("render 1")).Version
	firstTime, betweenWrites := getModificationTime("frame.exr"), time.Now()
	// Last-Modified has a resolution of one second.
	harness.WaitUntilTrue(t, "the next second", func() bool { return time.Now().Unix() > betweenWrites.Unix() })
	harness.PutFile(t, allocation, "frame.exr", []byte("render 2"))

	require.True(t, getModificationTime("frame.exr").After(firstTime))
	input := &s3.GetObjectInput{Bucket: aws.String("film"), Key: aws.String("frame.exr"), IfModifiedSince: &firstTime}
	_, err := s3Client.GetObject(t.Context(), input)
	require.NoError(t, err)
	foundVersion, err := allocation.FindVersionAtTime(t.Context(), betweenWrites)
	require.NoError(t, err)
	require.Equal(t, firstVersion, foundVersion)
}
