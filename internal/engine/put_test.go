package engine_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestOwnWriteUpdatesCache(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	for round := range 6 {
		expected := clienttest.MakeContent(fmt.Sprint(round), 1000)
		buffer := bytes.Clone(expected)
		var err error
		if round%2 == 0 {
			_, err = f.PutBytes(t.Context(), "file", buffer, client.PutOptions{})
		} else {
			_, err = f.Put(t.Context(), "file", bytes.NewReader(buffer), client.PutOptions{})
		}
		require.NoError(t, err)
		clear(buffer) // The caller still owns it.
		if round == 0 {
			require.Nil(t, f.GetHandle().GetCachedData(t.Context(), "file"), "the path was never read")
		} else {
			require.Equal(t, expected, f.GetHandle().GetCachedData(t.Context(), "file"))
		}
		actual, _, err := f.Get(t.Context(), "file")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
