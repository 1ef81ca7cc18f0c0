package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestTimeOfAReplacedFileValidatesNoCachedCopy(t *testing.T) {
	modTime := time.Now().Add(-time.Hour)
	readRevokedTime := func() (time.Time, error) { return modTime.Add(time.Minute), nil }
	for offset, expected := range map[time.Duration]bool{
		-time.Second: false, 0: true, time.Second: false, time.Minute: false, time.Minute + time.Second: true, 2 * time.Hour: false,
	} {
		require.Equal(t, expected, isCachedCopyCurrent(modTime, modTime.Add(offset).Truncate(time.Second), readRevokedTime), offset)
	}
	require.False(t, isCachedCopyCurrent(modTime, time.Now(), func() (time.Time, error) { return time.Time{}, client.ErrUnavailable }))
}
