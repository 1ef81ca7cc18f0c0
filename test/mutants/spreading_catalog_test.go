//go:build !race

package mutants

const (
	severalGroupsTest = "internal/testing/sim.TestSeveralGroups"
	ownerFile         = "replication/history/spreading_owner.go"
	relocationFile    = "replication/history/relocation.go"
	dataFile          = "replication/history/spreading_data.go"
)

var _ = registerMutants([]mutant{
	{"spread-publishes-in-sealed-range", severalGroupsTest, []edit{{ownerFile, "isFound && !record.isSealed &&", "isFound &&"}}},
	{"spread-stores-in-closed-range", severalGroupsTest, []edit{{dataFile, "isClosed || a.isCounterUsed", "isClosed && a.isCounterUsed"}}},
	{"spread-keeps-abandoned-blob", severalGroupsTest, []edit{{dataFile, "range abandoned {", "range abandoned[:0] {"}}},
	{"spread-deletes-published-blob", severalGroupsTest, []edit{{dataFile, "isPublished[blob] = true", "isPublished[blob] = false"}}},
	{"spread-queues-no-release", severalGroupsTest, []edit{
		{"replication/history/blobs.go", "blob.Location, blob.ID, true", "blob.Location, blob.ID, false"},
	}},
	{"spread-deletes-beside-live-owner", severalGroupsTest, []edit{
		{"node/gc/data_allocations.go", "case result.Answer.Deleted:", "case result != nil:"},
	}},
	{"spread-shares-unconfirmed-content", "internal/engine/staging.TestMembersOfAnOwnerDoNotConfirmSpreadContent", []edit{
		{"engine/staging/confirmation.go", "w.hasLocations || needsVerification", "needsVerification"},
	}},
	{"relocation-releases-source-of-incomplete-copy", severalGroupsTest, []edit{
		{"node/relocation/relocation.go", "holderCount == cluster.MemberCount", "holderCount >= cluster.WriteQuorum"},
	}},
	{"relocation-keeps-source", severalGroupsTest, []edit{{relocationFile, "\ta.releaseFragments(original, record)\n", ""}}},
	{"relocation-ignores-outdated-source", "internal/replication/history.TestOutdatedRelocationPublishesNoCopy", []edit{
		{relocationFile, "source.ID != change.Blob || ", ""},
	}},
	{"reader-does-not-follow-relocation", severalGroupsTest, []edit{
		{"replication/coordinator/relocated_stripe.go", "first.endsIfAbsent = true", "first.endsIfAbsent = false"},
	}},
	{"late-fragment-of-relocated-blob-stays", "internal/replication/history.TestOutdatedRelocationPublishesNoCopy", []edit{
		{"replication/history/blobs.go", "!found || !record.hasFragments()", "!found || record.referenceCount == 0"},
	}},
	{"undone-batch-loses-extra-fragments", simulatorTest, []edit{
		{tailFile, "undone.Blobs = append(undone.Blobs, blob.ID)", "undone.Blobs = append(undone.Blobs, blob.ID)\n" +
			"t.deleteKey(r.makeExtraKey(blob.ID))"},
	}},
	{"spread-confirms-only-the-owner", severalGroupsTest, []edit{
		{"engine/staging/remote_content.go", "ConfirmDurability(env, requests[index],", "ConfirmDurability(env, requests[0],"},
	}},
})
