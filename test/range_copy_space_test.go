package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// testCopiedRangeOutlivesItsSource leaves a deleted source, whose space TestCollection requires to be freed.
func testCopiedRangeOutlivesItsSource(t *testing.T, c *clustertest.Cluster) {
	const offset, length = 100, 1024
	ctx, allocation, content := t.Context(), createAllocation(t, c, "ranges"), makeContent("master", largeFileSize)
	putFile(t, allocation, "master", content)
	upload, err := allocation.CreateUpload(ctx, "header", nil)
	require.NoError(t, err)
	part, err := upload.CopyPart(ctx, 1, allocation, "master", client.CopyPartOptions{Offset: offset, Length: length})
	require.NoError(t, err)
	_, err = upload.Complete(ctx, []client.PartInfo{part}, client.CompleteOptions{})
	require.NoError(t, err)
	c.MustRun("rm", "ranges/master")
	c.MustRun("allocation", "set", "ranges", "--retention", "0s", "--force")
	requireFiles(t, c, "ranges", map[string][]byte{"header": content[offset : offset+length]})
}
