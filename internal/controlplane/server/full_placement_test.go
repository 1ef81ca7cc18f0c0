package server

import (
	"fmt"
	"testing"
)

func TestNewAllocationsAvoidNodesWhileTheyAreFull(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.startNodes(11)[0]
	serial := 0
	isNodeAvoided := func() bool {
		for range 20 {
			serial++
			if _, isMember := c.fetchGroup(c.createAllocation(fmt.Sprint("film-", serial)).ID.Group).FindSlot(node.getID()); isMember {
				return false
			}
		}
		return true
	}
	for _, isFull := range []bool{false, true, false} {
		node.SetLowOnSpace(isFull)
		waitUntil(t, func() bool { return isNodeAvoided() == isFull })
	}
}
