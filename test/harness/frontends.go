package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// Frontend is one way to reach an allocation. Its errors match those of the Go client.
type Frontend struct {
	Name string
	Put  func(path string, content []byte, ifAbsent bool) error
	Get  func(path string) ([]byte, error)
}

// NewFrontends returns the Go client, the CLI and the first gateway.
func NewFrontends(t *testing.T, c *clustertest.Cluster, allocationName string) []Frontend {
	return []Frontend{NewCLIFrontend(c, allocationName), NewGoFrontend(t, c, allocationName), NewS3Frontend(t, c, allocationName, 0)}
}

// NewGoFrontend uses a Go client of its own.
func NewGoFrontend(t *testing.T, c *clustertest.Cluster, allocationName string) Frontend {
	allocation := c.NewClient().Allocation(allocationName)
	return Frontend{
		Name: "go",
		Put: func(path string, content []byte, ifAbsent bool) error {
			_, err := allocation.PutBytes(t.Context(), path, content, client.PutOptions{Condition: client.Condition{IfAbsent: ifAbsent}})
			return err
		},
		Get: func(path string) ([]byte, error) {
			content, _, err := allocation.Get(t.Context(), path)
			return content, err
		},
	}
}

// NewCLIFrontend runs one command for each call.
func NewCLIFrontend(c *clustertest.Cluster, allocationName string) Frontend {
	return Frontend{
		Name: "cli",
		Put: func(path string, content []byte, ifAbsent bool) error {
			return ConvertExitCode(c.RunWithInput(string(content), "put", "-", allocationName+"/"+path, fmt.Sprint("--if-absent=", ifAbsent)))
		},
		Get: func(path string) ([]byte, error) {
			result := c.Run("get", allocationName+"/"+path, "-")
			return []byte(result.Stdout), ConvertExitCode(result)
		},
	}
}

// ConvertExitCode returns the Go client's error for a command's exit code.
func ConvertExitCode(result clustertest.Result) error {
	if result.ExitCode == 0 {
		return nil
	}
	classes := map[int]error{ExitConflict: client.ErrConflict, ExitUnavailable: client.ErrUnavailable, ExitNotFound: client.ErrNotFound}
	return errors.Join(classes[result.ExitCode], fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr))
}

// NewS3Frontend uses the AWS SDK with its defaults, but without retries, which would hide errors.
func NewS3Frontend(t *testing.T, c *clustertest.Cluster, bucket string, gatewayIndex int) Frontend {
	manifest := c.GetManifest()
	return NewS3FrontendWithKey(t, c, bucket, gatewayIndex, manifest.AccessKey, manifest.SecretKey)
}

// NewS3Client returns an SDK client of one gateway.
func NewS3Client(c *clustertest.Cluster, gatewayIndex int, accessKey, secretKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &c.GetManifest().S3Endpoints[gatewayIndex], Region: "ostraka", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
}

// NewS3FrontendWithKey uses the given key at one gateway.
func NewS3FrontendWithKey(t *testing.T, c *clustertest.Cluster, bucket string, gatewayIndex int, accessKey, secretKey string) Frontend {
	sdk := NewS3Client(c, gatewayIndex, accessKey, secretKey)
	return Frontend{
		Name: fmt.Sprint("s3-", gatewayIndex),
		Put: func(path string, content []byte, ifAbsent bool) error {
			input := &s3.PutObjectInput{Bucket: &bucket, Key: &path, Body: bytes.NewReader(content)}
			if ifAbsent {
				input.IfNoneMatch = new("*")
			}
			_, err := sdk.PutObject(t.Context(), input)
			return ConvertS3Error(err)
		},
		Get: func(path string) ([]byte, error) {
			output, err := sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &path})
			if err != nil {
				return nil, ConvertS3Error(err)
			}
			defer output.Body.Close()
			return io.ReadAll(output.Body)
		},
	}
}

// ConvertS3Error returns the Go client's error for an error of the SDK.
func ConvertS3Error(err error) error {
	response, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok {
		return err
	}
	classes := map[int]error{
		http.StatusPreconditionFailed: client.ErrConditionFailed, http.StatusConflict: client.ErrConcurrentWrite,
		http.StatusServiceUnavailable: client.ErrUnavailable, http.StatusNotFound: client.ErrNotFound,
	}
	return errors.Join(classes[response.HTTPStatusCode()], err)
}

// PutThroughEach writes an inline and a staged file through each frontend, and adds them to files.
func PutThroughEach(t *testing.T, frontends []Frontend, directory string, files map[string][]byte) {
	t.Helper()
	for _, writer := range frontends {
		for _, size := range []int64{InlineSize, StagedSize} {
			path := fmt.Sprintf("%s/%s/%d", directory, writer.Name, size)
			files[path] = MakeContent(path, size)
			require.NoError(t, writer.Put(path, files[path], false), path)
		}
	}
}
