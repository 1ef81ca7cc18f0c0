package s3clients

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// ffmpeg closes the connection after its last byte, and reads no response.
func testFFmpeg(f *fixture) {
	run := f.findProgram("ffmpeg", []string{"-version"})
	presigner := s3.NewPresignClient(s3.New(s3.Options{
		BaseEndpoint: &f.endpoint, UsePathStyle: true, Region: "ostraka",
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: f.key.ID, SecretAccessKey: f.key.Secret.Reveal()}, nil
		}),
	}))
	allocation := f.cluster.NewClient().Allocation(f.bucket)
	for _, save := range [][2]string{
		{"clip.mjpeg", "-frames:v 1 -f mjpeg"}, {"clip.mjpeg", "-frames:v 50 -f mjpeg"}, {"clip.mjpeg", "-frames:v 2 -f mjpeg"},
		// These send one PUT for each frame. A bitmap is too large to be stored inline.
		{"latest.jpg", "-frames:v 50 -f image2 -c:v mjpeg -update 1"},
		{"latest.bmp", "-frames:v 10 -f image2 -c:v bmp -update 1"},
	} {
		key, options := save[0], save[1]
		if f.isProxied && strings.Contains(options, "-update") {
			// The proxy forwards concurrent requests in any order.
			continue
		}
		put, err := presigner.PresignPutObject(f.Context(), &s3.PutObjectInput{Bucket: &f.bucket, Key: &key})
		require.NoError(f, err)
		render, localPath := strings.Fields("-nostdin -f lavfi -i testsrc2=size=640x360 "+options), filepath.Join(f.TempDir(), key)
		run(append(render, localPath)...)
		expected, err := os.ReadFile(localPath)
		require.NoError(f, err)
		method := []string{"-method", "PUT"}
		if strings.Contains(options, "image2") {
			method = []string{"-protocol_opts", "method=PUT"}
		}
		run(slices.Concat(render, method, []string{put.URL})...)
		require.Eventually(f, func() bool {
			actual, _, err := allocation.Get(f.Context(), key)
			return err == nil && bytes.Equal(actual, expected)
		}, clustertest.ConvergenceTimeout, 10*time.Millisecond, key)
	}
}
