//go:build !race

package mutants

const (
	relocationFile         = "replication/history/relocation.go"
	outdatedRelocationTest = "internal/replication/history.TestOutdatedRelocationPublishesNoCopy"
)

var _ = registerMutants([]mutant{
	{"relocation-releases-source-of-incomplete-copy", severalGroupsTest, []edit{
		{"node/relocation/relocation.go", "holderCount == cluster.MemberCount", "holderCount >= cluster.WriteQuorum"},
	}},
	{"relocation-keeps-source", severalGroupsTest, []edit{{relocationFile, "\ta.releaseFragments(original, record)\n", ""}}},
	{"relocation-keeps-unreferenced-copy", severalGroupsTest, []edit{
		{relocationFile, "\ta.releaseExtents([]Extent{makeWholeExtent(record.relocated)})\n", ""},
	}},
	{"relocation-gives-copy-no-reference", severalGroupsTest, []edit{
		{relocationFile, "isStaged: true, referenceCount: 1,", "isStaged: true,"},
	}},
	{"relocation-ignores-outdated-source", outdatedRelocationTest, []edit{{relocationFile, "source.ID != change.Blob || ", ""}}},
	{"reader-does-not-follow-relocation", severalGroupsTest, []edit{
		{"replication/coordinator/relocated_stripe.go", "f.events.Run(f.findCopy)", ""},
	}},
	{"late-fragment-of-relocated-blob-stays", outdatedRelocationTest, []edit{
		{"replication/history/blobs.go", "!found || !record.hasFragments()", "!found || record.referenceCount == 0"},
	}},
})
