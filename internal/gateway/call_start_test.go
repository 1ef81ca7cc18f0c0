package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// beginStalledPut returns once the gateway waits for the rest of the body. drop closes the connection.
func (f *fixture) beginStalledPut(key string) (drop func()) {
	sockets, done := make(chan *net.TCPConn), make(chan struct{})
	sender := f.withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
		var text bytes.Buffer
		request.Header.Set("Expect", "100-continue")
		writeErr := request.Write(&text)
		_, sendErr := socket.Write(text.Next(text.Len() - 1))
		_, readErr := io.ReadFull(socket, make([]byte, len("HTTP/1.1 100 Continue\r\n\r\n")))
		sockets <- socket
		return errors.Join(writeErr, sendErr, readErr)
	})
	go func() {
		defer close(done)
		_, _ = sender.put(key, makeData(2), s3.PutObjectInput{})
	}()
	socket := <-sockets
	return func() {
		socket.Close()
		<-done
	}
}

// waitForMarks returns once the marks of the interrupted attempt cover the current file at key.
func (f *fixture) waitForMarks(key string, isOverlapped bool) {
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	file, err := allocation.Stat(f.ctx, key)
	require.NoError(f, err)
	require.Eventually(f, func() bool {
		markCount := 0
		for record, err := range allocation.Log(f.ctx) {
			if err != nil {
				return false
			}
			for _, operation := range record.Operations {
				if change := operation.Changes[0]; change.Kind == "cancel-request" && change.Path == key {
					if markCount++; !isOverlapped || markCount == 2 || record.Version < file.Version {
						return true
					}
				}
			}
		}
		return false
	}, time.Minute, 5*time.Millisecond)
}

// The repetitions go to the other gateway. One whose connection stays open resembles a gateway that is killed later.
func testRepetitionBeginsWithAnInterruptedAttempt(f *fixture) {
	for _, test := range []struct {
		key                                  string
		isDropped, isSavedEarly, isSavedLate bool
	}{
		{"dropped", true, false, false}, {"dropped-after-save", true, true, false}, {"dropped-before-save", true, false, true},
		{"stalled-after-save", false, true, false},
	} {
		f.mustPut(test.key, makeData(1))
		drop := f.asAttempt(1).beginStalledPut(test.key)
		if test.isSavedEarly {
			time.Sleep(overlapMargin)
			f.mustPut(test.key, makeData(3))
		}
		if test.isDropped {
			drop()
		}
		if f.waitForMarks(test.key, test.isSavedEarly); test.isSavedLate {
			f.mustPut(test.key, makeData(3))
		}
		for attempt := 2; attempt <= 3; attempt++ {
			if _, err := f.asAttempt(attempt).put(test.key, makeData(2), s3.PutObjectInput{}); test.isSavedEarly || test.isSavedLate {
				f.requireError(err, http.StatusConflict, "OperationAborted")
				f.requireContent(test.key, makeData(3))
			} else {
				require.NoError(f, err)
				f.requireContent(test.key, makeData(2))
			}
		}
		drop()
	}
}

func testProxysCopyOfARepetitionHasNoConflict(f *fixture) {
	f.mustPut("file", makeData(1))
	stalled := f.asAttempt(2).withOptions(func(options *s3.Options) { options.BaseEndpoint = &f.cluster.GetManifest().S3Endpoints[0] })
	defer stalled.beginStalledPut("file")()
	f.asAttempt(2).mustPut("file", makeData(2))
}

// refuseFirstAttempt sends it to the gateway of f.
func (f *fixture) refuseFirstAttempt(key string) {
	damaged := s3.PutObjectInput{ContentMD5: aws.String("1B2M2Y8AsgTpgAmY7PhCfg==")}
	_, err := f.asAttempt(1).put(key, makeData(2), damaged)
	f.requireError(err, http.StatusBadRequest, "BadDigest")
}

func testRepetitionBeginsWithARefusedAttempt(f *fixture) {
	for prefix, refusing := range map[string]*fixture{"other-gateway/": f, "same-gateway/": f.withSecondGateway()} {
		for _, name := range []string{"unchanged", "saved", "deleted"} {
			f.mustPut(prefix+name, makeData(1))
			refusing.refuseFirstAttempt(prefix + name)
		}
		time.Sleep(overlapMargin)
		f.mustPut(prefix+"saved", makeData(3))
		require.NoError(f, f.deleteKey(prefix+"deleted"))
		f.asAttempt(2).mustPut(prefix+"unchanged", makeData(2))
		for _, name := range []string{"saved", "deleted"} {
			_, err := f.asAttempt(2).put(prefix+name, makeData(2), s3.PutObjectInput{})
			f.requireError(err, http.StatusConflict, "OperationAborted")
		}
		f.requireContent(prefix+"saved", makeData(3))
		f.requireAbsent(prefix + "deleted")
	}
}

// The attempt has left no mark yet, and a mark would not show the deletion.
func testRepetitionBeginsWithARunningAttempt(f *fixture) {
	f.mustPut("file", makeData(1))
	defer f.asAttempt(1).beginStalledPut("file")()
	time.Sleep(overlapMargin)
	require.NoError(f, f.deleteKey("file"))
	_, err := f.asAttempt(2).put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusConflict, "OperationAborted")
}

