//go:build !race

package mutants

const (
	upgradeBatchTest     = "internal/node/node.TestOneBatchUpgradesOnceSevenMembersKnowTheClusterVersion"
	abandonedUpgradeTest = "internal/node/node.TestClientOfThePreviousReleaseWritesBehindAnAbandonedUpgrade"
)

// These violate the rules of an allocation's upgrade.
var _ = registerMutants([]mutant{
	{"upgrade-with-six-offers", upgradeBatchTest, []edit{
		{"replication/coordinator/format_upgrade.go", "< cluster.WriteQuorum", "< cluster.DataCount"},
	}},
	{"upgrade-tail-sent-to-previous-release", abandonedUpgradeTest, []edit{
		{"node/node/write.go", "FindUnreadableTail(version); isFound", "FindUnreadableTail(version); isFound && false"},
	}},
	{"upgrade-tail-not-recovered-for-previous-release", abandonedUpgradeTest, []edit{
		{"node/node/write.go", "if n.repairer.HasStalledTail(request.Allocation, coordinator.MinRecoveryDelay)", "if false"},
	}},
})
