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
		{"controlplane/server/nodes.go", "etcdmember.ReadState(c.mirror, recovery.AssumeAbsence.CheckState)", "error(nil)"},
	}},
	{"unlisted-certificate-confirmed", "internal/controlplane/server.TestDiskWithAnUnlistedEarlierCertificateObtainsANewOne", []edit{
		{"controlplane/server/join.go", "if isReplaced {", "if isReplaced && false {"},
	}},
	{"forgetful-members-confirm", forgottenGroupTest, []edit{{groupConfirmationFile, "group.Serial >= receipt.UnseenSerial", "true"}}},
	{"forgotten-group-is-taught", forgottenGroupTest, []edit{
		{"controlplane/recovery/node_maps.go", "slices.DeleteFunc(delta.Groups, isWithheld)", "slices.Clone(delta.Groups)"},
	}},
	{"empty-disks-verify", "internal/controlplane/server.TestEmptyDisksAloneDoNotVerifyAState", []edit{
		{verificationFile, "maxEmptyVerifiers = 2", "maxEmptyVerifiers = 6"},
	}},
	{"foreign-controller-directory", "internal/controlplane/server.TestControllerRefusesTheDirectoryOfAnother", []edit{
		{"controlplane/etcdmember/positions.go", "hasOtherOwner && stored.hasGeneration()", "hasOtherOwner && false"},
	}},
	{"forced-record-reassigns-slot", "internal/controlplane/server.TestConflictingNodeGetsNoOtherSlot", []edit{
		{"controlplane/recovery/node_maps.go", " || slices.Contains(group.ConflictingNodes, from.Name)", ""},
	}},
	{"unheard-node-is-removed", "internal/controlplane/server.TestNodeThatIsUnreportedSinceARecoveryIsReportedAndNotRemoved", []edit{
		{"controlplane/server/nodes.go", "if isUnreported {", "if isUnreported && false {"},
	}},
	{"lone-controller-recovers", "internal/controlplane/server.TestLoneEmptyControllerDoesNotBecomeASecondCluster", []edit{
		{"controlplane/recovery/origin.go", "controllerCount == 1 &&", "false &&"},
	}},
})
