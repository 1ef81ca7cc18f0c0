//go:build !race

package mutants

const (
	groupChangeFile = "base/cluster/membership.go"
	hostFile        = "node/node/handover.go"
	installFile     = "replication/replica/handover.go"
	replicaCopyFile = "node/handover/replica_copy.go"
)

// The first fifteen violate the rules of "Handing over a slot" in docs/protocol.md, in their order.
var _ = registerMutants([]mutant{
	{"handover-successor-joins", simulatorTest, []edit{
		{groupChangeFile, "JoinEpoch: g.Members[successor.Slot].JoinEpoch", "JoinEpoch: g.Epoch"},
	}},
	{"handover-read-before-stop", simulatorTest, []edit{{"node/handover/predecessor.go", "case request.StopEpoch == 0:", "case true:"}}},
	{"handover-volatile-stop", "internal/node/handover.TestStopOutlastsRestartsAndOtherEpochsUntilItIsCanceled", []edit{
		{hostFile, "	t.epochs.Store(&epochs)\n}", "	clear(epochs)\n	t.epochs.Store(&epochs)\n}"},
	}},
	{"handover-stopped-answers-reads", simulatorTest, []edit{
		{"node/node/read.go", "n.lockBesideReaders(", "n.lockMemberOrIncoming("},
	}},
	{"handover-omits-tail", simulatorTest, []edit{{installFile, "if batch.GetParent() == r.GetHead() {", "if false {"}}},
	{"handover-omits-certificate", simulatorTest, []edit{
		{installFile, "min(state.Certificate.Version, agreedVersion)", "min(0, agreedVersion)"},
	}},
	{"handover-omits-committed", simulatorTest, []edit{
		{replicaCopyFile, " || replica.GetCommitted().Version < c.State.Committed", ""},
		{installFile, " || committed.Version < state.Committed", ""},
	}},
	{"handover-omits-tail-fragments", simulatorTest, []edit{
		{installFile, "batch.Version > version && !payload.WithoutFragments", "false"},
	}},
	{"handover-omits-undone", simulatorTest, []edit{{installFile, "state.Undone = header.undone", ""}}},
	{"handover-omits-staged", simulatorTest, []edit{{replicaCopyFile, "if c.HasStagedBlobs {", "if false {"}}},
	{"handover-joining-predecessor", simulatorTest, []edit{
		{installFile, "AdmittedEpoch = state.AdmittedEpoch", "AdmittedEpoch = 1 << 20"},
	}},
	{"handover-votes-before-install", "internal/controlplane/membership.TestHandoverCompletesOnlyWithItsOwnSyncedState", []edit{
		{"controlplane/membership/handover.go", "SyncedStopEpoch == group.StopEpoch", "SyncedStopEpoch != 0"},
	}},
	{"handover-ignores-replacement", simulatorTest, []edit{
		{groupChangeFile, "if g.Incoming.Slot == holder.Slot {", "if g.Incoming == holder {"},
	}},
	{"handover-accepts-old-epoch", simulatorTest, []edit{
		{replicaFile, "max(membership.JoinEpoch, membership.HandoverEpoch)", "membership.JoinEpoch"},
		{"node/node/locking.go", "entry.replica.RaisePromiseToEpoch(group.Epoch)", ""},
	}},
	{"handover-installs-after-epoch", "internal/node/handover.TestLateCopyDoesNotReplaceAcceptedBatches", []edit{
		{hostFile, "present.Incoming == group.Incoming && present.StopEpoch == group.StopEpoch", "true"},
	}},

	{"handover-reports-before-sync", simulatorTest, []edit{
		{"node/handover/pass.go", "p.Store.AfterSync(position,", "p.Store.AfterSync(position*0,"},
	}},
	{"handover-omits-committed-fragments", simulatorTest, []edit{
		{replicaCopyFile, " || c.isThrottled {\n\t\tdone(err)", " || true {\n\t\tdone(err)"},
	}},
	{"handover-omits-unreadable", simulatorTest, []edit{{replicaCopyFile, "if reply.HasUnreadable {", "if false {"}}},
	{"handover-hides-a-missing-fragment", "internal/node/handover.TestTentativeBatchIsNotCopiedWithoutItsFragment", []edit{
		{replicaCopyFile, "return fragments[wire.FragmentAddress{Blob: blob, Slot: slot}] == nil", "return false"},
	}},
	{"handover-stops-a-needed-member", "internal/node/handover.TestMemberDoesNotStopWhileTheWriteQuorumNeedsIt", []edit{
		{"node/handover/predecessor.go", "a.countReachablePeers(group) < cluster.WriteQuorum", "false"},
	}},
	{"handover-trusts-a-lost-successor", "internal/controlplane/membership.TestLostDiskEndsAHandover", []edit{
		{"controlplane/membership/fences.go", "group.CancelHandover()", ""},
	}},
	{"deleted-allocation-needs-voters", "internal/node/handover.TestDeletedAllocationOutlastsAllOfItsMembers", []edit{
		{"node/catchup/digest.go", " || replica.GetHeader().State.Deleted", ""},
	}},
})
