package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/replica"
)

func storePage(t *testing.T, target *replica.Replica, page *replica.StateTransferPage) {
	isDone, err := target.NewInstallation(replica.TransferNames{}, false).StorePage(target, page)
	require.NoError(t, err)
	require.True(t, isDone)
}
