package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestExchangedDevicesAreRefused(t *testing.T) {
	d := newTestDirectory(t)
	flash, bulk := d.path, t.TempDir()
	d.options.BulkDirectory = bulk
	createStore(t, d, storeDirectoryName, ownNode, 1)
	require.NoError(t, os.WriteFile(filepath.Join(flash, api.IdentityFileName), nil, 0o600))
	for _, paths := range [][2]string{{bulk, flash}, {bulk, ""}, {t.TempDir(), flash}} {
		exchanged := dataDirectory{path: paths[0], options: d.options}
		exchanged.options.BulkDirectory = paths[1]
		require.ErrorContains(t, exchanged.inspectStores(t.Context()), "nothing was changed", "directories: %v", paths)
	}
	requireSelectedIncarnation(t, d, 1)
}
