package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/posixattr"
)

func TestLogOfAPathKeepsRollbacks(t *testing.T) {
	records := func(yield func(client.LogRecord, error) bool) {
		_ = yield(client.LogRecord{Version: 2, RolledBack: []string{"batch"}}, nil) && yield(client.LogRecord{Version: 1}, nil)
	}
	var versions []uint64
	for record := range filterRecords(records, "file") {
		versions = append(versions, record.Version)
	}
	require.Equal(t, []uint64{2}, versions)
}

func TestLogOfAPathHasItsSymbolicLink(t *testing.T) {
	require.True(t, affectsPath(client.LogChange{Kind: "put", Path: "latest" + posixattr.LinkSuffix}, "latest"))
	require.False(t, affectsPath(client.LogChange{Kind: "set-lock", Path: "latest"}, "latest"))
	require.False(t, affectsPath(client.LogChange{Kind: "put", Path: "latest-take" + posixattr.LinkSuffix}, "latest"))
}
