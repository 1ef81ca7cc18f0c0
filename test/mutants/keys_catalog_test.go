//go:build !race

package mutants

const (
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
	{"torn-log-votes", "internal/controlplane/etcdmember.TestTornLogRejoinsUnlessNoMajorityCouldAdmitIt", []edit{
		{"controlplane/etcdmember/raft_log.go", "return errTornLog", "return nil"},
	}},
})
