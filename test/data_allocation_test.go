package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// spreadCluster has the allocation "film", whose placement may spread.
type spreadCluster struct {
	*clustertest.Cluster
	t       *testing.T
	film    *client.Allocation
	control *api.Client
	files   map[string][]byte
}

func startSpreadCluster(t *testing.T, placement string, options clustertest.Options) *spreadCluster {
	c := clustertest.Start(t, options)
	c.WaitHealthy()
	control, err := apitest.Connect(t.Context(), c.GetManifest().Config)
	require.NoError(t, err)
	t.Cleanup(control.Close)
	s := &spreadCluster{Cluster: c, t: t, film: createAllocation(t, c, "film"), control: control, files: map[string][]byte{}}
	c.MustRun("allocation", "set", "film", "--placement", placement)
	if placement == "spread" {
		s.waitForDataGroups()
	}
	return s
}

func (s *spreadCluster) waitForDataGroups() (groups []client.DataGroupReport) {
	waitUntilTrue(s.t, "the allocation has four data groups", func() bool {
		inspection, err := s.film.Inspect(s.t.Context())
		groups = inspection.DataGroups
		return err == nil && len(groups) >= 4
	})
	return groups
}

func (s *spreadCluster) listDataNames(groups []client.DataGroupReport) (names []string) {
	for _, group := range groups {
		for entry, err := range s.control.ScanAllocations(s.t.Context(), api.AllocationQuery{Group: cluster.GroupID(group.Group)}) {
			require.NoError(s.t, err)
			names = append(names, entry.Name)
		}
	}
	return names
}

func (s *spreadCluster) getSummary() client.Summary {
	summary, err := s.film.GetSummary(s.t.Context())
	require.NoError(s.t, err)
	return summary
}

// putRemoteFile repeats a save that fell back to the allocation's own group, as it does on a slow machine.
func (s *spreadCluster) putRemoteFile(path string, put func(path string, content []byte, ifAbsent bool) error) {
	s.files[path] = makeContent(path, stagedSize)
	waitUntilTrue(s.t, "a save of "+path+" is spread", func() bool {
		before := s.getSummary().SpreadByteCount
		require.NoError(s.t, put(path, s.files[path], false))
		return s.getSummary().SpreadByteCount > before
	})
}

func (s *spreadCluster) waitUntilOnlyFilesAreStored(expectedBytes int64) {
	s.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	waitUntilTrue(s.t, "the groups store only the current files", func() bool {
		usage, err := s.control.ListUsage(s.t.Context(), api.UsageQuery{})
		return err == nil && len(usage) == 1 && usage[0].StoredBytes == expectedBytes && usage[0].GroupCount > 4
	})
}

// requireSmallFilesStayLocal uses its own batch, which stages the files beyond its limit of inline content.
func (s *spreadCluster) requireSmallFilesStayLocal() {
	batch := s.film.NewBatch()
	for index := range 12 {
		path := fmt.Sprint("small/", index)
		require.NoError(s.t, batch.Put(s.t.Context(), path, bytes.NewReader(makeContent(path, 250_000)), client.PutOptions{}))
	}
	_, err := batch.Commit(s.t.Context())
	require.NoError(s.t, err)
	require.Zero(s.t, s.getSummary().SpreadByteCount)
	s.MustRun("rm", "-r", "film/small")
}

func TestLifeCycleOfASpreadAllocation(t *testing.T) {
	t.Parallel()
	s := startSpreadCluster(t, "spread", clustertest.Options{Nodes: 20})
	groups := s.waitForDataGroups()
	dataNames := s.listDataNames(groups)
	s.requireSmallFilesStayLocal()
	s.putRemoteFile("cli", newCLIFrontend(s.Cluster, "film").put)
	// The refused save has stored its blob. The client seals that range after 30 s.
	options := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
	batch := s.film.NewBatch()
	require.NoError(t, batch.Put(t.Context(), "cli", bytes.NewReader(s.files["cli"]), options))
	_, err := batch.Commit(t.Context())
	require.Error(t, err)

	for index, writer := range newFrontends(t, s.Cluster, "film")[1:] {
		s.putRemoteFile([]string{"go", "s3"}[index], writer.put)
	}
	s.checkGrants()
	copyRangeAsPart(t, s.Cluster, "s3", "part", 10, 100_000)
	s.files["part"] = s.files["s3"][10:100_000]
	s.MustRun("cp", "film/cli", "film/copy")
	s.files["copy"] = s.files["cli"]
	requireFiles(t, s.Cluster, "film", s.files)
	require.Error(t, s.NewClient().DeleteAllocation(t.Context(), dataNames[0], client.DeleteAllocationOptions{Force: true}))

	s.Kill(controllerNames...)
	s.Wipe(controllerNames...)
	s.Start(controllerNames...)
	waitUntilRecovered(t, s.Cluster)
	require.Equal(t, dataNames, s.listDataNames(groups))
	require.Regexp(t, `^[^\n]* film\n$`, s.MustRun("allocation", "list"))

	for _, path := range []string{"cli", "go", "s3"} {
		s.MustRun("rm", "film/"+path)
		delete(s.files, path)
	}
	s.waitUntilOnlyFilesAreStored(3 * stagedSize)
	requireFiles(t, s.Cluster, "film", s.files)

	s.MustRun("allocation", "delete", "film", "--force")
	waitUntilTrue(t, "the data allocations are deleted", func() bool { return len(s.listDataNames(groups)) == 0 })
}

