package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestAdoptionSurvivesABackupFromBeforeTheSecondClaimant(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	putFile(t, createAllocation(t, c, "film"), "master.mov", []byte("original"))
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)

	credentials, err := security.LoadCredentials(filepath.Join(c.GetProcess("node-0").DataDirectory, api.IdentityFileName))
	require.NoError(t, err)
	member, err := api.Connect(t.Context(), api.Config{Controllers: c.GetClientConfig().Controllers, Credentials: credentials})
	require.NoError(t, err)
	defer member.Close()
	page, err := member.ListAllocations(t.Context(), api.AllocationQuery{Group: 1})
	require.NoError(t, err)
	original, second := page.Items[0], page.Items[0]
	second.ID.Serial++
	require.NoError(t, (&api.NodeClient{Client: member}).SubmitCatalog(t.Context(), []api.CatalogEntry{{Allocation: second}}))
	for name, claimant := range map[string]api.Allocation{"film-original": original, "film-second": second} {
		waitUntilTrue(t, "the members have recorded the adoption", func() bool {
			return c.Run("allocation", "adopt", api.MakeProvisionalName(claimant.ID), name).ExitCode == 0
		})
	}

	c.Kill("controller-0")
	require.NoError(t, os.RemoveAll(c.GetProcess("controller-0").DataDirectory))
	startWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+backupPath)
	c.WaitHealthy()
	requireFiles(t, c, "film-original", map[string][]byte{"master.mov": []byte("original")})
	requireExitCode(t, exitNotFound, c.Run("ls", "film"))
}
