//go:build !race

package mutants

const (
	provisionalKeysFile = "controlplane/recovery/provisional_keys.go"

	imageKeysTest = "internal/controlplane/server.TestImageFromBeforeTheFirstNodeKeepsNoKeyOfARevokedKey"
	latestKeyTest = "internal/controlplane/recovery.TestLatestVersionOfAKeyPrevails"
	peerKeysTest  = "internal/controlplane/api.TestNodesKeepKeysCurrentWithoutControllers"
)

var _ = registerMutants([]mutant{
	// The controllers lose no acknowledged change, and no process ignores one.
	{"earlier-key-prevails", latestKeyTest, []edit{{"controlplane/recovery/keys.go", "record.Serial >= stored.Serial && ", ""}}},
	{"revoked-key-is-restored", peerKeysTest, []edit{{"controlplane/api/peer_revocations.go", "> key.ReductionCount", "== 2"}}},
	{"outdated-key-is-changed", "internal/controlplane/server.TestGrantsDoNotChangeWhileAllRecordersOfAChangeMayBeUnreported", []edit{
		{"controlplane/server/keys.go", "recovery.ChangeGrants.CheckTransaction(t)", "recovery.UseKeys.CheckTransaction(t)"},
	}},
	{"provisional-key-lasts", "internal/controlplane/server.TestRevokedFirstAdminKeyChangesNothingThroughEmptyControllers", []edit{
		{provisionalKeysFile, "t.RevokeKey(record)", "_ = record"},
	}},
	{"later-revocation-takes-provisional-keys", "internal/controlplane/server.TestKeysThatAValidFirstAdminKeyCreatesOnEmptyControllersLast",
		[]edit{{provisionalKeysFile, "submission.Progress.Position.ChangeSerial < mark.Serial", "true"}}},
	{"key-of-an-image-lasts", imageKeysTest, []edit{{"controlplane/recovery/submissions.go", "hasBegun && precedesFirstNode(t)", "false"}}},
	{"valid-key-of-an-image-is-revoked", imageKeysTest, []edit{{provisionalKeysFile, "record.Serial < stored.Serial", "false"}}},
	{"unverified-state-denies-grants", "internal/controlplane/server.TestOutdatedNodesDenyNoAcknowledgedGrant", []edit{
		{"controlplane/api/authorization.go", "key != nil && key.MayLackGrants", "false"},
	}},
	{"adoption-is-undone", "internal/controlplane/recovery.TestAdoptionIsRecoveredInAnyOrder", []edit{
		{"controlplane/recovery/catalog.go", "entry.NameSerial != stored.NameSerial", "false"},
	}},
	{"provisional-key-takes-an-id", "internal/controlplane/recovery.TestProvisionalKeyWithTheIDOfAValidKeyDoesNotRevokeIt", []edit{
		{"controlplane/recovery/keys.go", " && !displacesProvisionalKey(t, record)", ""},
	}},
	{"restored-state-without-nodes-creates-keys", "internal/controlplane/server.TestBackupFromBeforeTheFirstNodeCreatesNoKey", []edit{
		{provisionalKeysFile, "len(t.Base.Nodes) == 0", "false"},
	}},
	{"unverified-state-denies-keys", "internal/controlplane/server.TestLaterKeyIsNotDeniedBeforeTheNodesAreHeard", []edit{
		{"controlplane/recovery/keys.go", "return DenyKey.CheckState(s)", "return nil"},
	}},
	{"interrupted-submission-is-merged", "internal/controlplane/server.TestCatalogOfAnInterruptedSubmissionStopsNoRecovery", []edit{
		{"controlplane/recovery/origin.go", "precedesFirstMerge(t) && (", "false && ("},
	}},
	{"torn-log-votes", "internal/controlplane/etcdmember.TestTornLogRejoinsUnlessNoMajorityCouldAdmitIt", []edit{
		{"controlplane/etcdmember/raft_log.go", "return errTornLog", "return nil"},
	}},
})
