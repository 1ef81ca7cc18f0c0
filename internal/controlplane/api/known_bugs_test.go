package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestKnownBugKeysAreOutdatedOrAbsentWithoutControllers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newKeyClient(t, func(context.Context, string) (*Key, error) { return nil, ErrUnavailable })
		c.keys.values.Store("editor", &Key{ID: "editor"})
		_, err := c.GetKey(t.Context(), "editor")
		require.NoError(t, err, "the bug no longer shows")
		// The first map of a recovery does this.
		c.keys.clear()
		_, err = c.GetKey(t.Context(), "editor")
		require.ErrorIs(t, err, ErrUnavailable, "the bug no longer shows")
	})
	t.Skip("known bug: without controllers, a process accepts a key that may be revoked, and refuses one that it has yet to reload")
}
