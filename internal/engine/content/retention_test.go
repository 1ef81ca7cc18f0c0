package content

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestExportHasWritesAfterARewrite prepares a conflict copy, which stores all unchanged ranges again.
func TestExportHasWritesAfterARewrite(t *testing.T) {
	store, source := newTestSource(NewCache(8<<20, nil))
	space, data := &SpoolSpace{MaxMemoryBytes: 1 << 30}, makeData(1, 1<<20)
	d := NewDraft(NewVersion(source, nil), store, space)
	for d.size < 2*RetainedBytes {
		require.NoError(t, errors.Join(d.WaitForSpace(t.Context()), d.WriteAt(data, d.size)))
	}
	base, _ := saveDraft(t, d, nil)
	d = NewDraft(base, store, space)
	defer d.Discard()
	offsets := []int64{100, RetainedBytes, base.size - 100}
	for _, offset := range offsets {
		require.NoError(t, d.WriteAt([]byte("ours"), offset))
	}
	_, err := d.Prepare(t.Context(), nil)
	require.NoError(t, err)
	require.Less(t, space.GetMemorySize(), int64(RetainedBytes))

	output, err := os.Create(filepath.Join(t.TempDir(), "export"))
	require.NoError(t, err)
	defer output.Close()
	_, err = d.Export(output)
	require.NoError(t, err)
	for _, offset := range offsets {
		exported := make([]byte, len("ours"))
		_, err := output.ReadAt(exported, offset)
		require.NoError(t, err)
		require.Equal(t, "ours", string(exported))
	}
}
