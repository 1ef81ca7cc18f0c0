//go:build !race

package mutants

const (
	rejoinFile = "controlplane/etcdmember/rejoin.go"

	earlierGenerationTest = "internal/controlplane/server.TestDiskOfAnEarlierGenerationRejoinsTheRunningControllers"
	forgottenGroupTest    = "internal/controlplane/server.TestMembersWithoutARecordOfAGroupDoNotConfirmIt"
)

var _ = registerMutants([]mutant{
	{"generation-keeps-position", earlierGenerationTest, []edit{{rejoinFile, "= generation, 0, map", "= generation, own.Position, map"}}},
	{"removal-on-an-old-state", "internal/controlplane/server.TestNodeIsNotRemovedOnAStateThatOnlyStaleNodesVerified", []edit{
		{"controlplane/server/nodes.go", "etcdmember.ReadState(c.mirror, (*state.State).CheckCurrent)", "error(nil)"},
	}},
	{"unlisted-certificate-confirmed", "internal/controlplane/server.TestDiskWithAnUnlistedEarlierCertificateObtainsANewOne", []edit{
		{"controlplane/server/join.go", "if isReplaced {", "if isReplaced && false {"},
	}},
	{"forgetful-members-confirm", forgottenGroupTest, []edit{{controllerRecoveryFile, "group.Serial >= submitted.UnseenSerial", "true"}}},
	{"forgotten-group-is-taught", forgottenGroupTest, []edit{
		{"controlplane/server/group_records.go", "slices.DeleteFunc(delta.Groups, isWithheld)", "slices.Clone(delta.Groups)"},
	}},
	{"empty-disks-verify", "internal/controlplane/server.TestEmptyDisksAloneDoNotVerifyAState", []edit{
		{verificationFile, "maxEmptyVerifiers = 2", "maxEmptyVerifiers = 6"},
	}},
	{"foreign-controller-directory", "internal/controlplane/server.TestControllerRefusesTheDirectoryOfAnother", []edit{
		{"controlplane/etcdmember/positions.go", "hasOtherOwner && stored.hasGeneration()", "hasOtherOwner && false"},
	}},
	{"forced-record-prevails", "internal/controlplane/server.TestRecoveryThatIsForcedWhileAllMembersAreDownYieldsToTheirRecord", []edit{
		{controllerRecoveryFile, "HasHeardQuorum(t.Base, group)", "true"},
	}},
	{"forced-record-erases", "internal/controlplane/server.TestForcedRecoveryLeavesAGroupToItsLaterMembers", []edit{
		{controllerRecoveryFile, "HasHeardQuorum(t.Base, group)", "len(listUnreportedMembers(t.Base, group)) < cluster.MemberCount"},
	}},
	{"forced-record-reassigns-slot", "internal/controlplane/server.TestConflictingNodeGetsNoOtherSlot", []edit{
		{"controlplane/server/group_records.go", " || slices.Contains(group.ConflictingNodes, from.Name)", ""},
	}},
	{"unheard-node-is-removed", "internal/controlplane/server.TestNodeThatIsUnreportedSinceARecoveryIsReportedAndNotRemoved", []edit{
		{"controlplane/server/nodes.go", "if isUnreported {", "if isUnreported && false {"},
	}},
	{"lone-controller-recovers", "internal/controlplane/server.TestLoneEmptyControllerDoesNotBecomeASecondCluster", []edit{
		{"controlplane/server/recovery_origin.go", "controllerCount == 1 &&", "false &&"},
	}},
})
