package replica

import "github.com/picoleta/ostraka/internal/base/kv"

// getSpaceLevel is low early for an allocation that uses other groups, because that could otherwise fill every node.
// So some space remains for the allocations that do not.
func (r *Replica) getSpaceLevel() kv.SpaceLevel {
	level, state := r.store.GetSpaceLevel(), &r.header.State
	isSpread := state.IsDataAllocation() || (state.Usage.RemoteBytes > 0 && state.Settings.Placement.MaySpread())
	if isSpread && level == kv.SpaceAvailable && r.store.IsNearlyFull() {
		return kv.SpaceLow
	}
	return level
}
