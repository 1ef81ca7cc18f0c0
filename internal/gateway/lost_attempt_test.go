package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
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
	colleague.mustPut("dated", makeData(1))
	f.withSecondGateway().refuseFirstAttempt("dated")
	f.refuseFirstAttempt("saved")
	for _, key := range []string{"saved", "conditional"} {
		colleague.mustPut(key, makeData(3))
	}
	f.mustPut("draft/file", makeData(3))
	colleague.renameDirectory("draft/", "other-directory/")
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
	for _, key := range []string{"dated", "new"} {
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

// stopGateway returns after the orderly exit.
func (f *fixture) stopGateway(name string) {
	process := f.cluster.GetProcess(name)
	require.NoError(f, process.Signal(syscall.SIGTERM))
	require.NoError(f, process.WaitForExit(f.ctx))
}

// requireProtectedChanges repeats puts of the keys "saved" and "deleted", which the same access key has changed since the first attempts.
func (f *fixture) requireProtectedChanges(expectedStatus int, expectedCode string) {
	for _, key := range []string{"saved", "deleted"} {
		_, err := f.asAttempt(2).put(key, makeData(2), s3.PutObjectInput{})
		f.requireError(err, expectedStatus, expectedCode)
	}
	f.requireContent("saved", makeData(3))
	f.requireAbsent("deleted")
}

func (f *fixture) changeKeysAfterRefusedAttempts() {
	for _, key := range []string{"saved", "deleted"} {
		f.mustPut(key, makeData(1))
		f.refuseFirstAttempt(key)
	}
	time.Sleep(overlapMargin)
	f.mustPut("saved", makeData(3))
	require.NoError(f, f.deleteKey("deleted"))
}

// crashFirstGateway returns when the second knows of the crash. In a new cluster, that has not heard the first yet, and must reconnect.
func (f *fixture) crashFirstGateway() {
	f.cluster.Kill("gateway-0")
	f.cluster.Start("gateway-0")
	probeCount := 0
	require.Eventually(f, func() bool {
		probeCount++
		key := fmt.Sprint("probe-", probeCount)
		if _, err := f.withSecondGateway().put(key, makeData(1), s3.PutObjectInput{}); err != nil {
			return false
		}
		_, err := f.asAttempt(2).put(key, makeData(2), s3.PutObjectInput{})
		return err != nil
	}, clustertest.ConvergenceTimeout, 50*time.Millisecond, "no repetition was refused after the crash")
}

func testRepetitionAfterACrashReplacesNoChangeOfItsAccessKey(f *fixture) {
	f.changeKeysAfterRefusedAttempts()
	f.crashFirstGateway()
	f.requireProtectedChanges(http.StatusInternalServerError, "InternalError")
	f.asAttempt(2).mustPut("new", makeData(2))
}

// The repetition of a first attempt that the save has overlapped sends the same request, and must not be applied.
func testKnownBugRepetitionAfterACrashRefusesItsOwnFile(f *fixture) {
	f.mustPut("file", makeData(1))
	f.crashFirstGateway()
	_, err := f.asAttempt(2).put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	f.Skip("known bug: after a gateway's crash, a repetition without a known first attempt cannot replace its client's earlier save")
}

// A recent crash would hide these cases, so they need their own cluster.
func TestRepetitionAfterOrderlyRestarts(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1})
	f, other := newFixture(t, cluster, "film"), newFixture(t, cluster, "other")
	f.changeKeysAfterRefusedAttempts()
	f.mustPut("own", makeData(1))
	f.mustPut("draft/file", makeData(3))
	f.renameDirectory("draft/", "own-directory/")
	other.withNewKey().mustPut("file", makeData(3))
	other.mustPut("draft/file", makeData(3))
	other.withNewKey().renameDirectory("draft/", "directory/")
	f.stopGateway("gateway-0")
	f.withSecondGateway().requireProtectedChanges(http.StatusConflict, "OperationAborted")
	f.asAttempt(2).mustPut("own", makeData(2))
	cluster.Start("gateway-0")
	f.asAttempt(2).mustPut("own-directory/file", makeData(2))
	for _, key := range []string{"file", "directory/file"} {
		_, err := other.asAttempt(2).put(key, makeData(2), s3.PutObjectInput{})
		f.requireError(err, http.StatusInternalServerError, "InternalError")
	}
}

// The last gateway to stop has no peer for its attempts. A client that has saved the key before its call sends the same requests.
func TestKnownBugRepetitionAfterAllGatewaysStoppedReplacesASave(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	f.changeKeysAfterRefusedAttempts()
	f.stopGateway("gateway-0")
	f.stopGateway("gateway-1")
	f.cluster.Start("gateway-0", "gateway-1")
	f.asAttempt(2).mustPut("saved", makeData(2))
	t.Skip("known bug: the repetition replaces a save with the same access key that has overlapped its lost first attempt")
}
