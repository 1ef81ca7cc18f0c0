package record

import (
	"fmt"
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

// requireRenewedMarker updates the store, which must then have only the marker of that update.
func requireRenewedMarker(t *testing.T, s *store) {
	earlier, err := s.listMarkers()
	require.NoError(t, err)
	require.NoError(t, s.saveUpdates(nil))
	markers, err := s.listMarkers()
	require.NoError(t, err)
	require.NoError(t, s.readBucket(func(bucket *bbolt.Bucket) error {
		require.Equal(t, []uint64{bucket.Sequence()}, markers)
		return nil
	}))
	require.NotContains(t, earlier, markers[0])
}

func TestUpdateReplacesMarkersWithPlaceholderFiles(t *testing.T) {
	s := createMarkedStore(t)
	for _, updatedAt := range []uint64{1, 2} {
		require.NoError(t, os.Mkdir(s.getMarkerPath(updatedAt), 0o700))
		require.NoError(t, os.WriteFile(s.getMarkerPath(updatedAt)+"/.gitkeep", nil, 0o600))
	}
	requireRenewedMarker(t, s)
}

func TestCloseReportsAMarkerThatWasNotRenewed(t *testing.T) {
	s := createMarkedStore(t)
	var messages []string
	r := &Record{stores: []*store{s}}
	r.options.PrintMessage = func(format string, arguments ...any) { messages = append(messages, fmt.Sprintf(format, arguments...)) }
	r.Close()
	require.Empty(t, messages)

	unremovable := s.getMarkerPath(1 << 63)
	require.NoError(t, os.MkdirAll(unremovable+"/child", 0o700))
	require.NoError(t, s.saveUpdates(nil))
	r.Close()
	r.Close()
	require.Len(t, messages, 1)
	require.Contains(t, messages[0], unremovable)
}