func (s *spreadCluster) checkGrants() {
	openFilm := func(access client.Access) *client.Allocation {
		key, err := s.NewClient().CreateKey(s.t.Context(), client.KeyOptions{Grants: map[string]client.Access{"film": access}})
		require.NoError(s.t, err)
		config := s.GetClientConfig()
		config.AccessKey, config.SecretKey = key.ID, key.Secret
		connection, err := client.Open(s.t.Context(), config)
		require.NoError(s.t, err)
		s.t.Cleanup(func() { _ = connection.Close() })
		return connection.Allocation("film")
	}
	writer := openFilm(client.AccessWrite)
	s.putRemoteFile("user", func(path string, content []byte, _ bool) error {
		_, err := writer.PutBytes(s.t.Context(), path, content, client.PutOptions{})
		return err
	})
	content, _, err := openFilm(client.AccessRead).Get(s.t.Context(), "user")
	require.NoError(s.t, err)
	requireContent(s.t, s.files["user"], content, "the file of the user")
}

// copyRangeAsPart stores bytes from start to end of source, in the allocation "film", as the only part of target.
func copyRangeAsPart(t *testing.T, c *clustertest.Cluster, source, target string, start, end int) {
	config, ctx, bucket, key := c.GetClientConfig(), t.Context(), aws.String("film"), aws.String(target)
	sdk := newS3Client(c, 0, config.AccessKey, string(config.SecretKey))
	upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	part, err := sdk.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
		CopySource: aws.String("film/" + source), CopySourceRange: aws.String(fmt.Sprintf("bytes=%d-%d", start, end-1)),
	})
	require.NoError(t, err)
	parts := []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.CopyPartResult.ETag}}
	_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
}

func TestAutomaticPlacementExceedsTheCapacityOfOneGroup(t *testing.T) {
	t.Parallel()
	const capacityMiB, fileMiB = 32, 2
	environment := []string{fmt.Sprintf("OSTRAKA_CAPACITY=%dMiB", capacityMiB)}
	s := startSpreadCluster(t, "auto", clustertest.Options{Nodes: 20, Controllers: 1, Environment: environment})
	for index := range cluster.DataCount*capacityMiB/fileMiB + 1 {
		path := fmt.Sprint(index)
		s.files[path] = makeContent(path, fileMiB<<20)
		// At this capacity, a group can fill between two plans.
		waitUntilTrue(t, "a group has space for "+path, func() bool {
			_, err := s.film.PutBytes(t.Context(), path, s.files[path], client.PutOptions{})
			if err != nil {
				require.ErrorIs(t, err, client.ErrNoSpace)
			}
			return err == nil
		})
		if index == 2 {
			s.waitForDataGroups()
		}
	}
	requireFiles(t, s.Cluster, "film", s.files)
}

func TestSavesContinueAndTheStatusNamesFilesWhenDataGroupsAreLost(t *testing.T) {
	t.Parallel()
	s := startSpreadCluster(t, "spread", clustertest.Options{Nodes: 20, Controllers: 1})
	members := getMembers(t, s.film)
	others := slices.DeleteFunc(listNodeNames(20), func(name string) bool { return slices.Contains(members, name) })
	writers := newFrontends(t, s.Cluster, "film")
	for index := range 24 {
		s.putRemoteFile(fmt.Sprint("early/", index), writers[1].put)
	}
	s.Kill(others...)
	saved := map[string][]byte{}
	for index := range 9 {
		path := fmt.Sprint("late/", index)
		saved[path] = makeContent(path, stagedSize)
		require.NoError(t, writers[index%len(writers)].put(path, saved[path], false))
	}
	requireFiles(t, s.Cluster, "film", saved)

	s.Start(others...)
	s.WaitHealthy()
	requireFiles(t, s.Cluster, "film", s.files)
	require.Equal(t, 1, getClusterStatus(s.Cluster).Allocations)
	comparison, err := s.film.CompareHistories(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, comparison.DataGroups)
	for _, name := range others {
		zeroSegments(t, s.GetProcess(name).DataDirectory)
	}
	result := s.Run("scrub", "--wait")
	requireExitCode(t, exitFailure, result)
	waitUntilTrue(t, "the status names files of the owner", func() bool {
		status, err := s.control.GetStatus(t.Context())
		return err == nil && status.LostFiles > 0 && !slices.ContainsFunc(status.UnrebuildableFiles, func(file api.UnrebuildableFile) bool {
			return file.Allocation != "film" || s.files[file.Path] == nil
		})
	})
}

func zeroSegments(t *testing.T, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "store", "segments", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		segment, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		info, err := segment.Stat()
		require.NoError(t, err)
		_, err = segment.Write(make([]byte, min(info.Size(), 8<<20)))
		require.NoError(t, errors.Join(err, segment.Close()))
	}
}
