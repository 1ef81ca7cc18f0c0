package etcdmember

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The literals are format 1, and never change: docs/formats.md. A renamed field would silently decode as its zero value.
func TestFormatOfRecords(t *testing.T) {
	const allocation, createdAt = `{"group":1,"creation_epoch":2,"serial":3}`, `"created_at":"2027-01-06T00:00:00Z"`
	members := strings.Repeat(`,{"node":1,"join_epoch":2}`, 10)[1:]
	requireRoundTrip[state.Header](t, `{"format_version":1,"last_node_id":2,"last_gateway_id":3,"last_serial":4,
		"maintenance":{"is_repair_paused":true,"scrub_serial":5},"change_serial":6,"restorations":[{"surviving_serial":7,"next_serial":8}]}`)
	requireRoundTrip[state.NameRecord](t, `{"id":1,"public_key":"AQ==","replaced_keys":["Ag=="]}`)
	requireRoundTrip[cluster.Node](t, `{"id":1,"name":"n","address":"a","failure_domain":"d","capacity_bytes":2,"up":true,"state":"draining"}`)
	requireRoundTrip[api.DiskPosition](t, `{"incarnation":1,"position":2}`)
	requireRoundTrip[cluster.Gateway](t, `{"id":1,"name":"n","address":"a","up":true,"removed":true}`)
	requireRoundTrip[cluster.Group](t, `{"id":1,"epoch":2,"members":[`+members+
		`],"former":[{"node":3,"slot":4}],"incoming":{"node":5,"slot":6},"joining":7}`)
	requireRoundTrip[state.AllocationRecord](t, `{"name":"n","id":`+allocation+`,`+createdAt+`,"request_id":4}`)
	requireRoundTrip[state.KeyRecord](t, `{"access_key":"k","secret_key":"s","public_key":"AQ==","name":"n","admin":true,
		"grants":[{"name":"n","allocation":`+allocation+`,"access":"write"}],`+createdAt+`,"is_revoked":true}`)
	requireRoundTrip[Positions](
		t, `{"format_version":1,"owner":"o","position":2,"witnessed":{"c":3},"unfinished_starts":4,"is_lost":true,"is_restoring":true}`,
	)
	require.Equal(t, []cluster.NodeState{"", "draining", "removed"}, []cluster.NodeState{
		cluster.NodeActive, cluster.NodeDraining, cluster.NodeRemoved,
	})
}

func requireRoundTrip[Record any](t *testing.T, stored string) {
	t.Helper()
	require.NoError(t, state.DecodeRecord([]byte(stored), func(record *Record) { require.JSONEq(t, stored, state.EncodeRecord(record)) }))
}

func TestNewerHeaderIsRefusedBeforeOtherRecords(t *testing.T) {
	newerHeader := []byte(`{"format_version":99,"last_node_id":"text"}`)
	err := NewMirror(nil).load(&clientv3.GetResponse{Kvs: []*mvccpb.KeyValue{
		{Key: []byte("account/1"), Value: []byte("{}")}, {Key: []byte(state.HeaderKey), Value: newerHeader},
	}})
	require.ErrorIs(t, err, security.ErrNewerFormat)
	require.ErrorIs(t, state.NewState().ApplyRecord(state.HeaderKey, newerHeader, 1), security.ErrNewerFormat)
}
