package controllers

import (
	"slices"
	"testing"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestEmptyNodeThatJoinedEmptyControllersRejoinsAtItsNextStart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.MustRun("allocation", "create", "film")
	c.WaitHealthy()
	var nodes []struct{ Name string }
	c.MustRunJSON(&nodes, "nodes", "list")
	// Empty controllers issue ID 1 first, so the emptied node must have had another.
	emptied, names := nodes[len(nodes)-1].Name, harness.ListNodeNames(len(nodes))
	c.Kill(slices.Concat(harness.ControllerNames, names)...)
	c.Wipe(harness.ControllerNames...)
	c.Wipe(emptied)
	c.Start(harness.ControllerNames...)
	c.Start(emptied)
	c.Kill(emptied)
	c.Start(slices.DeleteFunc(names, func(name string) bool { return name == emptied })...)
	harness.WaitUntilRecovered(t, c)

	c.Start(emptied)
	c.WaitHealthy()
}
