package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUserMayChangeOnlyFilesWithinItsGrant(t *testing.T) {
	user := Rights{IsUser: true, OldestVersion: 5}
	for _, test := range []struct {
		change      Change
		isPermitted bool
	}{
		{Change{Kind: ChangePut}, true},
		{Change{Kind: ChangeRestore, Version: 5}, true},
		{Change{Kind: ChangeRestore, Version: 4}, false},
		{Change{Kind: ChangeRestorePrefix, Version: 4}, false},
		{Change{Kind: ChangePrune, Version: 9}, false},
		{Change{Kind: ChangeSettings, Settings: SettingsUpdate{LastWriterWins: new(true)}}, false},
		{Change{Kind: ChangeDeleteAllocation}, false},
	} {
		batch := &Batch{Operations: []Operation{{}, {Changes: []Change{{Kind: ChangeDelete}, test.change}}}}
		assert.Equal(t, test.isPermitted, user.PermitsBatch(batch), "%+v", test.change)
		assert.True(t, Rights{}.PermitsBatch(batch), "%+v", test.change)
	}
}

// A new kind fails this test until it is either permitted or listed here.
func TestEachKindOfChangeIsPermittedOrReservedForAdmins(t *testing.T) {
	adminKinds := []ChangeKind{
		ChangeSettings, ChangePrune, ChangeDeleteAllocation, ChangeCorrectUsage, ChangeAddLocation, ChangeFinishRelease, ChangeSetOwner,
		ChangeDeleteBlobs, ChangeCloseRange, ChangeMaintainSnapshots, ChangeRelocateBlob, ChangeReserveCopies, ChangeSetShortage,
		ChangeSumFiles,
	}
	user := Rights{IsUser: true, Author: "key"}
	for kind := range ChangeKind(len(changeKinds) + 1) {
		operation := &Operation{Changes: []Change{{Kind: kind, Snapshot: &Snapshot{Author: user.Author}}}}
		assert.Equal(t, kind.isValid() && !slices.Contains(adminKinds, kind), user.Permits(operation), "%v", kind)
	}
}
