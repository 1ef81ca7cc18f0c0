//go:build !race

package mutants

const (
	severalGroupsTest = "internal/testing/sim.TestSeveralGroups"
	ownerFile         = "replication/history/spreading_owner.go"
	dataFile          = "replication/history/spreading_data.go"
)

var _ = registerMutants([]mutant{
	{"spread-publishes-in-sealed-range", "internal/replication/history.TestOwnerPublishesOnlyReservedBlobs", []edit{
		{ownerFile, "isFound && !record.isSealed &&", "isFound &&"},
	}},
	{"spread-stores-in-closed-range", severalGroupsTest, []edit{{dataFile, "isClosed || a.isCounterUsed", "isClosed && a.isCounterUsed"}}},
	{"spread-keeps-abandoned-blob", severalGroupsTest, []edit{{dataFile, "range abandoned {", "range abandoned[:0] {"}}},
	{"spread-deletes-published-blob", severalGroupsTest, []edit{{dataFile, "isPublished[blob] = true", "isPublished[blob] = false"}}},
	{"spread-queues-no-release", severalGroupsTest, []edit{
		{"replication/history/blobs.go", "blob.Location, blob.ID, true", "blob.Location, blob.ID, false"},
	}},
	{"spread-deletes-beside-live-owner", severalGroupsTest, []edit{
		{"node/gc/data_allocations.go", "case result.Answer.Deleted:", "case result != nil:"},
	}},
	{"spread-shares-unconfirmed-content", severalGroupsTest, []edit{{"engine/staging/confirmation.go", "if w.hasLocations {", "if false {"}}},
	{"spread-confirms-only-the-owner", severalGroupsTest, []edit{
		{"engine/staging/remote_content.go", "ConfirmDurability(env, requests[index],", "ConfirmDurability(env, requests[0],"},
	}},
})
