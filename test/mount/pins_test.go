//go:build linux

package mount

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

func TestOpenFilesOutlastTheRetention(t *testing.T) {
	const size = 1 << 20
	f := newFixture(t, startCluster(t))
	for _, name := range []string{"edited", "replaced", "deleted", "shot/moved", "closed"} {
		f.PutFile(name, []byte(makeText(name, size)))
	}
	writer, readers := f.first.openFile("edited", os.O_WRONLY), map[string]*os.File{}
	for _, name := range []string{"replaced", "deleted", "shot/moved"} {
		readers[name] = f.second.openFile(name, os.O_RDONLY)
	}
	saved := f.second.openFile("saved", os.O_WRONLY|os.O_CREATE)
	readers["saved"] = f.second.openFile("saved", os.O_RDONLY)
	writeText(t, saved, makeText("saved", size))
	require.NoError(t, saved.Close())
	probe, err := f.Open(t.Context(), "closed")
	require.NoError(t, err)
	defer probe.Close()

	writeTextAt(t, writer, "ours", 0)
	f.second.requireScript("rm deleted; mv shot final")
	for _, name := range []string{"edited", "replaced", "final/moved", "saved", "closed"} {
		f.PutFile(name, []byte("theirs"))
	}
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	waitUntil(t, func() bool {
		_, err := probe.ReadAt(make([]byte, 1), 0)
		return errors.Is(err, client.ErrVersionPruned)
	})
	for name, reader := range readers {
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		clienttest.RequireBytes(t, []byte(makeText(name, size)), content)
	}
	require.ErrorIs(t, writer.Close(), unix.ESTALE)
	copies := f.second.readConflictCopies()
	require.Len(t, copies, 1)
	clienttest.RequireBytes(t, []byte("ours"+makeText("edited", size)[4:]), []byte(copies[0]))
	f.RequireFile("edited", []byte("theirs"))
}
