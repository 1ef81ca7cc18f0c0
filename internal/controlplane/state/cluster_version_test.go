package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestOldControllerRefusesAHigherClusterVersion(t *testing.T) {
	stored := EncodeRecord(Header{FormatVersion: FormatVersion, ClusterVersion: wire.MaxVersion + 1})
	require.ErrorIs(t, NewState().ApplyRecord(HeaderKey, []byte(stored), 1), api.ErrIncompatible)
}
