package space

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestLifeCycleOfASpreadAllocation(t *testing.T) {
	t.Parallel()
	s := harness.StartSpreadCluster(t, "spread", clustertest.Options{Nodes: 20})
	groups := s.WaitForDataGroups()
	dataNames := s.ListDataNames(groups)
	s.RequireSmallFilesStayLocal()
	s.PutRemoteFile("cli", harness.NewCLIFrontend(s.Cluster, "film").Put)
	// The refused save has stored its blob. The client seals that range after 30 s.
	options := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
	batch := s.Film.NewBatch()
	require.NoError(t, batch.Put(t.Context(), "cli", bytes.NewReader(s.Files["cli"]), options))
	_, err := batch.Commit(t.Context())
	require.Error(t, err)

	for index, writer := range harness.NewFrontends(t, s.Cluster, "film")[1:] {
		s.PutRemoteFile([]string{"go", "s3"}[index], writer.Put)
	}
	s.CheckGrants()
	harness.CopyRangeAsPart(t, s.Cluster, "s3", "part", 10, 100_000)
	s.Files["part"] = s.Files["s3"][10:100_000]
	s.MustRun("cp", "film/cli", "film/copy")
	s.Files["copy"] = s.Files["cli"]
	harness.RequireFiles(t, s.Cluster, "film", s.Files)
	require.Error(t, s.NewClient().DeleteAllocation(t.Context(), dataNames[0], client.DeleteAllocationOptions{Force: true}))

	s.Kill(harness.ControllerNames...)
	s.Wipe(harness.ControllerNames...)
	s.Start(harness.ControllerNames...)
	harness.WaitUntilRecovered(t, s.Cluster)
	require.Equal(t, dataNames, s.ListDataNames(groups))
	require.Regexp(t, `^[^\n]* film\n$`, s.MustRun("allocation", "list"))

	for _, path := range []string{"cli", "go", "s3"} {
		s.MustRun("rm", "film/"+path)
		delete(s.Files, path)
	}
	s.WaitUntilOnlyFilesAreStored(3 * harness.StagedSize)
	harness.RequireFiles(t, s.Cluster, "film", s.Files)

	s.MustRun("allocation", "delete", "film", "--force")
	harness.WaitUntilTrue(t, "the data allocations are deleted", func() bool { return len(s.ListDataNames(groups)) == 0 })
}

func TestAutomaticPlacementExceedsTheCapacityOfOneGroup(t *testing.T) {
	t.Parallel()
	const capacityMiB, fileMiB = 32, 2
	environment := []string{fmt.Sprintf("OSTRAKA_CAPACITY=%dMiB", capacityMiB)}
	s := harness.StartSpreadCluster(t, "auto", clustertest.Options{Nodes: 20, Controllers: 1, Environment: environment})
	for index := range cluster.DataCount*capacityMiB/fileMiB + 1 {
		path := fmt.Sprint(index)
		s.Files[path] = harness.MakeContent(path, fileMiB<<20)
		// At this capacity, a group can fill between two plans.
		harness.WaitUntilTrue(t, "a group has space for "+path, func() bool {
			_, err := s.Film.PutBytes(t.Context(), path, s.Files[path], client.PutOptions{})
			if err != nil {
				require.ErrorIs(t, err, client.ErrNoSpace)
			}
			return err == nil
		})
		if index == 2 {
			s.WaitForDataGroups()
		}
	}
	harness.RequireFiles(t, s.Cluster, "film", s.Files)
}

func TestSavesContinueAndTheStatusNamesFilesWhenDataGroupsAreLost(t *testing.T) {
	t.Parallel()
	s := harness.StartSpreadCluster(t, "spread", clustertest.Options{Nodes: 20, Controllers: 1})
	members := harness.GetMembers(t, s.Film)
	others := slices.DeleteFunc(harness.ListNodeNames(20), func(name string) bool { return slices.Contains(members, name) })
	writers := harness.NewFrontends(t, s.Cluster, "film")
	for index := range 24 {
		s.PutRemoteFile(fmt.Sprint("early/", index), writers[1].Put)
	}
	s.Kill(others...)
	saved := map[string][]byte{}
	for index := range 9 {
		path := fmt.Sprint("late/", index)
		saved[path] = harness.MakeContent(path, harness.StagedSize)
		require.NoError(t, writers[index%len(writers)].Put(path, saved[path], false))
	}
	harness.RequireFiles(t, s.Cluster, "film", saved)

	s.Start(others...)
	s.WaitHealthy()
	harness.RequireFiles(t, s.Cluster, "film", s.Files)
	require.Equal(t, 1, harness.GetClusterStatus(s.Cluster).Allocations)
	comparison, err := s.Film.CompareHistories(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, comparison.DataGroups)
	for _, name := range others {
		zeroSegments(t, s.GetProcess(name).DataDirectory)
	}
	result := s.Run("scrub", "--wait")
	harness.RequireExitCode(t, harness.ExitFailure, result)
	harness.WaitUntilTrue(t, "the status names files of the owner", func() bool {
		status, err := s.Control.GetStatus(t.Context())
		return err == nil && status.LostFiles > 0 && !slices.ContainsFunc(status.UnrebuildableFiles, func(file api.UnrebuildableFile) bool {
			return file.Allocation != "film" || s.Files[file.Path] == nil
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
