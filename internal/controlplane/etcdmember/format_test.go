package etcdmember

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestNewerHeaderIsRefusedBeforeOtherRecords(t *testing.T) {
	newerHeader := []byte(`{"format_version":99,"last_node_id":"text"}`)
	_, err := NewMirror(new(Member)).decodeState(&clientv3.GetResponse{Kvs: []*mvccpb.KeyValue{
		{Key: []byte("account/1"), Value: []byte("{}")}, {Key: []byte(state.HeaderKey), Value: newerHeader},
	}}, 1)
	require.ErrorIs(t, err, security.ErrNewerFormat)
	require.ErrorIs(t, state.NewState().ApplyRecord(state.HeaderKey, newerHeader, 1), security.ErrNewerFormat)
}

// The literal is format 1, and never changes.
func TestFormatOfPositions(t *testing.T) {
	const stored = `{"format_version":1,"owner":"o","position":2,"witnessed":{"c":3},"unfinished_starts":4,"is_lost":true,"is_restoring":true}`
	require.NoError(t, state.DecodeRecord([]byte(stored), func(record *Positions) { require.JSONEq(t, stored, state.EncodeRecord(record)) }))
}
