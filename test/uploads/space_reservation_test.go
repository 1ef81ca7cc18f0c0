package uploads

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// The nodes hold two of the files. Those are half sent when the third begins, which would take the space of their other halves.
func TestUploadsThatFitSucceedBesideOneThatDoesNot(t *testing.T) {
	t.Parallel()
	const size = 34 << 20
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=16MiB"}})
	allocation, content := harness.CreateAllocation(t, c, "film"), harness.MakeContent("reel", size)
	files, results := map[string][]byte{"first": content, "second": content}, make(chan error, 2)
	var writers []*io.PipeWriter
	for path := range files {
		reader, writer := io.Pipe()
		uploader := c.NewClient().Allocation("film")
		go func() {
			_, err := uploader.Put(t.Context(), path, reader, client.PutOptions{Size: size})
			reader.CloseWithError(err)
			results <- err
		}()
		_, err := writer.Write(content[:size/2])
		require.NoError(t, err)
		writers = append(writers, writer)
	}
	_, err := allocation.Put(t.Context(), "third", bytes.NewReader(content), client.PutOptions{Size: size})
	require.ErrorIs(t, err, client.ErrNoSpace)
	harness.PutFile(t, allocation, "small", content[:harness.InlineSize])
	for _, writer := range writers {
		_, err := writer.Write(content[size/2:])
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		require.NoError(t, <-results)
	}
	harness.RequireFiles(t, c, "film", files)
}
