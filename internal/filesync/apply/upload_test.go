package apply

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

func TestUploadRefusesAMixtureOfTwoSaves(t *testing.T) {
	path := t.TempDir() + "/file"
	readDuring := func(change func() error) error {
		require.NoError(t, os.WriteFile(path, []byte("AAAA"), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		body, err := newUploadBody(t.Context(), file)
		require.NoError(t, err)
		_, err = body.Read(make([]byte, 2))
		require.NoError(t, err)
		require.NoError(t, change())
		_, err = io.ReadAll(body)
		require.NoError(t, err)
		return body.checkUnchanged()
	}
	require.NoError(t, readDuring(func() error { return os.Rename(path, path+".old") }))
	require.Equal(t, localReadError{localfs.ErrLocalEdit}, readDuring(func() error { return os.WriteFile(path, []byte("BBBB"), 0o600) }))
}

func TestFileThatChangesDuringItsUploadIsSkipped(t *testing.T) {
	for _, cause := range []error{client.ErrSizeMismatch, localReadError{localfs.ErrLocalEdit}} {
		require.ErrorAs(t, (&Upload{Transfer: &Transfer{}}).finishWrite(&plan.File{}, 0, cause), new(skipError))
	}
}
