package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

// failingDeleter deletes a directory of fileCount files, and then loses its quorum.
type failingDeleter struct {
	treeDeleter
	fileCount int
}

func (d failingDeleter) DeletePrefix(context.Context, string) (client.ChangeResult, error) {
	if d.fileCount == 0 {
		return client.ChangeResult{}, client.ErrNotFound
	}
	return client.ChangeResult{Version: 1, FileCount: d.fileCount}, nil
}

func (failingDeleter) Delete(context.Context, string, client.DeleteOptions) (uint64, error) {
	return 0, client.ErrUnavailable
}

func TestPartialRecursiveRemovalReportsItsCount(t *testing.T) {
	for fileCount, expected := range map[int]string{0: "unavailable", 3: "deleted 3 files, then stopped: unavailable"} {
		_, err := deleteTree(t.Context(), failingDeleter{fileCount: fileCount}, "name", true)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.EqualError(t, err, expected)
	}
}
