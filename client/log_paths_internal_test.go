package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogOfAPathKeepsRollbacks(t *testing.T) {
	require.True(t, (&LogRecord{RolledBack: []string{"batch"}}).filterChanges([]string{"file"}))
	require.False(t, new(LogRecord).filterChanges([]string{"file"}))
}

func TestLogOfAPathOmitsLocksAndLongerNames(t *testing.T) {
	require.True(t, (&LogChange{Kind: "put", Path: "latest"}).affectsPath("latest"))
	require.False(t, (&LogChange{Kind: "set-lock", Path: "latest"}).affectsPath("latest"))
	require.False(t, (&LogChange{Kind: "put", Path: "latest-take"}).affectsPath("latest"))
}
