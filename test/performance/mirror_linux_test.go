package performance

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// BenchmarkMirrorFollow runs `mirror --all --follow` beside the studio mix, at 42 operations a second for each node.
// It reports the time from a save's acknowledgement until a complete snapshot of the target has it, and then compares all files.
func BenchmarkMirrorFollow(b *testing.B) {
	// probeInterval does not divide the mirror's interval of 1 s, so the probes sample all of its phases.
	const warmUp, probeInterval = 15 * time.Second, 230 * time.Millisecond
	sourceCluster, targetCluster := startCluster(b, clustertest.Options{Controllers: 1}), startCluster(b, clustertest.Options{Controllers: 1})
	source, target := sourceCluster.NewClient(), targetCluster.NewClient()
	waitForReport := startS3Load(b, sourceCluster, fmt.Sprint("--paths=50 --rate=", 42*sourceCluster.GetManifest().Settings.NodeCount),
		"--warm-up", warmUp.String(), "--duration", phaseDuration.String())
	follower := sourceCluster.NewCommand("mirror", "--all", "--follow", "--target-config", targetCluster.GetManifest().Config)
	require.NoError(b, follower.Start())
	defer func() {
		_ = follower.Process.Kill()
		_ = follower.Wait() // It reports the signal.
	}()
	var names []string
	for info, err := range source.ListAllocations(b.Context()) {
		require.NoError(b, err)
		names = append(names, info.Name)
	}
	time.Sleep(warmUp)

	startTime, lags := time.Now(), make([]time.Duration, *phaseDuration/probeInterval)
	require.NoError(b, runConcurrently(len(lags), len(lags), func(index int) (err error) {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * probeInterval)))
		name := names[index%len(names)]
		lags[index], err = measureMirrorLag(b.Context(), source.Allocation(name), target.Allocation(name), fmt.Sprint("probe-", index))
		return err
	}))
	reportLatencies(b, waitForReport())
	b.ReportMetric(slices.Max(lags[len(lags)*3/4:]).Seconds(), "last-quarter-max-lag-s")
	slices.Sort(lags)
	b.ReportMetric(lags[len(lags)/2].Seconds(), "median-lag-s")
	b.ReportMetric(lags[len(lags)-1].Seconds(), "max-lag-s")

	require.NoError(b, runConcurrently(len(names), len(names), func(index int) error {
		_, err := measureMirrorLag(b.Context(), source.Allocation(names[index]), target.Allocation(names[index]), "last")
		return err
	}))
	for _, name := range names {
		require.Equal(b, hashFiles(b, source.Allocation(name)), hashFiles(b, target.Allocation(name)), name)
	}
}

// measureMirrorLag saves an empty file at path, and waits until a complete snapshot of target has it.
func measureMirrorLag(ctx context.Context, source, target *client.Allocation, path string) (time.Duration, error) {
	result, err := source.PutBytes(ctx, path, nil, client.PutOptions{})
	if err != nil {
		return 0, err
	}
	for startTime := time.Now(); time.Since(startTime) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if summary, err := target.GetSummary(ctx); err == nil && summary.Mirror != nil && summary.Mirror.SourceVersion >= result.Version {
			return time.Since(startTime), nil
		}
	}
	return 0, fmt.Errorf("the target of %s lacks source version %d after a minute", source.GetName(), result.Version)
}

func hashFiles(b *testing.B, allocation *client.Allocation) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for entry, err := range allocation.List(b.Context(), client.ListOptions{}) {
		require.NoError(b, err)
		content, _, err := allocation.Get(b.Context(), entry.Path)
		require.NoError(b, err)
		hashes[entry.Path] = sha256.Sum256(content)
	}
	return hashes
}
