//go:build !race

package mutants

const goldenBytesTest = "internal/replication/wire.TestGoldenBytes"

// A Code method both encodes and decodes, so the processes of one build agree on an exchange of its fields.
var _ = registerMutants([]mutant{
	{"wire-accept-fields-exchanged", goldenBytesTest, []edit{
		{"replication/wire/voting.go", "	c.Bool(&m.Recovery)\n", ""},
		{"replication/wire/voting.go", "	codec.Uint(c, &m.Certified)\n", "	c.Bool(&m.Recovery)\n	codec.Uint(c, &m.Certified)\n"},
	}},
	{"wire-read-booleans-exchanged", goldenBytesTest, []edit{
		{"replication/wire/reads.go", "c.Bool(&m.WithAnswer)\n	c.Bool(&m.WithFragment)", "c.Bool(&m.WithFragment)\n	c.Bool(&m.WithAnswer)"},
	}},
	{"wire-field-not-encoded", "internal/replication/wire.TestEveryFieldIsEncodedOrLocal", []edit{
		{"replication/wire/voting.go", "	Decided    history.Head\n", "	Decided    history.Head\n	Added      uint64\n"},
	}},
})

const (
	clusterVersionFile = "controlplane/server/cluster_version.go"
	raiseTest          = "internal/controlplane/server.TestClusterVersionWaitsForEveryProcess"
)

// These violate the rules of the versions.
var _ = registerMutants([]mutant{
	{"version-ignores-down-node", raiseTest,
		[]edit{{"controlplane/state/versions.go", "if node.State != cluster.NodeRemoved {", "if node.Up {"}}},
	{"version-rises-on-outdated-state", raiseTest,
		[]edit{{clusterVersionFile, "CheckTransaction(t) != nil", "CheckTransaction(t) != nil && false"}}},
	{"version-ignores-old-controller", raiseTest, []edit{{clusterVersionFile, "slices.Min(versions)", "slices.Max(versions)"}}},
	{"version-unchecked-at-registration", "internal/controlplane/server.TestRaiseAndRegistrationInOneBatchExcludeEachOther", []edit{
		{"controlplane/membership/registration.go", "node.Build, t.Header.ClusterVersion)", "node.Build, t.Base.Header.ClusterVersion)"},
	}},
	{"version-lost-in-recovery", "internal/controlplane/recovery.TestRecoveryTakesTheHighestRecordedVersion", []edit{
		{"controlplane/recovery/merge.go", "t.RaiseClusterVersion(progress.ClusterVersion)", ""},
	}},
	{"version-of-early-request-not-negotiated", "internal/transport/rpc.TestConnectionUsesTheHighestCommonVersion", []edit{
		{"transport/rpc/queue.go", "*q = alternative", "q.version = version"},
	}},
})
