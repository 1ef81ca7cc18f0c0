//go:build !race

package mutants

const (
	historyFile            = "controlplane/state/history.go"
	controllerRecoveryFile = "controlplane/recovery/recovery.go"
	verificationFile       = "controlplane/recovery/verification.go"
	mergeFile              = "controlplane/recovery/merge.go"

	oldControllerTest = "internal/controlplane/server.TestOldControllerRecoversAlthoughItsOwnWritesPassTheLostOnes"
	oldNodeDiskTest   = "internal/controlplane/server.TestOldNodeDiskWaitsForItsPeersAndThenRejoins"
	confirmationTest  = "internal/controlplane/server.TestGroupIsConfirmedBySixMembersAndDemotesOneThatSawALaterEpoch"
)

var _ = registerMutants([]mutant{
	{"history-by-counters", oldControllerTest, []edit{{historyFile, "position.Branch == s.Header.Branch", "true"}}},
	{"serial-without-leap", oldControllerTest, []edit{{historyFile, "rand.Uint64N(maxSerialLeap)", "0"}}},
	{"recovery-drops-names", "internal/controlplane/api.TestClientKeepsItsNamesAndLaterGroupsUntilARecoveryEnds", []edit{
		{"controlplane/api/map_cache.go", "c.allocations.expireAll()", "c.allocations.clear()"},
	}},
	{"revocation-not-merged", oldControllerTest, []edit{{mergeFile, "t.RevokeKey(stored)", "_ = stored"}}},
	{"disk-judged-unverified", oldNodeDiskTest, []edit{{controllerRecoveryFile, "t.Base.CheckVerified()", "error(nil)"}}},
	{"witnessed-disk-ignored", oldNodeDiskTest, []edit{{mergeFile, " || seen.Serial > recorded.Serial", ""}}},
	{"five-members-confirm", confirmationTest, []edit{
		{controllerRecoveryFile, "group)) <= cluster.MemberCount-cluster.DataCount", "group)) <= cluster.MemberCount-5"},
	}},
	{"write-quorum-unheard", "internal/controlplane/server.TestNameIsNotDeniedWhileAWriteQuorumIsUnreported", []edit{
		{verificationFile, "cluster.WriteQuorum - 1", "cluster.WriteQuorum"},
	}},
	{"recovery-quorum-is-six", "internal/controlplane/server.TestRecoveryConfirmsNothingWhileAWriteQuorumIsUnreported", []edit{
		{controllerRecoveryFile, "s.CountExpectedNodes()-MaxUnreportedNodes", "0"},
	}},
	{"epoch-issued-twice", confirmationTest, []edit{{controllerRecoveryFile, "confirmed.Epoch += RestoredEpochGap", "confirmed.Epoch++"}}},
	{"forgotten-member-votes", confirmationTest, []edit{{mergeFile, "t.PutGroup(demoted)", ""}}},
	{"client-gets-earlier-state", "internal/controlplane/server.TestEmptyControllersWithdrawWhatTheyIssuedBeforeTheFirstNodeWithData", []edit{
		{"controlplane/server/api.go", `encoded == ""`, "true"},
	}},
	{"tombstone-forgotten", "internal/controlplane/server.TestCatalogEntriesMergeInAnyOrder", []edit{
		{"controlplane/recovery/catalog.go", "t.Tombstones.Get(entry.ID) != nil", "false"},
	}},
	{"unknown-group-is-erased", "internal/controlplane/server.TestOnlyAKnownFateOfAGroupPermitsItsErasure", []edit{
		{"controlplane/api/recovery.go", "v.Group != nil && !slices", "v.Group == nil || !slices"},
	}},
})
