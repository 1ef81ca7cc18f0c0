//go:build !race

package mutants

const missedChangesTest = "internal/controlplane/server.TestClientLearnsTheChangesThatItMissedBeforeARestart"

var _ = registerMutants([]mutant{
	{"restart-keeps-a-changed-key", missedChangesTest, []edit{{"controlplane/etcdmember/mirror.go", "record.Version > 1", "false"}}},
	{"restart-keeps-a-deleted-name", missedChangesTest, []edit{{"controlplane/api/map_cache.go", " || delta.ExpiresNames", ""}}},
	{"narrower-delta-is-applied", "internal/controlplane/api.TestDeltaForFewerGroupsDoesNotAdvanceThePosition", []edit{
		{"controlplane/api/map_cache.go", " || delta.groupCount < loadedCount", ""},
	}},
})
