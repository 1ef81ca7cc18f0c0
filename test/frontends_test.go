package test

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

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// frontend is one way to reach an allocation. Its errors match those of the Go client.
type frontend struct {
	name string
	put  func(path string, content []byte, ifAbsent bool) error
	get  func(path string) ([]byte, error)
}

func newFrontends(t *testing.T, c *clustertest.Cluster, allocationName string) []frontend {
	return []frontend{newCLIFrontend(c, allocationName), newGoFrontend(t, c, allocationName), newS3Frontend(t, c, allocationName, 0)}
}

func newGoFrontend(t *testing.T, c *clustertest.Cluster, allocationName string) frontend {
	allocation := c.NewClient().Allocation(allocationName)
	return frontend{
		name: "go",
		put: func(path string, content []byte, ifAbsent bool) error {
			_, err := allocation.PutBytes(t.Context(), path, content, client.PutOptions{Condition: client.Condition{IfAbsent: ifAbsent}})
			return err
		},
		get: func(path string) ([]byte, error) {
			content, _, err := allocation.Get(t.Context(), path)
			return content, err
		},
	}
}

func newCLIFrontend(c *clustertest.Cluster, allocationName string) frontend {
	return frontend{
		name: "cli",
		put: func(path string, content []byte, ifAbsent bool) error {
			return convertExitCode(c.RunWithInput(string(content), "put", "-", allocationName+"/"+path, fmt.Sprint("--if-absent=", ifAbsent)))
		},
		get: func(path string) ([]byte, error) {
			result := c.Run("get", allocationName+"/"+path, "-")
			return []byte(result.Stdout), convertExitCode(result)
		},
	}
}

func convertExitCode(result clustertest.Result) error {
	if result.ExitCode == 0 {
		return nil
	}
	classes := map[int]error{exitConflict: client.ErrConflict, exitUnavailable: client.ErrUnavailable, exitNotFound: client.ErrNotFound}
	return errors.Join(classes[result.ExitCode], fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr))
}

// newS3Frontend uses the AWS SDK with its defaults, but without retries, which would hide errors.
func newS3Frontend(t *testing.T, c *clustertest.Cluster, bucket string, gatewayIndex int) frontend {
	manifest := c.GetManifest()
	return newS3FrontendWithKey(t, c, bucket, gatewayIndex, manifest.AccessKey, manifest.SecretKey)
}

func newS3Client(c *clustertest.Cluster, gatewayIndex int, accessKey, secretKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &c.GetManifest().S3Endpoints[gatewayIndex], Region: "ostraka", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
}

func newS3FrontendWithKey(t *testing.T, c *clustertest.Cluster, bucket string, gatewayIndex int, accessKey, secretKey string) frontend {
	sdk := newS3Client(c, gatewayIndex, accessKey, secretKey)
	return frontend{
		name: fmt.Sprint("s3-", gatewayIndex),
		put: func(path string, content []byte, ifAbsent bool) error {
			input := &s3.PutObjectInput{Bucket: &bucket, Key: &path, Body: bytes.NewReader(content)}
			if ifAbsent {
				input.IfNoneMatch = new("*")
			}
			_, err := sdk.PutObject(t.Context(), input)
			return convertS3Error(err)
		},
		get: func(path string) ([]byte, error) {
			output, err := sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &path})
			if err != nil {
				return nil, convertS3Error(err)
			}
			defer output.Body.Close()
			return io.ReadAll(output.Body)
		},
	}
}

func convertS3Error(err error) error {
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
