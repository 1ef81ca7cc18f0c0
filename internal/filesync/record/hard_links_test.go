package record

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
)

func TestLateWriteIsReportedOnceAllLinksAreInTheTrash(t *testing.T) {
	root := createTree(t, "file")
	require.NoError(t, os.Link(root+"/file", root+"/link"))
	r := openRecord(t, makeLocation(root, ""), Create)
	state, err := localfs.StatFile(root + "/file")
	require.NoError(t, err)
	for index, name := range []string{"/file", "/link"} {
		trashPath, err := (&Trash{root: root}).ReservePath(root+name, -time.Hour, state)
		require.NoError(t, errors.Join(err, os.Rename(root+name, trashPath), os.WriteFile(trashPath, []byte("later save"), 0)))
		require.Len(t, r.FindLateWrites(), 2*index, name)
	}
	r.ShrinkTrash(0)
	require.Len(t, r.FindLateWrites(), 2)
}
