//go:build !race

package mutants

const renamedLostFileTest = "internal/node/gc.TestRenameOfALostFileReleasesNoEarlierVersion"

var _ = registerMutants([]mutant{
	{"rename-counts-as-deletion", renamedLostFileTest, []edit{
		{"replication/history/kept_files.go", "finder.findSuccessor(path)", "decodeFile(finder.reader.Get(keys.makeFileKey(path)))"},
	}},
	{"horizon-passes-renamed-lost-file", renamedLostFileTest, []edit{{"node/gc/moved_files.go", "!change.Prune.KeepsReplaced", "true"}}},
	{"lost-tail-is-released", "internal/node/repair.TestTentativeBatchOfAnotherLineageIsKept", []edit{
		{"node/rebuild/release_tail.go", "restartCount <= toleratedOldDiskCount", "true"},
	}},
	{"unchecked-replica-releases", "internal/node/repair.TestUncheckedReplicaDeletesNoSpreadContent", []edit{
		{"node/gc/data_allocations.go", "c.repairer.ExpediteFirstCheck(owner)", "false"},
	}},
})
