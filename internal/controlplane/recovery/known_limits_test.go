package recovery

import (
	"testing"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestKnownBugTwoForcesCanSkipToTheSameID(t *testing.T) {
	isDrawn := map[cluster.GroupID]bool{}
	for range maxForcedIDLeap + 1 {
		var forced state.Header
		SkipRandomIDs(&forced)
		if isDrawn[forced.LastGroupID] {
			t.Skip("known bug: only chance separates the IDs of two forced recoveries from one backup")
		}
		isDrawn[forced.LastGroupID] = true
	}
	t.Fatal("the bug no longer shows")
}
