package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// operation must succeed if a key has all of required, and otherwise be denied.
type operation struct {
	name     string
	required harness.Rights
	run      func() error
}

var errDenied = errors.New("denied")

// checkEachKindOfKey has the columns of S3, the Go client and the CLI. test/mount has that of the mount.
func checkEachKindOfKey(t *testing.T, c *clustertest.Cluster) {
	for name, kind := range harness.KeyKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := c.ForSubtest(t)
			h := kind.CreateKey(t, c, "kind-"+name)
			newVersion := h.CreateSnapshot(t, "new")
			harness.PutFile(t, h.Allocation, "watched", nil)
			for frontend, operations := range map[string][]operation{
				"S3": listS3Operations(t, c, h), "Go": listGoOperations(t, h, newVersion), "CLI": listCommands(c, h),
			} {
				for _, o := range operations {
					err := o.run()
					isDenied := errors.Is(err, errDenied) || errors.Is(err, client.ErrPermission) || harness.HasS3Status(err, http.StatusForbidden)
					if kind.Expected&o.required == o.required {
						assert.NoError(t, err, "%s: %s", frontend, o.name)
					} else {
						assert.True(t, isDenied, "%s: %s returned %v, expected a denial", frontend, o.name, err)
					}
				}
			}
		})
	}
}

func getError[Result any](_ Result, err error) error { return err }

func listS3Operations(t *testing.T, c *clustertest.Cluster, h *harness.KeyHolder) (operations []operation) {
	ctx, bucket, sdk := t.Context(), new(h.Allocation.GetName()), harness.NewS3Client(c, 0, h.Key.ID, h.Key.Secret.Reveal())
	for directory, required := range map[string]harness.Rights{"plates/": harness.ReadPlates, "secret/": harness.ReadAll} {
		input := &s3.GetObjectInput{Bucket: bucket, Key: new(directory + "file")}
		operations = append(operations,
			operation{"head " + directory, required, func() error {
				return getError(sdk.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: input.Key}))
			}},
			operation{"list " + directory, required, func() error {
				return getError(sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &directory}))
			}},
			operation{"presigned get " + directory, required, func() error {
				signed, err := s3.NewPresignClient(sdk).PresignGetObject(ctx, input)
				require.NoError(t, err)
				return sendPresigned(ctx, signed)
			}},
			operation{"copy from " + directory, required | harness.WriteDeliveries, func() error {
				source := new(*bucket + "/" + *input.Key)
				return getError(sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("deliveries/copy"), CopySource: source}))
			}})
	}
	for directory, required := range map[string]harness.Rights{"deliveries/": harness.WriteDeliveries, "plates/": harness.WriteAll} {
		key := new(directory + "new")
		operations = append(operations,
			operation{"presigned put " + directory, required, func() error {
				signed, err := s3.NewPresignClient(sdk).PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key})
				require.NoError(t, err)
				return sendPresigned(ctx, signed)
			}},
			operation{"multipart upload " + directory, required, func() error { return uploadInParts(ctx, sdk, bucket, key) }},
			operation{"delete " + directory, required, func() error {
				objects := &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}}
				output, err := sdk.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: objects})
				if err == nil && len(output.Errors) > 0 {
					require.Equal(t, "AccessDenied", *output.Errors[0].Code)
					return errDenied
				}
				return err
			}})
	}
	return append(operations, operation{"list the buckets", harness.ReadPlates, func() error {
		output, err := sdk.ListBuckets(ctx, &s3.ListBucketsInput{Prefix: bucket})
		if err == nil && len(output.Buckets) == 0 {
			return errDenied
		}
		return err
	}})
}

func sendPresigned(ctx context.Context, signed *v4.PresignedHTTPRequest) error {
	request, err := http.NewRequestWithContext(ctx, signed.Method, signed.URL, http.NoBody)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusForbidden:
		return errDenied
	default:
		return fmt.Errorf("status is %d, expected 200 or 403", response.StatusCode)
	}
}

func uploadInParts(ctx context.Context, sdk *s3.Client, bucket, key *string) error {
	upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	if err != nil {
		return err
	}
	part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part"),
	})
	if err != nil {
		return err
	}
	return getError(sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	}))
}

