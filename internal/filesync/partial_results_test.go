package filesync

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// cp -r would otherwise copy only the file, and succeed.
func testListingOfAFileAndADirectoryReportsItsPruning(f *treeFixture) {
	f.storeFiles("listed", "shots", "shots/frame")
	version, err := f.allocation.GetVersion(f.Context())
	require.NoError(f, err)
	pinned := f.allocation.AtVersion(version)
	for _, err = range storedtree.ListPath(f.Context(), pinned, "tree/shots", "") {
		if err != nil {
			break
		}
		f.storeFiles("later", "shots/frame")
		require.NoError(f, f.allocation.UpdateSettings(f.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
		require.Eventually(f, func() bool {
			_, err := storedtree.HasDirectory(f.Context(), pinned, "tree/shots")
			return errors.Is(err, client.ErrVersionPruned)
		}, 2*clustertest.ConvergenceTimeout, 20*time.Millisecond)
	}
	require.ErrorIs(f, err, client.ErrVersionPruned)
}

func testDryRunRefusesALocalFile(f *treeFixture) {
	f.storeFiles("stored", "scene")
	f.writeFiles("local", "file")
	require.NoError(f, os.Symlink("absent", filepath.Join(f.directory, "link")))
	options := f.makeOptions(plan.Policy{}, nil)
	options.IsDryRun = true
	for name, expected := range map[string]error{"file": syscall.ENOTDIR, "link": syscall.ENOTDIR, "link/a": syscall.ENOTDIR, "a/b": nil} {
		_, err := runTransfer(f.Context(), f.allocation, filepath.Join(f.directory, name), "tree", options)
		require.ErrorIs(f, err, expected, name)
	}
}

// The process can then defer a signal, and so abort the stripes that it has staged.
func testInterruptionEndsTheUploadOfOneFile(f *treeFixture) {
	f.writeFiles(strings.Repeat("x", 3*erasure.StripeSize), "master")
	ctx, interrupt := context.WithCancel(f.Context())
	defer interrupt()
	_, err := Put(f.Context(), f.allocation, filepath.Join(f.directory, "master"), "tree/master", PutOptions{
		Options: Options{Progress: &testProgress{f.Logf, interrupt, func() {}}}, StartedAt: time.Now(),
		BeginTree: func() context.Context { return ctx }, BeginFile: func(io.Reader, bool) func() { return func() {} },
	})
	require.ErrorIs(f, err, context.Canceled)
	f.requireNotStored("master")
}
