package s3clients

import (
	"context"
	"fmt"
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
	for _, frameCount := range []int{1, 50} {
		key := fmt.Sprintf("clip-%d.mjpeg", frameCount)
		put, err := presigner.PresignPutObject(f.Context(), &s3.PutObjectInput{Bucket: &f.bucket, Key: &key})
		require.NoError(f, err)
		render := []string{"-nostdin", "-f", "lavfi", "-i", "testsrc2=size=640x360", "-frames:v", fmt.Sprint(frameCount), "-f", "mjpeg"}
		expected := run(append(render, "-")...)
		run(append(render, "-method", "PUT", put.URL)...)
		require.Eventually(f, func() bool {
			actual, _, err := allocation.Get(f.Context(), key)
			return err == nil && string(actual) == expected
		}, clustertest.ConvergenceTimeout, 10*time.Millisecond, key)
	}
}