func listGoOperations(t *testing.T, h *harness.KeyHolder, newVersion uint64) []operation {
	config, err := client.LoadConfig(h.ConfigPath)
	require.NoError(t, err)
	connection, err := client.Open(t.Context(), config)
	if err != nil {
		return []operation{{"connect", harness.ReadPlates, func() error { return err }}}
	}
	t.Cleanup(func() { assert.NoError(t, connection.Close()) })
	ctx, a := t.Context(), connection.Allocation(h.Allocation.GetName())
	readSnapshot := func(name, path string) error {
		view, err := a.AtSnapshot(ctx, name)
		if err != nil {
			return err
		}
		return getError(view.Stat(ctx, path))
	}
	return []operation{
		{"get", harness.ReadAll, func() error { _, _, err := a.Get(ctx, "plates/file"); return err }},
		{"list", harness.ReadAll, func() error { return getError(a.ListPage(ctx, client.ListOptions{Prefix: "plates/"})) }},
		{"put", harness.WriteAll, func() error { return getError(a.PutBytes(ctx, "deliveries/go", nil, client.PutOptions{})) }},
		{"copy", harness.WriteAll, func() error { return getError(a.Copy(ctx, "plates/file", "deliveries/go", client.CopyOptions{})) }},
		{"begin an upload", harness.WriteAll, func() error { return getError(a.CreateUpload(ctx, "deliveries/go", nil)) }},
		{"create a snapshot", harness.WriteAll, func() error { return getError(a.CreateSnapshot(ctx, "own", client.SnapshotOptions{})) }},
		{"read a later snapshot", harness.ReadAll, func() error { return readSnapshot("new", "plates/file") }},
		{"read an earlier snapshot", harness.ReadHistory, func() error { return readSnapshot("old", "deleted") }},
		{"read an earlier version", harness.ReadHistory, func() error { return getError(a.AtVersion(h.OldVersion).Stat(ctx, "deleted")) }},
		{"restore", harness.ReadHistory | harness.WriteAll, func() error { return getError(a.Restore(ctx, "deleted", h.OldVersion)) }},
		{"watch", harness.ReadAll, func() error {
			for _, err := range a.Watch(ctx, "", newVersion) {
				return err
			}
			return errors.New("the watch has ended without an event")
		}},
		{"set a quota", harness.Administer, func() error { return a.UpdateSettings(ctx, client.SettingsUpdate{QuotaBytes: new(int64(0))}) }},
	}
}

func listCommands(c *clustertest.Cluster, h *harness.KeyHolder) (operations []operation) {
	for commandLine, required := range map[string]harness.Rights{
		"ls NAME/plates/": harness.ReadAll, "cp NAME/plates/file NAME/deliveries/cli": harness.WriteAll,
		"get NAME/deleted - --at-snapshot=old": harness.ReadHistory, "role list": harness.Administer,
	} {
		operations = append(operations, operation{commandLine, required, func() error {
			result := c.Run(append(strings.Fields(strings.ReplaceAll(commandLine, "NAME", h.Allocation.GetName())), "--config", h.ConfigPath)...)
			if strings.Contains(result.Stderr, "permission denied") {
				return errDenied
			}
			return harness.ConvertExitCode(result)
		}})
	}
	return operations
}

func checkBadGrantsAreRefused(t *testing.T, c *clustertest.Cluster, _ *client.Allocation, _ *user) {
	c.MustRun("role", "create", "editors", "--write=refusals/plates/,show-*")
	c.MustRun("key", "create", "twin")
	c.MustRun("key", "create", "twin")
	for commandLine, expected := range map[string]string{
		"role create editors":                                 "exists",
		"role grant editors --read=refusals/plates":           `must end with "/"`,
		"role grant editors --remove=refusals/plates/reel-1/": "a wider grant covers",
		"role grant editors --remove=show-a*":                 "a wider grant covers",
		"role grant editors --remove=shwo-*":                  "has no grant with the pattern",
		"role grant editors --read=Show-[ab]*":                "lowercase letters",
		"key create --role=absent":                            `role "absent"`,
		"key create --expires=2001-01-01T00:00:00Z":           "is not after",
		"key revoke twin":                                     "ambiguous",
		"key grant admin --expires=7d":                        "last admin key",
	} {
		require.Contains(t, c.Run(strings.Fields(commandLine)...).Stderr, expected, commandLine)
	}
	require.NotContains(t, c.Run("key", "revoke", "--", c.GetManifest().SecretKey).Stderr, c.GetManifest().SecretKey)
	// A completion is empty if its lookup exceeds a timeout of 2 s.
	harness.WaitUntilTrue(t, "the role's name is completed", func() bool {
		return strings.Contains(c.MustRun("__complete", "role", "delete", "ed"), "editors")
	})
	require.Contains(t, c.MustRun("role", "grant", "editors", "--remove=refusals,show-*"), "none")
}
