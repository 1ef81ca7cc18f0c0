package history

import (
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
