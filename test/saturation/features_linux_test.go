package saturation

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// These benchmarks log the figures of the Features section of docs/performance.md. Each runs once: -benchtime=1x.

const parallelRequestCount = 256

func logDuration(name string, run func()) {
	startTime := time.Now()
	run()
	fmt.Printf("%s: %v\n", name, time.Since(startTime).Round(100*time.Microsecond))
}

func runParallel(b *testing.B, count, limit int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(b, group.Wait())
}

func startFeatureCluster(b *testing.B) (*clustertest.Cluster, *client.Allocation, *s3.Client) {
	c := clustertest.Start(b, clustertest.Options{})
	c.MustRun("allocation", "create", "film")
	options := harness.NewS3Client(c, 0, c.GetManifest().AccessKey, c.GetManifest().SecretKey).Options()
	options.HTTPClient = awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = parallelRequestCount, parallelRequestCount
	})
	options.DisableLogOutputChecksumValidationSkipped = true
	return c, c.NewClient().Allocation("film"), s3.New(options)
}

func BenchmarkSmallFiles(b *testing.B) {
	const fileCount = 100_000
	c, allocation, sdk := startFeatureCluster(b)
	directory, ctx, bucket := clustertest.MakeDirectory(b), b.Context(), aws.String("film")
	b.Cleanup(func() { require.NoError(b, os.RemoveAll(directory)) })
	getName := func(index int) string { return fmt.Sprintf("shot-%03d/frame-%06d.exr", index/500, index) }
	contents := make([][]byte, fileCount)
	logDuration("create the local files", func() {
		runParallel(b, fileCount, 4, func(index int) error {
			contents[index] = harness.MakeContent(getName(index), int64(1024+index*7919%6144))
			local := filepath.Join(directory, "source", getName(index))
			require.NoError(b, os.MkdirAll(filepath.Dir(local), 0o755))
			return os.WriteFile(local, contents[index], 0o644)
		})
	})
	timeEachFile := func(name string, run func(index int) error) {
		logDuration(name, func() { runParallel(b, fileCount, parallelRequestCount, run) })
	}
	checkContent := func(index int, content []byte, err error) error {
		if err == nil && !bytes.Equal(content, contents[index]) {
			err = fmt.Errorf("the content of %s differs", getName(index))
		}
		return err
	}
	timeCommand := func(name string, arguments ...string) { logDuration(name, func() { c.MustRun(arguments...) }) }

	timeCommand("CLI put -r", "put", "-r", directory+"/source", "film/cli")
	timeCommand("CLI put -r, unchanged", "put", "-r", directory+"/source", "film/cli")
	timeCommand("CLI get -r", "get", "-r", "film/cli", directory+"/output")
	runParallel(b, fileCount, 4, func(index int) error {
		content, err := os.ReadFile(filepath.Join(directory, "output", getName(index)))
		return checkContent(index, content, err)
	})
	timeEachFile("Go put", func(index int) error {
		_, err := allocation.PutBytes(ctx, "go/"+getName(index), contents[index], client.PutOptions{})
		return err
	})
	timeEachFile("Go get", func(index int) error {
		content, _, err := allocation.Get(ctx, "go/"+getName(index))
		return checkContent(index, content, err)
	})
	timeEachFile("S3 put", func(index int) error {
		_, err := sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("s3/" + getName(index)), Body: bytes.NewReader(contents[index])})
		return err
	})
	timeEachFile("S3 get", func(index int) error {
		output, err := sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("s3/" + getName(index))})
		if err != nil {
			return err
		}
		defer output.Body.Close()
		content, err := io.ReadAll(output.Body)
		return checkContent(index, content, err)
	})

	version, err := allocation.GetVersion(ctx)
	require.NoError(b, err)
	timeCommand("CLI mv", "mv", "film/go", "film/moved")
	timeCommand("CLI restore", "restore", "film/go", fmt.Sprint("--to-version=", version))
	timeCommand("CLI rm -r", "rm", "-r", "film/moved")
	for index := fileCount / 2; index < fileCount; index += 500 {
		require.NoError(b, os.RemoveAll(filepath.Dir(filepath.Join(directory, "source", getName(index)))))
	}
	timeCommand("CLI put -r --atomic, half of the files", "put", "-r", "--atomic", directory+"/source", "film/atomic")
}

