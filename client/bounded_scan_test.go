package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// testListingPastNewerFiles has more newer files than a member skips for one answer.
func testListingPastNewerFiles(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("a", nil)
	version := f.PutFile("z", nil).Version
	for _, prefix := range []string{"new-1/", "new-2/", "new-3/"} {
		batch := f.NewBatch()
		for index := range history.MaxQueryLimit / 2 {
			require.NoError(t, batch.Put(t.Context(), fmt.Sprint(prefix, index), strings.NewReader(""), client.PutOptions{}))
		}
		require.NoError(t, getError(batch.Commit(t.Context())))
	}
	var paths []string
	for entry, err := range f.AtVersion(version).List(t.Context(), client.ListOptions{Delimiter: "/"}) {
		require.NoError(t, err)
		paths = append(paths, entry.Path)
	}
	require.Equal(t, []string{"a", "z"}, paths)
}
