package record

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

func createMarkedStore(t *testing.T) *store {
	s := &store{pairing: pairing{directory: t.TempDir()}, bucket: []byte("bucket")}
	require.NoError(t, s.createFiles())
	s.identity = s.readIdentity()
	require.NoError(t, s.saveUpdates(nil))
	return s
}

func TestMarkerIsADirectoryThatNoUpdateRequires(t *testing.T) {
	s := createMarkedStore(t)
	markers, err := s.listMarkers()
	require.NoError(t, err)
	require.Len(t, markers, 1)
	info, err := os.Lstat(s.getMarkerPath(markers[0]))
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir, info.Mode().Type())

	// Not even root can remove this marker.
	require.NoError(t, os.MkdirAll(s.getMarkerPath(markers[0]+1)+"/child", 0o700))
	require.NoError(t, s.saveUpdates(map[string][]byte{"key": []byte("value")}))
	require.NoError(t, s.readBucket(func(bucket *bbolt.Bucket) error {
		require.Equal(t, "value", string(bucket.Get([]byte("key"))))
		require.Equal(t, markers[0], bucket.Sequence())
		return nil
	}))
}