func BenchmarkListing(b *testing.B) {
	const prefixCount = 1000
	c, allocation, sdk := startFeatureCluster(b)
	for _, keysPerPrefix := range []int{1, 1000} {
		root := fmt.Sprint(keysPerPrefix, "/")
		runParallel(b, prefixCount, 4, func(prefixIndex int) error {
			batch := allocation.NewBatch()
			for index := range keysPerPrefix {
				require.NoError(b, batch.Put(b.Context(), fmt.Sprintf("%sshot-%04d/frame-%06d.exr", root, prefixIndex, index),
					http.NoBody, client.PutOptions{}))
			}
			_, err := batch.Commit(b.Context())
			return err
		})
		for delimiter, expectedCount := range map[string]int{"": prefixCount * keysPerPrefix, "/": prefixCount} {
			for name, countEntries := range makeListers(b, c, allocation, sdk, root, delimiter) {
				for range 3 {
					logDuration(fmt.Sprintf("%s list, delimiter %q, %d keys", name, delimiter, prefixCount*keysPerPrefix), func() {
						require.Equal(b, expectedCount, countEntries())
					})
				}
			}
		}
	}
	version, err := allocation.GetVersion(b.Context())
	require.NoError(b, err)
	c.MustRun("rm", "-r", "film/1000/shot-0500")
	logDuration("CLI restore of 1,000 among 1,001,000 files", func() { c.MustRun("restore", "film", fmt.Sprint("--to-version=", version)) })
	logDuration("CLI rm -r of 1,000,000 files", func() { c.MustRun("rm", "-r", "film/1000") })
}

func makeListers(
	b *testing.B, c *clustertest.Cluster, allocation *client.Allocation, sdk *s3.Client, prefix, delimiter string,
) map[string]func() int {
	return map[string]func() int{
		"Go": func() (count int) {
			for _, err := range allocation.List(b.Context(), client.ListOptions{Prefix: prefix, Delimiter: delimiter}) {
				count++
				if err != nil {
					b.Fatal(err)
				}
			}
			return count
		},
		"CLI": func() int {
			return bytes.Count([]byte(c.MustRun("ls", fmt.Sprint("--recursive=", delimiter == ""), "film/"+prefix)), []byte("\n"))
		},
		"S3": func() (count int) {
			for pages := s3.NewListObjectsV2Paginator(sdk,
				&s3.ListObjectsV2Input{Bucket: new("film"), Prefix: &prefix, Delimiter: &delimiter}); pages.HasMorePages(); {
				page, err := pages.NextPage(b.Context())
				require.NoError(b, err)
				count += len(page.Contents) + len(page.CommonPrefixes)
			}
			return count
		},
	}
}

// BenchmarkLargeFile needs 18 GiB of free disk.
func BenchmarkLargeFile(b *testing.B) {
	const partSize, partCount, parallelPartCount = 16 << 20, 640, 10
	part, expected := harness.MakeContent("part", partSize), crc32.NewIEEE()
	newBody := func() io.Reader {
		readers := make([]io.Reader, partCount)
		for index := range readers {
			readers[index] = bytes.NewReader(part)
		}
		return io.MultiReader(readers...)
	}
	_, err := io.Copy(expected, newBody())
	require.NoError(b, err)
	timeDownload := func(b *testing.B, name string, download func(io.Writer) error) {
		received := crc32.NewIEEE()
		logDuration(name, func() { require.NoError(b, download(received)) })
		require.Equal(b, expected.Sum32(), received.Sum32())
	}
	b.Run("CLI", func(b *testing.B) {
		c, _, _ := startFeatureCluster(b)
		put, get := c.NewCommand("put", "-", "film/large"), c.NewCommand("get", "film/large", "-")
		put.Stdin = newBody()
		logDuration("CLI put", func() { measurePeakMemory(b, put) })
		timeDownload(b, "CLI get", func(output io.Writer) error {
			get.Stdout = output
			measurePeakMemory(b, get)
			return nil
		})
	})
	b.Run("Go", func(b *testing.B) {
		_, allocation, _ := startFeatureCluster(b)
		logDuration("Go put", func() {
			_, err := allocation.Put(b.Context(), "large", newBody(), client.PutOptions{})
			require.NoError(b, err)
		})
		timeDownload(b, "Go get", func(output io.Writer) error {
			file, err := allocation.Open(b.Context(), "large")
			if err == nil {
				_, err = file.WriteTo(output)
			}
			return err
		})
	})
	b.Run("S3", func(b *testing.B) {
		_, _, sdk := startFeatureCluster(b)
		bucket, key, ctx := new("film"), new("large"), b.Context()
		logDuration("S3 multipart put", func() {
			upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
			require.NoError(b, err)
			parts := &types.CompletedMultipartUpload{Parts: make([]types.CompletedPart, partCount)}
			runParallel(b, partCount, parallelPartCount, func(index int) error {
				number := new(int32(index + 1))
				output, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
					Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(part),
				})
				if err == nil {
					parts.Parts[index] = types.CompletedPart{PartNumber: number, ETag: output.ETag}
				}
				return err
			})
			_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: parts,
			})
			require.NoError(b, err)
		})
		timeDownload(b, "S3 get", func(output io.Writer) error {
			object, err := sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
			if err == nil {
				defer object.Body.Close()
				_, err = io.Copy(output, object.Body)
			}
			return err
		})
	})
}
