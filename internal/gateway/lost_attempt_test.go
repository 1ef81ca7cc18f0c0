package gateway_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func testRepetitionOfALostAttemptReplacesNoSave(f *fixture) {
	f.refuseFirstAttempt("saved")
	f.storeSavesOfAColleague()
	f.cluster.Kill("gateway-0")
	f.cluster.Start("gateway-0")
	f.requireProtectedSavesOfAColleague()
}

func (f *fixture) storeSavesOfAColleague() {
	colleague := f.withNewKey().withSecondGateway()
	f.mustPut("source", makeData(2))
	colleague.mustPut("dated", makeData(1))
	f.withSecondGateway().refuseFirstAttempt("dated")
	for _, key := range []string{"saved", "conditional"} {
		colleague.mustPut(key, makeData(3))
	}
	f.mustPut("draft/file", makeData(3))
	colleague.renameDirectory("draft/", "other-directory/")
}

// requireProtectedSavesOfAColleague uses only the second gateway.
func (f *fixture) requireProtectedSavesOfAColleague() {
	colleague := f.withSecondGateway()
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
	require.Eventually(f, f.isOwnFileRefused, clustertest.ConvergenceTimeout, 50*time.Millisecond, "no repetition was refused after the crash")
}

// isOwnFileRefused reports whether the second gateway applies the rule for a crash to a new key.
func (f *fixture) isOwnFileRefused() bool {
	key := "probe-" + rand.Text()
	if _, err := f.withSecondGateway().put(key, makeData(1), s3.PutObjectInput{}); err != nil {
		return false
	}
	_, err := f.asAttempt(2).put(key, makeData(2), s3.PutObjectInput{})
	return hasStatus(err, http.StatusInternalServerError)
}

func hasStatus(err error, status int) bool {
	var response interface{ HTTPStatusCode() int }
	return errors.As(err, &response) && response.HTTPStatusCode() == status
}

// resetGateway is stopGateway for a gateway whose next process must have no evidence of earlier crashes.
func (f *fixture) resetGateway(name string) {
	f.stopGateway(name)
	require.NoError(f, os.RemoveAll(filepath.Join(f.cluster.GetProcess(name).DataDirectory, "handover.json")))
}

// waitForPeerConnection returns when the second gateway has asked the first, which then retries its handover.
func (f *fixture) waitForPeerConnection() {
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); ; {
		key := "probe-" + rand.Text()
		f.refuseFirstAttempt(key)
		time.Sleep(overlapMargin)
		f.mustPut(key, makeData(1))
		_, err := f.asAttempt(2).put(key, makeData(2), s3.PutObjectInput{})
		if hasStatus(err, http.StatusConflict) {
			return
		}
		require.True(f, time.Now().Before(deadline), "the second gateway has not reached the first: %v", err)
	}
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
// A stall of the machine is a fault for the gateways, so a setup is repeated after a slow stop or a possible expiry of a lease.
// No assertion is repeated.
func TestRepetitionAfterOrderlyRestarts(t *testing.T) {
	t.Parallel()
	// An earlier exit proves that the peer has confirmed the handover within less than overlapMargin.
	const handoverTimeout, maxSetupCount = 2 * time.Second, 10
	clustertest.GetBinary(t) // The build must not count toward clusterAge.
	clusterStartTime := time.Now()
	cluster := clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1})
	var f, other *fixture
	for setupIndex := 0; ; setupIndex++ {
		require.Less(t, setupIndex, maxSetupCount, "no setup had a prompt handover and no evidence of a crash")
		f, other = newFixture(t, cluster, fmt.Sprint("film-", setupIndex)), newFixture(t, cluster, fmt.Sprint("other-", setupIndex))
		f.waitForPeerConnection()
		f.changeKeysAfterRefusedAttempts()
		f.mustPut("own", makeData(1))
		f.mustPut("draft/file", makeData(3))
		f.renameDirectory("draft/", "own-directory/")
		f.withNewKey().mustPut("draft/file", makeData(3))
		f.renameDirectory("draft/", "review/")
		f.renameDirectory("review/", "renamed-save/")
		other.storeSavesOfAColleague()
		hadCrashEvidence, clusterAge := f.isOwnFileRefused(), time.Since(clusterStartTime)
		// Before any stop or expiry of a lease, only a slow answer justifies a refusal, and that is transient.
		if hadCrashEvidence && setupIndex == 0 && clusterAge < health.HeartbeatTimeout {
			require.Eventually(t, func() bool { return !f.isOwnFileRefused() }, time.Minute, 50*time.Millisecond,
				"evidence of a crash without a fault at clusterAge=%v", clusterAge)
		}
		stopTime := time.Now()
		f.resetGateway("gateway-0")
		stopDuration := time.Since(stopTime)
		if !hadCrashEvidence && stopDuration < handoverTimeout {
			break
		}
		t.Logf("discarding setup %d: hadCrashEvidence=%t, stopDuration=%v, clusterAge=%v", setupIndex, hadCrashEvidence, stopDuration, clusterAge)
		f.resetGateway("gateway-1")
		cluster.Start("gateway-0", "gateway-1")
	}
	f.withSecondGateway().requireProtectedChanges(http.StatusConflict, "OperationAborted")
	other.requireProtectedSavesOfAColleague()
	// These successes prove that the rule for a crash has caused none of the refusals.
	f.asAttempt(2).mustPut("own", makeData(2))
	f.asAttempt(2).mustPut("own-directory/file", makeData(2))
	_, err := f.asAttempt(2).put("renamed-save/file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	cluster.Start("gateway-0")
	// A slow answer of the new process causes a transient refusal. Evidence of a crash would last for 2 minutes.
	require.Eventually(t, func() bool { return !f.isOwnFileRefused() }, time.Minute, 50*time.Millisecond)
}

