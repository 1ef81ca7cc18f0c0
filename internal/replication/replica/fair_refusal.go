package replica

// mustLeaveSpace reports whether the replica refuses new data before space is low. An allocation that can use other groups does,
// because it could otherwise fill every node. That leaves some space to those which cannot.
func (r *Replica) mustLeaveSpace() bool {
	if state := &r.header.State; !state.IsDataAllocation() && (state.Usage.RemoteBytes == 0 || !state.Settings.Placement.MaySpread()) {
		return false
	}
	store, knowsSpace := r.store.Store.(interface{ IsNearlyFull() bool })
	return knowsSpace && store.IsNearlyFull()
}
