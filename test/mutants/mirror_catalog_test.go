//go:build !race

package mutants

const mirrorTokenTest = "internal/replication/history.TestOnlyTheCurrentTokenWritesAMirrorTarget"

var _ = registerMutants([]mutant{
	{"mirror-ignores-its-token", mirrorTokenTest, []edit{
		{"replication/history/applier.go", "a.state.Mirror.Token == condition.Version", "true"},
	}},
	{"mirror-is-writable-during-its-promotion", mirrorTokenTest, []edit{
		{"replication/history/mirror.go", " || m.Phase == MirrorPromoting", ""},
	}},
	{"mirror-token-works-for-a-user", mirrorTokenTest, []edit{
		{"replication/history/rights.go", "!operation.hasMirrorCondition()", "true"},
	}},
})