// The result of the first attempt is deleted with its bucket.
func testRepetitionInARecreatedBucketReplacesNoSave(f *fixture) {
	f.asAttempt(1).mustPut("file", makeData(1))
	require.NoError(f, f.deleteKey("file"))
	_, err := f.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	_, err = f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	time.Sleep(overlapMargin)
	f.withSecondGateway().mustPut("file", makeData(2))
	_, err = f.asAttempt(2).put("file", makeData(1), s3.PutObjectInput{})
	require.Error(f, err)
	f.requireContent("file", makeData(2))
}

// A restart ends the members' logs at once. In a busy bucket they end after 4 s.
func TestRepetitionOutlastsTheLogsOfTheMembers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	for _, key := range []string{"unchanged", "saved"} {
		f.mustPut(key, makeData(1))
		f.refuseFirstAttempt(key)
	}
	f.mustPut("same-gateway", makeData(1))
	f.withSecondGateway().refuseFirstAttempt("same-gateway")
	// The estimate by the members' clocks is late by a round trip.
	time.Sleep(2 * time.Second)
	f.mustPut("saved", makeData(3))
	var nodes []string
	for index := range 10 {
		nodes = append(nodes, fmt.Sprint("node-", index))
	}
	f.cluster.Kill(nodes...)
	f.cluster.Start(nodes...)
	for _, key := range []string{"same-gateway", "unchanged"} {
		attempt := 1
		require.Eventually(t, func() bool {
			attempt++
			_, err := f.asAttempt(attempt).put(key, makeData(2), s3.PutObjectInput{})
			return err == nil
		}, clustertest.ConvergenceTimeout, 100*time.Millisecond, key)
	}
	_, err := f.asAttempt(2).put("saved", makeData(2), s3.PutObjectInput{})
	require.Error(t, err)
	f.requireContent("saved", makeData(3))
}

func TestGatewayWithFewRequests(t *testing.T) {
	t.Parallel()
	// A bucket has half of the requests.
	options := clustertest.Options{Gateways: 2, Controllers: 1, Environment: []string{"OSTRAKA_MAX_REQUESTS=6"}}
	cluster := clustertest.Start(t, options)
	t.Run("refused-attempt", func(t *testing.T) { testRepetitionBeginsWithASlowDown(newFixture(t, cluster, "refused-attempt")) })
	t.Run("superseded-frames", func(t *testing.T) { testSupersededFramesLeaveTheirShare(newFixture(t, cluster, "superseded-frames")) })
}

func testRepetitionBeginsWithASlowDown(f *fixture) {
	var finishes []func() int
	for _, key := range []string{"file", "second", "third"} {
		finishes = append(finishes, f.sendWithoutLastByte(f.newFFmpegRequest(key, makeData(3))))
	}
	_, err := f.asAttempt(1).put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusServiceUnavailable, "SlowDown")
	time.Sleep(overlapMargin)
	for _, finish := range finishes {
		require.Equal(f, http.StatusOK, finish())
	}
	_, err = f.asAttempt(2).put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusConflict, "OperationAborted")
	f.requireContent("file", makeData(3))
}

// The kernel has the same bytes and the same arrival time as for a request that was sent at once, after the save.
func testGradualArrivalInAPauseReplacesNoSave(f *fixture) {
	f.mustPut("unchanged", makeData(1))
	f.mustPut("deleted", makeData(1))
	for _, key := range []string{"unchanged", "saved", "deleted"} {
		slow := f.asAttempt(1).withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
			var text bytes.Buffer
			require.NoError(f, request.Write(&text))
			f.pauseProcesses("gateway-0")
			defer f.cluster.Resume("gateway-0")
			_, err := socket.Write(text.Next(text.Len() - 1))
			require.NoError(f, err)
			time.Sleep(overlapMargin)
			if key == "deleted" {
				require.NoError(f, f.withSecondGateway().deleteKey(key))
			} else {
				f.withSecondGateway().mustPut("saved", makeData(len(key)))
			}
			time.Sleep(overlapMargin)
			_, err = text.WriteTo(socket)
			return err
		})
		if _, err := slow.put(key, makeData(2), s3.PutObjectInput{}); key != "unchanged" {
			f.requireError(err, http.StatusServiceUnavailable, "ServiceUnavailable")
		} else {
			require.NoError(f, err)
		}
	}
	_, err := f.asAttempt(2).put("saved", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	f.requireContent("saved", makeData(len("saved")))
}

// The save precedes the request's first packet, so the two do not overlap.
func testKnownBugPausedGatewayRefusesASequentialSave(f *fixture) {
	slow := f.withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
		var text bytes.Buffer
		require.NoError(f, request.Write(&text))
		f.pauseProcesses("gateway-0")
		defer f.cluster.Resume("gateway-0")
		time.Sleep(overlapMargin)
		f.withSecondGateway().mustPut("file", makeData(1))
		_, err := socket.Write(text.Next(text.Len() - 1))
		require.NoError(f, err)
		time.Sleep(overlapMargin)
		_, err = text.WriteTo(socket)
		return err
	})
	_, err := slow.put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusServiceUnavailable, "ServiceUnavailable")
	f.requireContent("file", makeData(1))
}
