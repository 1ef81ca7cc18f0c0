package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestTombstoneOfAGroupInFormat2Decodes(t *testing.T) {
	s := NewState()
	require.NoError(t, s.ApplyRecord("deleted-group/7", []byte("7"), 1))
	require.NoError(t, s.ApplyRecord("deleted-group/8", []byte(`{"id":8,"lineage":3}`), 1))
	require.Equal(t, map[cluster.GroupID]*DeletedGroup{7: {ID: 7}, 8: {ID: 8, Lineage: 3}}, s.DeletedGroups)
}

func requireRoundTrip[Record any](t *testing.T, stored string) {
	t.Helper()
	require.NoError(t, DecodeRecord([]byte(stored), func(record *Record) { require.JSONEq(t, stored, EncodeRecord(record)) }))
}

// The literals are format 1, and never change: docs/formats.md. A renamed field would silently decode as its zero value.
func TestFormatOfRecords(t *testing.T) {
	const allocation, createdAt = `{"group":1,"creation_epoch":2,"serial":3}`, `"created_at":"2027-01-06T00:00:00Z"`
	members := strings.Repeat(`,{"node":1,"join_epoch":2}`, 10)[1:]
	requireRoundTrip[Header](t, `{"format_version":1,"last_node_id":2,"last_gateway_id":3,"last_serial":4,
		"maintenance":{"is_repair_paused":true,"scrub_serial":5},"change_serial":6,"restorations":[{"surviving_serial":7,"next_serial":8}]}`)
	requireRoundTrip[NameRecord](t, `{"id":1,"public_key":"AQ==","replaced_keys":["Ag=="]}`)
	requireRoundTrip[cluster.Node](t, `{"id":1,"name":"n","address":"a","failure_domain":"d","capacity_bytes":2,"up":true,"state":"draining"}`)
	requireRoundTrip[api.DiskPosition](t, `{"incarnation":1,"position":2}`)
	requireRoundTrip[cluster.Gateway](t, `{"id":1,"name":"n","address":"a","up":true,"removed":true}`)
	requireRoundTrip[cluster.Group](t, `{"id":1,"epoch":2,"members":[`+members+
		`],"former":[{"node":3,"slot":4}],"incoming":{"node":5,"slot":6},"joining":7}`)
	requireRoundTrip[AllocationRecord](t, `{"name":"n","id":`+allocation+`,`+createdAt+`,"request_id":4}`)
	requireRoundTrip[KeyRecord](t, `{"access_key":"k","secret_key":"s","public_key":"AQ==","name":"n","admin":true,
		"grants":[{"name":"n","allocation":`+allocation+`,"access":"write"}],`+createdAt+`,"is_revoked":true}`)
	require.Equal(t, []cluster.NodeState{"", "draining", "removed"}, []cluster.NodeState{
		cluster.NodeActive, cluster.NodeDraining, cluster.NodeRemoved,
	})
}

func TestFormatOfAHandover(t *testing.T) {
	members := strings.Repeat(`,{"node":1,"join_epoch":2,"handover_epoch":3}`, 10)[1:]
	requireRoundTrip[cluster.Group](t, `{"id":1,"epoch":4,"members":[`+members+`],"incoming":{"node":5,"slot":6},"stop_epoch":4}`)
}
