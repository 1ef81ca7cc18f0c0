package historyscale

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

type clusterPair struct {
	b              *testing.B
	source, target *clustertest.Cluster
}

func (p clusterPair) measureMirror(name string, expectedCount int) time.Duration {
	var result client.MirrorResult
	duration := measureCall(func() {
		p.source.MustRunJSON(&result, "mirror", name, "--target-config", p.target.GetManifest().Config)
	})
	require.EqualValues(p.b, expectedCount, result.FileCount)
	return duration
}

// measureRclone uses the fastest settings that still notice a changed file of the same size.
func (p clusterPair) measureRclone(verb, sourceName, targetName string) time.Duration {
	formatRemote := func(c *clustertest.Cluster, name string) string {
		manifest := c.GetManifest()
		return fmt.Sprintf(":s3,provider=Other,endpoint='%s',access_key_id='%s',secret_access_key='%s':%s",
			manifest.S3Endpoints[0], manifest.AccessKey, manifest.SecretKey, name)
	}
	command := exec.CommandContext(p.b.Context(), "rclone", verb, formatRemote(p.source, sourceName), formatRemote(p.target, targetName),
		"--checksum", "--transfers=128", "--checkers=32", "--s3-no-head", "--s3-no-check-bucket", "--config=")
	command.Env = slices.Concat(os.Environ(), []string{"AWS_EC2_METADATA_DISABLED=true", "AWS_CA_BUNDLE="})
	return measureCall(func() {
		output, err := command.CombinedOutput()
		require.NoError(p.b, err, "%.2000s", output)
	})
}

// BenchmarkMirrorFirstCopy needs rclone in PATH.
func BenchmarkMirrorFirstCopy(b *testing.B) {
	const count = 20_000
	p := clusterPair{b, startCluster(b), startCluster(b)}
	for run := range runCount {
		name := fmt.Sprint("film-", run)
		storeFiles(b, createAllocation(b, p.source.NewClient(), name), count, saveSize)
		p.target.MustRun("allocation", "create", name+"-rclone")
		fmt.Printf("%d files: mirror %v, rclone %v\n", count, p.measureMirror(name, count), p.measureRclone("sync", name, name+"-rclone"))
		p.measureRclone("check", name, name)
	}
}

// BenchmarkMirrorChanges needs rclone in PATH.
func BenchmarkMirrorChanges(b *testing.B) {
	const changeCount = 100
	p := clusterPair{b, startCluster(b), startCluster(b)}
	film, synced := createAllocation(b, p.source.NewClient(), "film"), p.target.NewClient().Allocation("film-rclone")
	storeFiles(b, film, *fileCount, 0)
	storeFiles(b, createAllocation(b, p.target.NewClient(), synced.GetName()), *fileCount, 0)
	fmt.Printf("first copy of %d empty files: %v\n", *fileCount, p.measureMirror("film", *fileCount))
	for range runCount {
		changeFiles(b, film, changeCount)
		mirrorTime, rcloneTime := p.measureMirror("film", changeCount), p.measureRclone("sync", "film", synced.GetName())
		fmt.Printf("%d changes: mirror %v, rclone %v\n", changeCount, mirrorTime, rcloneTime)
	}
	p.measureRclone("check", "film", "film")
}
