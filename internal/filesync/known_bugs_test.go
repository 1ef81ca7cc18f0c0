package filesync

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestKnownBugWorkingCopyTakesEqualMD5ForEqualContent(t *testing.T) {
	// Marc Stevens published this MD5 collision.
	const original = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
	cluster := clustertest.Start(t, clustertest.Options{Controllers: 1})
	f := &treeFixture{t, clienttest.NewFixture(t, cluster, "film").Allocation, t.TempDir()}
	f.writeFiles(original, "scene")
	require.Zero(t, f.transferTree(plan.Policy{IsUpload: true}, nil))
	stored, err := f.allocation.Stat(t.Context(), "tree/scene")
	require.NoError(t, err)
	colliding := []byte(strings.Replace(original, "hAcK", "hEcK", 1))
	_, err = f.allocation.PutBytes(t.Context(), "tree/scene", colliding, client.PutOptions{Attributes: stored.Attributes})
	require.NoError(t, err)
	f.writeFiles("edited", "scene")
	require.Zero(t, f.transferTree(plan.Policy{IsUpload: true}, nil), "the bug no longer shows")
	t.Skip("known bug: a working copy compares stored content by its MD5")
}
