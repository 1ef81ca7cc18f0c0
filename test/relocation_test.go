package test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func (s *spreadCluster) putFile(path string, size int64) error {
	content := makeContent(path, size)
	_, err := s.film.PutBytes(s.t.Context(), path, content, client.PutOptions{})
	if err == nil {
		s.files[path] = content
	}
	return err
}

func TestContentLeavesAndReturnsUnderOpenFiles(t *testing.T) {
	t.Parallel()
	const largeSize = 24 << 20
	s := startSpreadCluster(t, "single", clustertest.Options{Nodes: 20, Controllers: 1})
	require.NoError(t, s.putFile("large", largeSize))
	require.NoError(t, s.putFile("small", 100))
	s.MustRun("cp", "film/large", "film/copy")
	s.files["copy"] = s.files["large"]
	expectedLog := s.MustRun("log", "film/large")
	expectedInfo, err := s.film.Stat(t.Context(), "large")
	require.NoError(t, err)
	s.MustRun("allocation", "set", "film", "--read-only")

	for _, step := range []struct {
		placement     string
		expectedBytes int64
	}{{"spread", largeSize}, {"single", 0}} {
		file, err := s.film.Open(t.Context(), "large")
		require.NoError(t, err)
		s.MustRun("allocation", "set", "film", "--placement", step.placement)
		waitUntilTrue(t, "the content has moved for the placement "+step.placement, func() bool {
			usage, err := s.NewClient().ListUsage(t.Context())
			summary := s.getSummary()
			return err == nil && summary.SpreadByteCount == step.expectedBytes && usage[0].StoredBytes == largeSize+100
		})
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		requireContent(t, s.files["large"], content, "the open file")
		requireFiles(t, s.Cluster, "film", s.files)
	}
	info, err := s.film.Stat(t.Context(), "large")
	require.NoError(t, err)
	require.Equal(t, expectedInfo, info)
	require.Equal(t, expectedLog, s.MustRun("log", "film/large"))
	require.NotContains(t, s.MustRun("log", "film/copy"), "relocate")
}

func TestFullAllocationAcceptsSavesAgain(t *testing.T) {
	t.Parallel()
	const fileSize = 192 << 10
	s := startSpreadCluster(t, "single", clustertest.Options{Nodes: 20, Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}})
	var err error
	for index := 0; err == nil; index++ {
		err = s.putFile(fmt.Sprint("early/", index), fileSize)
	}
	require.ErrorIs(t, err, client.ErrNoSpace)
	filledBytes := s.getSummary().StoredByteCount

	s.MustRun("allocation", "set", "film", "--placement", "auto")
	// A checkpoint can free the space for a few more local saves.
	waitUntilTrue(t, "a save succeeds in a data group", func() bool {
		return s.putFile("first", fileSize) == nil && s.getSummary().SpreadByteCount > 0
	})
	for index, writer := range newFrontends(t, s.Cluster, "film") {
		path := fmt.Sprint("late/", index)
		s.files[path] = makeContent(path, fileSize)
		require.NoError(t, writer.put(path, s.files[path], true))
	}
	// The upload outlasts the delay after which a save reads its base version. The own group may have no space for the fallback.
	members := getMembers(t, s.film)
	others := slices.DeleteFunc(listNodeNames(20), func(name string) bool { return slices.Contains(members, name) })
	s.Pause(others...)
	saved := make(chan error)
	go func() { saved <- s.putFile("slow", fileSize) }()
	time.Sleep(300 * time.Millisecond)
	s.Resume(others...)
	if err := <-saved; err != nil {
		require.ErrorIs(t, err, client.ErrNoSpace)
	}
	waitUntilTrue(t, "a third of the content has moved", func() bool { return s.getSummary().SpreadByteCount > filledBytes/3 })
	waitUntilTrue(t, "the own group has room", func() bool { return s.putFile("tiny", 1000) == nil })
	s.WaitHealthy()
	s.Kill(getMembers(t, s.film)[:4]...)
	requireFiles(t, s.Cluster, "film", s.files)
}
