package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func requireRoundTrip[Record any](t *testing.T, stored string) {
	t.Helper()
	require.NoError(t, DecodeRecord([]byte(stored), func(record *Record) { require.JSONEq(t, stored, EncodeRecord(record)) }))
}
