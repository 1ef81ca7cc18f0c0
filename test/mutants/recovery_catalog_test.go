//go:build !race

package mutants

const (
	historyFile             = "controlplane/state/history.go"
	controllerRecoveryFile  = "controlplane/recovery/confirmation.go"
	groupConfirmationFile   = "controlplane/recovery/confirmation.go"
	recoveryQuorumFile      = "controlplane/recovery/quorum.go"
	recordersFile           = "controlplane/recovery/recorders.go"
	revocationRecordersFile = "controlplane/recovery/revocation_recorders.go"
	hiddenRevocationTest    = "test/model/controllers.TestLargeClusterHidesNoAcknowledgedRevocation"
	phaseFile               = "controlplane/recovery/phase.go"
	verdictFile             = "controlplane/recovery/verdicts.go"
	verificationFile        = "controlplane/recovery/verification.go"
	mergeFile               = "controlplane/recovery/merge.go"

	oldControllerTest     = "internal/controlplane/server.TestOldControllerRecoversAlthoughItsOwnWritesPassTheLostOnes"
	recoverySchedulesTest = "test/model/controllers.TestRecoverySchedules"
	hiddenChangeTest      = "test/model/controllers.TestTwoOldDisksHideNoAcknowledgedChange"
	lineageTest           = "internal/controlplane/recovery.TestGroupOfAnotherLineageNeitherReplacesNorLosesData"
	conflictingGroupTest  = "internal/controlplane/membership.TestConflictingGroupReplacesOnlyRemovedMembers"
	oldNodeDiskTest       = "internal/controlplane/server.TestOldNodeDiskWaitsForItsPeersAndThenRejoins"
	confirmationTest      = "internal/controlplane/server.TestGroupIsConfirmedBySixMembersAndDemotesOneThatSawALaterEpoch"
)

