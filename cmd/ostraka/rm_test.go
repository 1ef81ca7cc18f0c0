package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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

// fullAllocation refuses each deletion of more than maxBatchLength files for lack of space. entries is sorted.
type fullAllocation struct {
	treeDeleter
	entries        []client.Entry
	maxBatchLength int
}

func (*fullAllocation) DeletePrefix(context.Context, string) (client.ChangeResult, error) {
	return client.ChangeResult{}, client.ErrNoSpace
}

func (a *fullAllocation) ListPage(_ context.Context, options client.ListOptions) (page client.Page, _ error) {
	page.Entries = slices.DeleteFunc(slices.Clone(a.entries), func(entry client.Entry) bool { return entry.Path <= options.StartAfter })
	if pageSize := cmp.Or(options.PageSize, 1000); len(page.Entries) > pageSize {
		page.Entries, page.Next = page.Entries[:pageSize], page.Entries[pageSize-1].Path
	}
	return page, nil
}

func (a *fullAllocation) deleteEntries(_ context.Context, entries []client.Entry) (uint64, error) {
	if len(entries) > a.maxBatchLength {
		return 0, client.ErrNoSpace
	}
	a.entries = slices.DeleteFunc(a.entries, func(stored client.Entry) bool {
		return slices.ContainsFunc(entries, func(deleted client.Entry) bool { return deleted.Path == stored.Path })
	})
	return 1, nil
}

func TestRecursiveRemovalDividesADeletionThatDoesNotFit(t *testing.T) {
	const fileCount = 1100
	for _, maxBatchLength := range []int{0, 1, 7, 600} {
		allocation := &fullAllocation{maxBatchLength: maxBatchLength}
		for index := range fileCount {
			allocation.entries = append(allocation.entries, client.Entry{FileInfo: client.FileInfo{Path: fmt.Sprintf("shots/%04d", index)}})
		}
		result, err := deleteTree(t.Context(), allocation, "shots", false)
		if maxBatchLength == 0 {
			require.ErrorIs(t, err, client.ErrNoSpace)
			require.Zero(t, result.FileCount)
			continue
		}
		require.NoError(t, err, "maxBatchLength %d", maxBatchLength)
		require.Equal(t, fileCount, result.FileCount)
		require.Empty(t, allocation.entries)
	}
}
