package clienttest

import (
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// WatchContent returns a function that reports whether the first extent which path has now can no longer be downloaded.
func (f *Fixture) WatchContent(path string) (isDeleted func() bool) {
	ctx := f.T.Context()
	allocation, err := f.GetHandle().GetEngine().ResolveName(ctx, f.GetName())
	require.NoError(f.T, err)
	answer, err := f.GetHandle().BeginCall().RunQuery(ctx, history.Query{Kind: history.QueryFile, Path: path})
	require.NoError(f.T, err)
	return func() bool {
		_, err := f.GetHandle().DownloadExtent(ctx, allocation.ID, answer.File.Extents[0], history.Extent{})
		return err != nil
	}
}