var _ = registerMutants([]mutant{
	{"history-by-counters", oldControllerTest, []edit{{historyFile, "position.Branch == s.Header.Branch", "true"}}},
	{"serial-without-leap", "internal/controlplane/server.TestStaleSurvivorRecoversAndReusesNoID",
		[]edit{{historyFile, "t.Random.Uint64N(maxSerialLeap)", "0"}}},
	{"recovery-drops-names", "internal/controlplane/api.TestClientKeepsItsNamesAndLaterGroupsUntilARecoveryEnds", []edit{
		{"controlplane/api/map_cache.go", "c.allocations.expireAll()", "c.allocations.clear()"},
	}},
	{"revocation-not-merged", "internal/controlplane/recovery.TestOnlyANewKeyReplacesTheLastRevokedAdminKey",
		[]edit{{"controlplane/recovery/keys.go", "t.RevokeKey(stored)", "_ = stored"}}},
	{"disk-judged-unverified", oldNodeDiskTest, []edit{{groupConfirmationFile, "return UseGroups.CheckTransaction(t)", "return nil"}}},
	{"recorded-disk-ignored", oldNodeDiskTest, []edit{{mergeFile, "seen.Serial > recorded.Serial || ", ""}}},
	{"five-members-confirm", "internal/controlplane/recovery.TestConfirmationNeedsMoreMembersWhileMoreNodesAreUnreported", []edit{
		{groupConfirmationFile, "heardCount >= cluster.DataCount", "heardCount >= 5"},
	}},
	{"unreported-group-is-confirmed", recoverySchedulesTest, []edit{
		{groupConfirmationFile, "heardCount >= earlyConfirmationCount", "true"},
	}},
	{"incomplete-state-denies-names", "internal/controlplane/server.TestNameIsDeniedOnlyOnceItsHoldersAreDeclaredLost",
		[]edit{{phaseFile, "| ReplaceCertificate,", "| ReplaceCertificate | DenyName,"}}},
	{"recovery-without-quorum-denies-names", recoverySchedulesTest,
		[]edit{{phaseFile, "| ReplaceLaterMap,", "| ReplaceLaterMap | DenyName,"}}},
	{"empty-disk-needs-no-voters", recoverySchedulesTest, []edit{
		{"controlplane/membership/registration.go", "voterCount < cluster.DataCount", "false"},
	}},
	{"joining-member-needs-no-voters", "internal/controlplane/membership.TestAnotherDiskOfAJoiningMemberWaitsForSixVoters", []edit{
		{"controlplane/membership/registration.go", "isSameDisk && (", "("},
	}},
	{"empty-disk-on-incomplete-state", "internal/controlplane/server.TestDeclaredLossInvalidatesNoOtherNodesUnmountedDisk", []edit{
		{phaseFile, "| ReplaceCertificate,", "| ReplaceCertificate | ReplaceDisk,"},
	}},
	{"other-disk-is-heard", "internal/controlplane/recovery.TestOnlyTheLatestDiskOfANodeIsHeard", []edit{
		{recoveryQuorumFile, "s.Disks[id].DiskID == diskID", "true"},
	}},
	{"refutation-invalidates-the-later-disk", "internal/controlplane/recovery.TestLaterStateOfAProvisionallyRegisteredDiskStaysValid", []edit{
		{"controlplane/recovery/provisional_proofs.go", "seen.RefutedIncarnation = recorded.Incarnation",
			"seen.Incarnation = invalidIncarnation"},
	}},
	{"lineages-are-merged", lineageTest, []edit{{mergeFile, "stored.Lineage != group.Lineage", "false"}}},
	{"other-lineage-is-erased", lineageTest, []edit{{verdictFile, "*query.Lineage == lineage", "true"}}},
	{"discard-without-report", "internal/controlplane/server.TestDiscardNeedsAReportAndEndsWithTheEpochOrTheProcess", []edit{
		{"controlplane/server/group_records.go", " || !slices.Contains(reports[id].UnknownGroups, request.Group)", ""},
	}},
	{"any-claimant-keeps-the-name", "internal/controlplane/recovery.TestNoClockDecidesBetweenUnrelatedHoldersOfAName", []edit{
		{"controlplane/recovery/catalog.go", "len(latest) == 1", "len(latest) >= 1"},
	}},
	{"old-disks-hide-a-change", hiddenChangeTest, []edit{{recordersFile, "maxForgetfulRecorders = 2", "maxForgetfulRecorders = 1"}}},
	{"revocation-with-few-recorders", hiddenRevocationTest, []edit{
		{revocationRecordersFile, "nodeCount-GetAbsenceLimit(s)", "nodeCount-GetAbsenceLimit(s)-1"},
	}},
	{"revocation-with-few-members", hiddenRevocationTest, []edit{{revocationRecordersFile, "count > maxAbsentMemberCount", "false"}}},
	{"absence-limit-ignores-growth", hiddenRevocationTest, []edit{{revocationRecordersFile, "s.Header.AbsenceLimit == 0", "true"}}},
	{"seven-members-verify", hiddenRevocationTest, []edit{
		{revocationRecordersFile, ">= earlyConfirmationCount", ">= cluster.WriteQuorum"},
	}},
	{"unknown-group-is-not-awaited", "internal/controlplane/server.TestTwoOldDisksAndFiveAbsentMembersHideNoNewGroup", []edit{
		{recoveryQuorumFile, "countGroups(s) < s.Header.Recovery.GroupCount", "false"},
	}},
	{"pause-with-few-recorders", hiddenChangeTest, []edit{{recordersFile, "UnreportedNodes(s), 0)", "UnreportedNodes(s), -1)"}}},
	{"creation-without-recorders", hiddenChangeTest, []edit{{recordersFile, "count > cluster.WriteQuorum", "false"}}},
	{"name-in-a-known-group-without-recorders", "internal/controlplane/server.TestChangeOfANameInAKnownGroupNeedsRecorders", []edit{
		{"controlplane/server/catalog.go", "allocation, c.syncCatalog(ctx)", "allocation, c.syncGroup(ctx, allocation.ID.Group)"},
	}},
	{"name-on-few-members", "internal/engine.TestNamingNeedsAWriteQuorum", []edit{
		{"engine/names.go", "len(isStored) < cluster.WriteQuorum", "len(isStored) < cluster.DataCount"},
	}},
	{"naming-waits-for-silent-members", "internal/engine.TestNamingEndsOnlyAfterALongSilence", []edit{
		{"engine/names.go", "naming.getHealth() < wire.HealthSilent", "naming.getHealth() < wire.HealthDown"},
	}},
	{"old-build-starts-before-the-nodes-call", "internal/controlplane/server.TestEarlierReleaseWaitsForALostClusterVersion", []edit{
		{"controlplane/server/version_admission.go", "from.build.MaxVersion < wire.MaxVersion", "false"},
	}},
	{"replacement-on-a-conflicting-node", conflictingGroupTest, []edit{
		{"controlplane/placement/moves.go", " && !slices.Contains(stored.ConflictingNodes, n.Name)", ""},
	}},
	{"conflicting-member-counts-as-voter", conflictingGroupTest, []edit{
		{"controlplane/membership/step.go", "removed|conflicting", "removed|conflicting&0"},
	}},
	{"empty-disk-counts-as-heard", "test/model/controllers.TestPromisedRecordersOfAGroupLookLikeAReplacedRack", []edit{
		{verificationFile, "		case shown.hasRecords:", "		case shown.hasRecords || shown.otherDiskID != nil:"},
	}},
	{"outdated-key-denies-history", "internal/node/node.TestMemberDeniesNoHistoryByAKeyThatMayBeOutdated", []edit{
		{"node/node/dispatch.go", "status == wire.StatusOK && mayWronglyDenyRead(sender, request)", "false"},
	}},
	{"earlier-backup-overrides-grants", "internal/controlplane/recovery.TestKeyWithoutASerialKeepsItsLaterGrants", []edit{
		{"controlplane/recovery/keys.go", "record.Serial == 0 && stored.Serial == 0", "false"},
	}},
	{"read-quorum-unreported", "internal/controlplane/server.TestStateIsIncompleteWhileAReadQuorumIsUnreported", []edit{
		{recoveryQuorumFile, "cluster.DataCount - 1", "cluster.DataCount"},
	}},
	{"recovery-quorum-is-six", "internal/controlplane/server.TestRecoveryConfirmsNothingWhileAReadQuorumIsUnreported", []edit{
		{groupConfirmationFile, "earlyConfirmationCount = 8", "earlyConfirmationCount = 6"},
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