// Each part has only one source of evidence.
func TestEachEvidenceOfACrashSuffices(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	f.resetGateway("gateway-0")
	f.cluster.Kill("gateway-1")
	f.cluster.Start("gateway-1")
	require.Eventually(t, f.isOwnFileRefused, clustertest.ConvergenceTimeout, 50*time.Millisecond, "the marker was ignored")

	// The peer's poll is not observable, so the uptime before the crash grows until that has happened.
	for uptime := 2 * time.Second; ; uptime *= 2 {
		f.resetGateway("gateway-1")
		f.cluster.Start("gateway-0")
		f.resetGateway("gateway-0")
		f.cluster.Start("gateway-0", "gateway-1")
		time.Sleep(uptime)
		f.cluster.Kill("gateway-0")
		if f.isOwnFileRefused() {
			return
		}
		require.Less(t, uptime, clustertest.ConvergenceTimeout, "the silence of a gateway that had answered was ignored")
	}
}

// With the retention 0, only a tombstone tells a deleted key from one that has never existed.
func testRepetitionAfterACrashUndoesNoPrunedDeletion(f *fixture) {
	f.cluster.MustRun("allocation", "set", *f.bucket, "--retention", "0s", "--force")
	f.mustPut("file", makeData(1))
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	stored, err := allocation.Stat(f.ctx, "file")
	require.NoError(f, err)
	require.NoError(f, f.deleteKey("file"))
	require.Eventually(f, func() bool {
		_, err := allocation.AtVersion(stored.Version).Stat(f.ctx, "file")
		return errors.Is(err, client.ErrVersionPruned)
	}, clustertest.ConvergenceTimeout, 100*time.Millisecond, "the deleted file was not pruned")
	f.crashFirstGateway()
	_, err = f.asAttempt(2).put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	f.requireAbsent("file")
	f.asAttempt(2).mustPut("new", makeData(2))
}

// The gateway with the first attempts stops last, so no peer receives them.
func TestRepetitionAfterAllGatewaysStoppedReplacesNoChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	f.changeKeysAfterRefusedAttempts()
	f.stopGateway("gateway-1")
	f.stopGateway("gateway-0")
	f.cluster.Start("gateway-0", "gateway-1")
	f.waitForPeerConnection()
	for _, key := range []string{"saved", "deleted"} {
		_, err := f.asAttempt(2).put(key, makeData(2), s3.PutObjectInput{})
		// A stalled gateway resembles a crashed one, which gives 500.
		require.True(t, hasStatus(err, http.StatusConflict) || hasStatus(err, http.StatusInternalServerError), "key %q: %v", key, err)
	}
	f.requireContent("saved", makeData(3))
	f.requireAbsent("deleted")
	t.Run("colleagues-file", func(t *testing.T) {
		testKnownBugRepetitionAfterARestartRefusesAColleaguesFile(newFixture(t, f.cluster, "other"))
	})
}

// The first attempt has reached no gateway, as after a proxy's 502 in a rolling restart. No write overlaps the call.
func testKnownBugRepetitionAfterARestartRefusesAColleaguesFile(f *fixture) {
	f.withNewKey().mustPut("file", makeData(1))
	_, err := f.asAttempt(2).put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	f.Skip("known bug: after an orderly restart, a repetition without a known first attempt cannot replace another access key's recent file")
}

// The start of a gateway counts as a loss of its attempts, as a stop does.
func TestKnownBugRepetitionRefusesItsOwnFileAfterManyRenames(t *testing.T) {
	t.Parallel()
	const renameCount = 16
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	f.mustPut("0/file", makeData(1))
	for index := range renameCount {
		f.renameDirectory(fmt.Sprint(index, "/"), fmt.Sprint(index+1, "/"))
	}
	_, err := f.asAttempt(2).put(fmt.Sprint(renameCount, "/file"), makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	t.Skip("known bug: a repetition without a known first attempt cannot replace its client's file after 16 recent renames")
}
