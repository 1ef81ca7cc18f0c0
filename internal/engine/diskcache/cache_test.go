package diskcache

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openCache(t *testing.T, directory, namespace string, capacityBytes int64) *Cache {
	c, err := Open(directory, namespace, capacityBytes)
	require.NoError(t, err)
	return c
}

func (c *Cache) storeValue(key byte, value []byte) {
	c.AddValue([]byte{key}, value)
	c.WaitForWrites()
}

func (c *Cache) readText(key byte) string {
	value, _ := c.ReadValue([]byte{key}, nil)
	return string(value)
}

func TestValueOutlastsItsCacheOnlyInItsNamespace(t *testing.T) {
	directory := t.TempDir()
	openCache(t, directory, "first", 1<<20).storeValue(1, []byte("value"))
	require.Equal(t, "value", openCache(t, directory, "first", 1<<20).readText(1))
	require.Empty(t, openCache(t, directory, "second", 1<<20).readText(1))
	require.Empty(t, openCache(t, directory, "first", 0).readText(1))
}

func TestDamagedFileIsReplaced(t *testing.T) {
	c := openCache(t, t.TempDir(), "", 1<<20)
	c.storeValue(2, []byte("other"))
	otherFile, err := os.ReadFile(c.getPath(c.makeName([]byte{2})))
	require.NoError(t, err)
	for _, damaged := range [][]byte{nil, []byte("val"), make([]byte, 5+ChecksumSize), otherFile} {
		require.NoError(t, os.WriteFile(c.getPath(c.makeName([]byte{1})), damaged, 0o600))
		_, isFound := c.ReadValue([]byte{1}, nil)
		require.False(t, isFound)
		c.storeValue(1, []byte("value"))
		require.Equal(t, "value", c.readText(1))
	}
}

func TestCachesShareOneLimitAndKeepUsedValues(t *testing.T) {
	const capacityUnits = 16
	directory, value := t.TempDir(), bytes.Repeat([]byte("v"), unitSize-ChecksumSize)
	caches := [...]*Cache{openCache(t, directory, "", capacityUnits*unitSize), openCache(t, directory, "", capacityUnits*unitSize)}
	for key := range byte(3 * capacityUnits) {
		c := caches[key%2]
		c.storeValue(key, value)
		usedAt := time.Now().Add(time.Duration(key)*time.Minute - 24*time.Hour)
		require.NoError(t, os.Chtimes(c.getPath(c.makeName([]byte{key})), usedAt, usedAt))
		require.Equal(t, string(value), c.readText(0))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.LessOrEqual(t, len(entries)-1, capacityUnits)
	}
	require.False(t, caches[0].HasKey([]byte{1}))
	require.True(t, caches[0].HasKey([]byte{3*capacityUnits - 10}))
	caches[0].storeValue(100, make([]byte, capacityUnits*unitSize))
	require.False(t, caches[0].HasKey([]byte{100}))
}
