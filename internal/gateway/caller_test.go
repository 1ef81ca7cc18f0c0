package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway"
)

func testRevocationEndsRunningRequests(f *fixture) {
	admin := f.cluster.NewClient()
	key, err := admin.CreateKey(f.ctx, api.KeyOptions{Grants: map[string]api.Access{*f.bucket: api.AccessWrite}})
	require.NoError(f, err)
	editor := f.withKey(key.ID, key.Secret.Reveal())
	f.mustPut("master", makeData(largeSize))
	download, err := editor.s3.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: aws.String("master")})
	require.NoError(f, err)
	defer download.Body.Close()
	remainder, body, result := beginUpload(editor, "file")

	require.NoError(f, admin.RevokeKey(f.ctx, key.ID))
	require.Eventually(f, func() bool {
		_, _, err := editor.get("absent", s3.GetObjectInput{})
		return strings.Contains(err.Error(), "InvalidAccessKeyId")
	}, time.Minute, 10*time.Millisecond)
	_, _ = body.Write(remainder)
	body.Close()
	require.Error(f, <-result)
	f.requireAbsent("file")
	_, err = io.Copy(io.Discard, download.Body)
	require.ErrorIs(f, err, io.ErrUnexpectedEOF)
}

func testBodyIsReadWithoutACachedKey(f *fixture) {
	control := (*engine.Engine)(f.cluster.NewClient()).GetControl()
	key, err := control.GetKey(f.ctx, f.cluster.GetManifest().AccessKey)
	require.NoError(f, err)
	f.pauseProcesses("controller-0")
	defer f.cluster.Resume("controller-0")
	// Any lookup fails with this context. An update drops the key from the cache even if it fails.
	canceled, cancel := context.WithCancel(f.ctx)
	cancel()
	_, err = control.UpdateKey(canceled, api.GrantUpdate{KeyID: key.ID})
	require.Error(f, err)
	require.ErrorIs(f, control.AuthorizeKey(canceled, key, api.Permission{Access: api.AccessWrite}), api.ErrUnavailable)
	data, err := io.ReadAll(gateway.NewAdminBodyReader(canceled, control, key, strings.NewReader("content")))
	require.NoError(f, err)
	require.Equal(f, "content", string(data))
}

// withRawRequests lets send write each signed request to a new connection.
func (f *fixture) withRawRequests(send func(*http.Request, *net.TCPConn) error) *fixture {
	return f.withOptions(func(options *s3.Options) {
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			socket, err := net.Dial("tcp", request.URL.Host)
			require.NoError(f, err)
			f.Cleanup(func() { socket.Close() })
			require.NoError(f, socket.SetDeadline(time.Now().Add(30*time.Second)))
			require.NoError(f, send(request, socket.(*net.TCPConn)))
			return http.ReadResponse(bufio.NewReader(socket), request)
		})
	})
}

func testKeyWithoutGrantIsRefusedBeforeItsBody(f *fixture) {
	key, err := f.cluster.NewClient().CreateKey(f.ctx, api.KeyOptions{})
	require.NoError(f, err)
	guest := f.withKey(key.ID, key.Secret.Reveal()).withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
		var text strings.Builder
		require.NoError(f, request.Write(&text))
		_, err := io.WriteString(socket, strings.Replace(text.String(), "Content-Length: 0", "Transfer-Encoding: chunked", 1))
		return err
	})
	_, err = guest.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusForbidden, "AccessDenied")
}

func areThreadsStopped(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return !slices.ContainsFunc(paths, func(path string) bool {
		stat, _ := os.ReadFile(path)
		return !strings.Contains(string(stat), ") T ")
	})
}

// pauseProcesses returns once every thread of the processes has stopped.
func (f *fixture) pauseProcesses(names ...string) {
	// A gateway counts the 50 ms after its pause as part of it, and may refuse the next test's writes in that time.
	f.Cleanup(func() { time.Sleep(60 * time.Millisecond) })
	f.cluster.Pause(names...)
	for _, name := range names {
		pid := f.cluster.GetProcess(name).PID
		require.Eventually(f, func() bool { return areThreadsStopped(pid) }, 20*time.Second, time.Millisecond)
	}
}

// withPausedGateway sends each request to a paused gateway, and calls meanwhile before the gateway resumes.
func (f *fixture) withPausedGateway(meanwhile func(*net.TCPConn) error) *fixture {
	return f.withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
		f.pauseProcesses("gateway-0")
		defer f.cluster.Resume("gateway-0")
		return errors.Join(request.Write(socket), meanwhile(socket))
	})
}

func (f *fixture) deleteKey(key string) error {
	_, err := f.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
	return err
}

// overlapMargin puts a save far outside the window in which two overlapping writes may both succeed.
const overlapMargin = 300 * time.Millisecond

func testWritesWithoutAWaitingClient(f *fixture) {
	// The client closes only its output, so that it sees the response.
	closing := f.withPausedGateway((*net.TCPConn).CloseWrite)
	for size := range 3 {
		closing.mustPut("file", makeData(size))
		f.requireContent("file", makeData(size))
	}
	require.NoError(f, closing.deleteKey("file"))
	f.requireAbsent("file")
}

