package performance

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// BenchmarkRangeTraffic reports the bytes that the servers exchange for a random range of 64 KiB, as a multiple of its size.
// It counts all packets of the network namespace, so it needs one of its own, as test/netdelay provides.
func BenchmarkRangeTraffic(b *testing.B) {
	const fileSize, rangeSize, readCount = 64 << 20, 64 << 10, 200
	runWithImpairedMembers(b, func(b *testing.B, c *clustertest.Cluster) func() {
		sdk, bucket, key, content := newS3Client(c), "film", "clip", make([]byte, fileSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		c.MustRun("allocation", "create", bucket)
		_, err := sdk.PutObject(b.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(content)})
		require.NoError(b, err)
		c.WaitHealthy()
		return func() {
			before := readSentBytes(b)
			for range readCount {
				offset := rand.IntN(fileSize - rangeSize)
				byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+rangeSize-1)
				output, err := sdk.GetObject(b.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, Range: &byteRange})
				require.NoError(b, err)
				actual, err := io.ReadAll(output.Body)
				require.NoError(b, err)
				require.NoError(b, output.Body.Close())
				require.True(b, bytes.Equal(content[offset:offset+rangeSize], actual), "content at offset %d", offset)
			}
			// The S3 response is not between servers.
			b.ReportMetric((readSentBytes(b)-before)/(readCount*rangeSize)-1, "bytes/byte")
			b.ReportMetric(0, "ns/op")
		}
	})
}

func newS3Client(c *clustertest.Cluster) *s3.Client {
	manifest := c.GetManifest()
	return s3.New(s3.Options{
		BaseEndpoint: &manifest.S3Endpoints[0], Region: "ostraka", UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: manifest.AccessKey, SecretAccessKey: manifest.SecretKey}, nil
		}),
	})
}

func readSentBytes(b *testing.B) float64 {
	// The first line has the names, and the second the values.
	lines := regexp.MustCompile(`(?m)^IpExt:.*`).FindAllString(readText(b, "/proc/self/net/netstat"), 2)
	byteCount, err := strconv.ParseFloat(strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), "OutOctets")], 64)
	require.NoError(b, err)
	return byteCount
}
