package access

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestCommandMakesEachChangeThatTooFewNodesRecord(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	harness.CreateAllocation(t, c, "film")
	keyID := createUser(t, c, "film").key.ID
	c.MustRun("key", "grant", keyID, "--history")
	c.Kill(harness.ListNodeNames(4)...)
	var commands sync.WaitGroup
	for _, arguments := range [][]string{{"gateways", "remove", "gateway-0", "gateway-1"}, {"key", "grant", keyID, "--history=false"}} {
		commands.Go(func() { assert.Contains(t, c.Run(arguments...).Stderr, "the controllers have applied the change") })
	}
	commands.Wait()
	require.NotContains(t, c.MustRun("gateways", "list"), "gateway-")
	require.NotContains(t, c.MustRun("key", "list"), "with history")
}
