package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritersLearnOnlyOpenLocations(t *testing.T) {
	r := newTestReplica(t)
	open := makeSpreadChange(ChangeAddLocation, testPeer, BlobRange{})
	open.Spread.Weight = 3
	r.commitChanges(open, makeSpreadChange(ChangeAddLocation, otherPeer, BlobRange{}))
	for placement, expected := range map[Placement][]Location{PlacementSingle: nil, PlacementAuto: {{testPeer, 3}}} {
		requireChangeStatus(t, r, StatusOK, Change{Kind: ChangeSettings, Settings: SettingsUpdate{Placement: &placement}})
		require.Equal(t, expected, r.runQuery(Query{Kind: QueryFile, Path: "absent", WithLocations: true}).Locations)
	}
}

func TestDataAllocationRevealsNoBlobToAUser(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makeSpreadChange(ChangeSetOwner, testPeer, BlobRange{}), makeStore(testPeer, 100))
	for _, kind := range []QueryKind{QueryList, QueryLog} {
		require.Equal(t, StatusOK, AnswerQuery(r.store, testAllocation, &r.state, &Query{Kind: kind}).Status)
		answer := AnswerQuery(r.store, testAllocation, &r.state, &Query{Kind: kind, OldestVersion: 1})
		require.Equal(t, &Answer{Status: StatusVersionNotGranted, Version: r.state.Head.Version}, answer)
	}
}
