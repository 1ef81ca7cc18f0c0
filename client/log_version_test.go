package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func testLogOfPrunedVersion(t *testing.T, f *clienttest.Fixture) {
	readLog := func(version uint64) (err error) {
		for _, err = range f.AtVersion(version).Log(t.Context()) {
			break
		}
		return err
	}
	version := f.PutFile("file", []byte("first")).Version
	require.NoError(t, readLog(version))
	f.PutFile("file", []byte("second"))
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	require.Eventually(t, func() bool {
		summary, err := f.GetSummary(t.Context())
		return err == nil && summary.OldestVersion > version
	}, clustertest.ConvergenceTimeout, 100*time.Millisecond)
	require.ErrorIs(t, readLog(version), client.ErrVersionPruned)
}
