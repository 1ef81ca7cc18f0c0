//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/traffic"
)

// requireFrameRounds takes the best of several frames, because a stall of the machine lets receipts and buffered frames expire.
func requireFrameRounds(t *testing.T, f *clienttest.Fixture) {
	const size, maxSampleCount = 1 << 20, 20
	content := makeText("frame", size)
	var save, open, reopen traffic.Counts
	for index := range maxSampleCount {
		// Slow fragments would turn off the frames of later lookups, so each sample has a new mount.
		directory, meter := startMeteredMount(t, f)
		name := fmt.Sprint("frame-", index, "-theirs")
		f.PutFile(name, []byte(content))
		readFrame := func() {
			descriptor, err := unix.Open(filepath.Join(directory, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			actual := make([]byte, size)
			_, err = unix.Read(descriptor, actual)
			require.NoError(t, cmp.Or(err, unix.Close(descriptor)))
			clienttest.RequireBytes(t, []byte(content), actual)
		}
		open, reopen = meter.Measure(readFrame), meter.Measure(readFrame)
		require.NoError(t, writeWithoutStat(filepath.Join(directory, name+".small"), "takes the ballot"))
		save = meter.Measure(func() { require.NoError(t, writeWithoutStat(filepath.Join(directory, name+".ours"), content)) })
		if open.RoundCount == 1 && open.ReceivedBytes < size*105/100 && reopen.ReceivedBytes < size/100 && save.RoundCount <= 3 {
			return
		}
	}
	t.Fatalf("expected an open in 1 round, a cached one, and a save in 2 after its lookup: %v; %v; %v", open, reopen, save)
}