func testAbandonedWrites(f *fixture) {
	f.mustPut("file", makeData(1))
	// A proxy can keep its connection open after its client has given up.
	requireLaterSaveSurvives(f, func(*net.TCPConn) error { return nil })
	requireLaterSaveSurvives(f, (*net.TCPConn).CloseWrite)
	f.waitForLogLine("request failed.* method=PUT bucket=" + *f.bucket)
}

func requireLaterSaveSurvives(f *fixture, abandon func(*net.TCPConn) error) {
	abandoning := f.withPausedGateway(func(socket *net.TCPConn) error {
		time.Sleep(overlapMargin)
		defer f.withSecondGateway().mustPut("file", makeData(3))
		return abandon(socket)
	})
	_, err := abandoning.put("file", makeData(2), s3.PutObjectInput{})
	f.requireError(err, http.StatusConflict, "OperationAborted")
	f.requireError(abandoning.deleteKey("file"), http.StatusConflict, "OperationAborted")
	f.requireContent("file", makeData(3))
}

// testWriteAbandonedDuringLookup sends DeleteBucket, the only write that no cache spares its lookup.
func testWriteAbandonedDuringLookup(f *fixture) {
	abandoning := f.withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
		f.pauseProcesses("controller-0")
		defer f.cluster.Resume("controller-0")
		require.NoError(f, request.Write(socket))
		// The delay lets the request pass the check at its arrival. The expected result does not depend on it.
		time.Sleep(300 * time.Millisecond)
		return socket.CloseWrite()
	})
	_, err := abandoning.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusBadRequest, "RequestTimeout")
	f.mustPut("file", makeData(1))
}

func testWriteCountsFromItsArrival(f *fixture) {
	f.mustPut("file", makeData(1))
	slow := f.withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
		var text strings.Builder
		request.Header.Set("Expect", "100-continue")
		require.NoError(f, request.Write(&text))
		header, body, _ := strings.Cut(text.String(), "\r\n\r\n")
		_, err := io.WriteString(socket, header+"\r\n\r\n")
		require.NoError(f, err)
		_, err = io.ReadFull(socket, make([]byte, len("HTTP/1.1 100 Continue\r\n\r\n")))
		require.NoError(f, err)
		time.Sleep(overlapMargin)
		f.mustPut("file", makeData(2))
		_, err = io.WriteString(socket, body)
		return err
	})
	output, err := slow.s3.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{
		Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("file")}}},
	})
	require.NoError(f, err)
	require.Len(f, output.Errors, 1)
	f.requireContent("file", makeData(2))
}

func testBucketActionsAreLogged(f *fixture) {
	f.mustPut("file", nil)
	_, err := f.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusConflict, "BucketNotEmpty")
	caller := ` address=127\S+ caller=` + f.cluster.GetManifest().AccessKey + ` .*allocation=` + *f.bucket
	f.waitForLogLine("action=CreateBucket" + caller + "(?s:.*)action=DeleteBucket" + caller + " error=")
}

func (f *fixture) waitForLogLine(pattern string) {
	expected := regexp.MustCompile(pattern)
	require.Eventually(f, func() bool {
		log, err := os.ReadFile(f.cluster.GetProcess("gateway-0").LogFile)
		return err == nil && expected.Match(log)
	}, 30*time.Second, 10*time.Millisecond)
}

func testUnansweredExpectationCountsFromItsHeader(f *fixture) {
	const continueTimeout = time.Second
	for _, lastSave := range []string{"before the pause", "before the header", "after the header"} {
		waiting := f.withRawRequests(func(request *http.Request, socket *net.TCPConn) error {
			var text strings.Builder
			request.Header.Set("Expect", "100-continue")
			require.NoError(f, request.Write(&text))
			header, body, _ := strings.Cut(text.String(), "\r\n\r\n")
			f.withSecondGateway().mustPut("file", makeData(4))
			time.Sleep(overlapMargin)
			f.pauseProcesses("gateway-0")
			defer f.cluster.Resume("gateway-0")
			if lastSave != "before the pause" {
				f.withSecondGateway().mustPut("file", makeData(1))
			}
			_, err := io.WriteString(socket, header+"\r\n\r\n")
			require.NoError(f, err)
			bodyResult := make(chan error)
			time.AfterFunc(continueTimeout, func() {
				_, err := io.WriteString(socket, body)
				bodyResult <- err
			})
			if lastSave == "after the header" {
				time.Sleep(continueTimeout - overlapMargin/3)
				f.withSecondGateway().mustPut("file", makeData(3))
			}
			return <-bodyResult
		})
		switch _, err := waiting.put("file", makeData(2), s3.PutObjectInput{}); lastSave {
		case "before the pause":
			require.NoError(f, err)
			f.requireContent("file", makeData(2))
		case "before the header":
			// The gateway cannot tell whether the header has preceded the save.
			f.requireError(err, http.StatusServiceUnavailable, "ServiceUnavailable")
			f.requireContent("file", makeData(1))
		default:
			f.requireError(err, http.StatusConflict, "OperationAborted")
		}
	}
	f.requireContent("file", makeData(3))
}
