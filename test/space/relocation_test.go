package space

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestFullAllocationOfSmallFilesSavesAgain(t *testing.T) {
	t.Parallel()
	const fileSize, largeSize = 192 << 10, 8 << 20
	options := clustertest.Options{Nodes: 20, Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=16MiB"}}
	s := harness.StartSpreadCluster(t, "single", options)
	putFile := func(path string, size int64) error {
		content := harness.MakeContent(path, size)
		_, err := s.Film.PutBytes(t.Context(), path, content, client.PutOptions{})
		if err == nil {
			s.Files[path] = content
		}
		return err
	}
	require.NoError(t, putFile("large", largeSize))
	expectedInfo, err := s.Film.Stat(t.Context(), "large")
	require.NoError(t, err)
	for index := 0; err == nil; index++ {
		err = putFile(fmt.Sprint("early/", index), fileSize)
	}
	require.ErrorIs(t, err, client.ErrNoSpace)
	filledBytes := s.GetSummary().StoredByteCount
	opened, err := s.Film.Open(t.Context(), "large")
	require.NoError(t, err)

	s.MustRun("allocation", "set", "film", "--placement", "auto")
	harness.WaitUntilTrue(t, "a quarter of the content has moved", func() bool { return s.GetSummary().SpreadByteCount > filledBytes/4 })
	harness.WaitUntilTrue(t, "the own group has space", func() bool { return putFile("tiny", 1000) == nil })
	for index, writer := range harness.NewFrontends(t, s.Cluster, "film") {
		path := fmt.Sprint("late/", index)
		s.Files[path] = harness.MakeContent(path, fileSize)
		harness.WaitUntilTrue(t, "a group has space for "+path, func() bool { return writer.Put(path, s.Files[path], false) == nil })
	}
	// A spread save that began long ago reads its base version during its upload.
	s.Files["slow"] = harness.MakeContent("slow", fileSize)
	harness.WaitUntilTrue(t, "a group has space for the slow save", func() bool {
		_, err := s.Film.WithStartTime(time.Now().Add(-time.Second/2)).PutBytes(t.Context(), "slow", s.Files["slow"], client.PutOptions{})
		return err == nil
	})
	content, err := io.ReadAll(opened)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	harness.RequireContent(t, s.Files["large"], content, "the open file")
	info, err := s.Film.Stat(t.Context(), "large")
	require.NoError(t, err)
	require.Equal(t, expectedInfo, info)
	harness.RequireFiles(t, s.Cluster, "film", s.Files)
}
