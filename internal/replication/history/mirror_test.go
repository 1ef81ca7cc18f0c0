package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (r *testReplica) newMirrorOperation(token uint64, changes ...Change) Operation {
	operation := r.newOperation(changes...)
	operation.Conditions = []Condition{{Kind: ConditionMirror, Version: token}}
	return operation
}

func makeMirrorChange(phase MirrorPhase, token uint64) Change {
	return Change{Kind: ChangeSetMirror, Mirror: &MirrorState{Phase: phase, Token: token, Source: "source"}}
}

func TestOnlyTheCurrentTokenWritesAMirrorTarget(t *testing.T) {
	r := newTestReplica(t)
	completeVersion := r.commitCurrentSnapshot(MirrorSnapshotName)
	requireStatus := func(expected Status, operation Operation) {
		t.Helper()
		require.Equal(t, expected, r.commitOperation(operation).Status)
	}
	requireStatus(StatusOK, r.newMirrorOperation(0, makeMirrorChange(MirrorFollowing, 1)))
	requireStatus(StatusOK, r.newMirrorOperation(1, makePut("file", "copied")))
	snapshot := Change{Kind: ChangeCreateSnapshot, Version: CurrentVersion, Snapshot: &Snapshot{Name: "user"}}
	require.Equal(t, completeVersion, r.commitChanges(snapshot).Outcome.Results[0].SnapshotVersion)

	for token, next := range []MirrorPhase{MirrorPromoting, MirrorPromoted} {
		for _, change := range []Change{
			makePut("file", "user"), makeDelete("file"), makeSnapshotDeletion(MirrorSnapshotName), {Kind: ChangeDeleteAllocation},
			{Kind: ChangeCreateUpload, Path: "file", Upload: makeID(2)},
		} {
			requireStatus(StatusMirrorTarget, r.newOperation(change))
		}
		requireStatus(StatusOK, r.newMirrorOperation(uint64(token+1), makeMirrorChange(next, uint64(token+2))))
		requireStatus(StatusConditionFailed, r.newMirrorOperation(uint64(token+1), makePut("file", "delayed")))
	}
	requireStatus(StatusOK, r.newOperation(makePut("file", "user")))
	requireStatus(StatusConditionFailed, r.newMirrorOperation(0, makeMirrorChange(MirrorFollowing, 1)))

	user := Rights{IsUser: true}
	require.False(t, user.Permits(new(r.newMirrorOperation(3, makePut("file", "user")))))
	require.False(t, user.Permits(new(r.newOperation(makeMirrorChange(MirrorPromoted, 4)))))
}
