package saves

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestClientsWithoutAGatewayShareAMembersBatches(t *testing.T) {
	t.Parallel()
	const clientCount = 16
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	c.Kill("gateway-0")
	writers, files := make([]*client.Allocation, clientCount), map[string][]byte{}
	for index := range writers {
		writers[index] = c.NewClient().Allocation("film")
	}
	// Independent clients get one version only if one process coordinates for them.
	writeUntilVersionIsShared := func() {
		for deadline := time.Now().Add(clustertest.ConvergenceTimeout); ; {
			require.True(t, time.Now().Before(deadline), "no two clients shared a version")
			var group errgroup.Group
			var versions sync.Map
			for _, writer := range writers {
				path := fmt.Sprint("file-", len(files))
				content := harness.MakeContent(path, harness.InlineSize)
				files[path] = content
				group.Go(func() error {
					result, err := writer.PutBytes(t.Context(), path, content, client.PutOptions{})
					versions.Store(result.Version, nil)
					return err
				})
			}
			require.NoError(t, group.Wait())
			versionCount := 0
			for range versions.Range {
				versionCount++
			}
			if versionCount < clientCount {
				return
			}
		}
	}
	writeUntilVersionIsShared()
	// One of these members is the home.
	for _, member := range harness.GetMembers(t, allocation) {
		c.Pause(member)
		writeUntilVersionIsShared()
		c.Resume(member)
	}
	harness.RequireFiles(t, c, "film", files)
}

func TestStarvedGatewayReportsItsDelayWithoutAFailedWrite(t *testing.T) {
	t.Parallel()
	const allocationCount, pauseDuration = 8, 150 * time.Millisecond
	c := clustertest.Start(t, clustertest.Options{Gateways: 3, Controllers: 1})
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var group errgroup.Group
	for index := range allocationCount {
		name := fmt.Sprint("film-", index)
		harness.CreateAllocation(t, c, name)
		writers := []harness.Frontend{harness.NewS3Frontend(t, c, name, 0), harness.NewS3Frontend(t, c, name, 1),
			harness.NewS3Frontend(t, c, name, 2)}
		group.Go(func() error {
			for round := 0; ctx.Err() == nil; round++ {
				path := fmt.Sprint("file-", round)
				// The condition fails if a write that moved to another gateway is applied twice.
				if err := writers[round%len(writers)].Put(path, harness.MakeContent(path, harness.InlineSize), true); err != nil {
					return fmt.Errorf("%s/%s: %w", name, path, err)
				}
				time.Sleep(harness.PollInterval)
			}
			return nil
		})
	}
	// This is at least 10 ms, far above the delay at which origins move their writes.
	starvedPattern := regexp.MustCompile(`\nostraka_gateway_scheduling_delay_seconds 0\.0[1-9]`)
	pauseCount := 1
	for deadline, starvedCount := time.Now().Add(clustertest.ConvergenceTimeout), 0; starvedCount < 5; {
		require.True(t, time.Now().Before(deadline), "gateway-0 did not report a delay")
		for range pauseCount {
			c.Pause("gateway-0")
			time.Sleep(pauseDuration)
			c.Resume("gateway-0")
			time.Sleep(harness.PollInterval)
		}
		scrapeStart := time.Now()
		if _, metrics := harness.FetchMonitoring(c.GetProcess("gateway-0"), "/metrics"); starvedPattern.MatchString(metrics) {
			starvedCount++
		}
		// The gateway runs unstarved during a scrape. Further pauses compensate only for a slow one, as on an overloaded machine.
		pauseCount = 1
		if scrapeDuration := time.Since(scrapeStart); scrapeDuration > harness.PollInterval/2 {
			pauseCount = min(int(scrapeDuration/(10*time.Millisecond)), 16)
		}
	}
	stopWriters()
	require.NoError(t, group.Wait())
}

// startBlockedUpload returns once the gateway has admitted the upload and sent "100 Continue". The body is sent after release is closed.
func startBlockedUpload(t *testing.T, sdk *s3.Client, bucket, key string, release <-chan struct{}) <-chan error {
	t.Helper()
	isAdmitted, result := make(chan struct{}), make(chan error, 1)
	transport := &http.Transport{ExpectContinueTimeout: clustertest.ConvergenceTimeout}
	t.Cleanup(transport.CloseIdleConnections)
	trace := &httptrace.ClientTrace{Got100Continue: func() { close(isAdmitted) }}
	sendRequest := smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		// The SDK leaves the version at 0.0, for which the transport does not wait for "100 Continue".
		request.ProtoMajor, request.ProtoMinor = 1, 1
		request.Header.Set("Expect", "100-continue")
		request.Body = io.NopCloser(io.MultiReader(harness.EOFHook(func() { <-release }), request.Body))
		return transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	})
	go func() {
		input := &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(key)}
		_, err := sdk.PutObject(t.Context(), input, func(options *s3.Options) { options.HTTPClient = sendRequest })
		result <- err
	}()
	select {
	case <-isAdmitted:
	case err := <-result:
		require.Fail(t, "upload ended before its body was read", "%s: %v", key, err)
	}
	return result
}

func TestBusyBucketGetsSlowDownAndStarvesNoOther(t *testing.T) {
	t.Parallel()
	const maxRequests = 8
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{fmt.Sprint("OSTRAKA_MAX_REQUESTS=", maxRequests)}})
	busyAllocation := harness.CreateAllocation(t, c, "busy")
	harness.CreateAllocation(t, c, "quiet")
	manifest := c.GetManifest()
	sdk, release := harness.NewS3Client(c, 0, manifest.AccessKey, manifest.SecretKey), make(chan struct{})
	var results []<-chan error
	for index := range maxRequests / 2 {
		results = append(results, startBlockedUpload(t, sdk, "busy", fmt.Sprint("file-", index), release))
	}

	busy, quiet := harness.NewS3Frontend(t, c, "busy", 0), harness.NewS3Frontend(t, c, "quiet", 0)
	err := busy.Put("refused", []byte("data"), false)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "SlowDown")
	require.NoError(t, quiet.Put("file", []byte("data"), false))

	close(release)
	for _, result := range results {
		require.NoError(t, <-result)
	}
	_, _, err = busyAllocation.Get(t.Context(), "refused")
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NoError(t, busy.Put("refused", []byte("data"), true))
}
