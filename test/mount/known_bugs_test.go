//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKnownBugSaveByAnotherProcessAdvancesAnOutdatedBase(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("cut.edl", []byte("original"))
	f.first.requireFile("cut.edl", "original")
	f.second.writeFile("cut.edl", "theirs")
	f.first.requireScript("sed -i s/theirs/extended/ cut.edl")
	require.NoError(t, saveInPlace(f.first.getPath("cut.edl"), "ours"), "the bug is fixed: expect ESTALE, and remove the known issue")
	f.RequireFile("cut.edl", []byte("ours"))
}

func TestKnownBugLockOfADirectoryIsLocal(t *testing.T) {
	f := newFixture(t, startCluster(t))
	for _, m := range []*mount{f.first, f.second} {
		directory := m.openFile(".", os.O_RDONLY)
		require.NoError(t, unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), "the kernel now passes the lock to FUSE")
	}
}
