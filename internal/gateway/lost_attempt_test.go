package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func testRepetitionOfALostAttemptReplacesNoSave(f *fixture) {
	colleague := f.withNewKey().withSecondGateway()
	f.mustPut("source", makeData(2))
	f.mustPut("own", makeData(1))
	colleague.mustPut("dated", makeData(1))
	f.withSecondGateway().refuseFirstAttempt("dated")
	f.refuseFirstAttempt("saved")
	for _, key := range []string{"saved", "conditional"} {
		colleague.mustPut(key, makeData(3))
	}
	for directory, author := range map[string]*fixture{"own-directory/": f, "other-directory/": colleague} {
		f.mustPut("draft/file", makeData(3))
		author.renameDirectory("draft/", directory)
	}
	f.cluster.Kill("gateway-0")
	f.cluster.Start("gateway-0")

	deletions := &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("saved")}, {Key: aws.String("absent")}}}
	for attempt := 2; attempt <= 3; attempt++ {
		sender := f.asAttempt(attempt)
		_, putErr := sender.put("saved", makeData(2), s3.PutObjectInput{})
		_, copyErr := sender.s3.CopyObject(f.ctx, &s3.CopyObjectInput{
			Bucket: f.bucket, Key: aws.String("saved"), CopySource: aws.String(*f.bucket + "/source"),
		})
		_, listErr := sender.s3.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: deletions})
		for _, err := range []error{putErr, copyErr, listErr, sender.deleteKey("saved")} {
			f.requireError(err, http.StatusInternalServerError, "InternalError")
		}
	}
	colleague.requireContent("saved", makeData(3))

	_, err := f.asAttempt(2).put("other-directory/file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")

	_, err = f.asAttempt(2).put("conditional", makeData(2), s3.PutObjectInput{IfMatch: aws.String("*")})
	require.NoError(f, err)
	for _, key := range []string{"own", "own-directory/file", "dated", "new"} {
		f.asAttempt(2).mustPut(key, makeData(2))
		colleague.requireContent(key, makeData(2))
	}
}

// renameDirectory uses the access key of f.
func (f *fixture) renameDirectory(source, target string) {
	credentials, err := f.s3.Options().Credentials.Retrieve(f.ctx)
	require.NoError(f, err)
	config := f.cluster.GetClientConfig()
	config.AccessKey, config.SecretKey = credentials.AccessKeyID, client.Secret(credentials.SecretAccessKey)
	connection, err := client.Open(f.ctx, config)
	require.NoError(f, err)
	defer connection.Close()
	_, err = connection.Allocation(*f.bucket).RenamePrefix(f.ctx, source, target, client.RenamePrefixOptions{})
	require.NoError(f, err)
}

// Without the controllers, the resumed gateway stays down in the map, as one does that is cut off from them.
func TestRepetitionAsksAGatewayThatIsMarkedDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	// Each key serves one try, because the other gateway needs a moment to hear the resumed one.
	const keyCount = 60
	for index := range keyCount {
		f.refuseFirstAttempt(fmt.Sprint(index))
	}
	time.Sleep(overlapMargin)
	for index := range keyCount {
		f.withSecondGateway().mustPut(fmt.Sprint(index), makeData(3))
	}
	f.cluster.Pause("gateway-0")
	require.Eventually(t, func() bool {
		return strings.Contains(f.cluster.MustRun("gateways", "list"), "down")
	}, clustertest.ConvergenceTimeout, 200*time.Millisecond)
	f.cluster.Pause("controller-0")
	f.cluster.Resume("gateway-0")
	index := 0
	require.Eventually(t, func() bool {
		_, err := f.asAttempt(2).put(fmt.Sprint(index), makeData(2), s3.PutObjectInput{})
		index++
		return err != nil && strings.Contains(err.Error(), "OperationAborted")
	}, keyCount*500*time.Millisecond, 500*time.Millisecond)
}

// A client that has saved the key before its call sends the same requests, and its repetition must be applied.
func TestKnownBugRepetitionOfALostAttemptReplacesASaveOfItsAccessKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	f.refuseFirstAttempt("file")
	f.withSecondGateway().mustPut("file", makeData(3))
	f.cluster.Kill("gateway-0")
	require.Eventually(t, func() bool {
		_, err := f.asAttempt(2).put("file", makeData(2), s3.PutObjectInput{})
		return err == nil
	}, clustertest.ConvergenceTimeout, 100*time.Millisecond, "the bug no longer shows")
	t.Skip("known bug: the repetition replaces a save with the same access key that has overlapped its lost first attempt")
}
