package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func newPrefetchingCache(t *testing.T) *cache[string] {
	c := newCache(t.Context(), func(_ context.Context, name string) (*string, error) { return &name, nil })
	c.prefetch = &prefetchState{isDue: make(chan struct{}, 1)}
	return c
}

func getOwnName(value *string) string { return *value }

func TestPrefetchSkipsEntriesInvalidatedDuringScan(t *testing.T) {
	c := newPrefetchingCache(t)
	c.loadAll(func(yield func(string, error) bool) {
		c.invalidate("revoked")
		_ = yield("revoked", nil) && yield("current", nil)
	}, getOwnName)
	require.Nil(t, c.getCached("revoked"))
	require.NotNil(t, c.getCached("current"))

	c.loadAll(func(yield func(string, error) bool) {
		c.clear()
		yield("outdated", nil)
	}, getOwnName)
	require.Nil(t, c.getCached("outdated"))
}

func TestMissesMakePrefetchDue(t *testing.T) {
	c := newPrefetchingCache(t)
	c.loadAll(func(func(string, error) bool) {}, getOwnName)
	for index := range minPrefetchMisses {
		require.Empty(t, c.prefetch.isDue)
		_, err := c.get(t.Context(), string(rune('a'+index)))
		require.NoError(t, err)
	}
	require.Len(t, c.prefetch.isDue, 1)
}
