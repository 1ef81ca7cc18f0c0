package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConditionNotRenamedOnto(t *testing.T) {
	for name, test := range map[string]struct {
		change   Change
		expected Status
	}{
		"put":            {makePut("d/source", "new"), StatusOK},
		"copy":           {Change{Kind: ChangeCopy, Source: "e/source", Path: "d/source"}, StatusOK},
		"another rename": {Change{Kind: ChangeRename, Source: "e/source", Path: "other"}, StatusOK},
		"delete":         {makeDelete("d/source"), StatusNotFound},
		"rename":         {Change{Kind: ChangeRename, Source: "e/source", Path: "d/source"}, StatusConditionFailed},
		"prefix rename":  {Change{Kind: ChangeRenamePrefix, Source: "e/", Path: "d/"}, StatusConditionFailed},
	} {
		for _, isSameBatch := range []bool{false, true} {
			r := newTestReplica(t)
			r.commitChanges(makePut("first", "old"), makePut("e/source", "other"))
			r.commitChanges(Change{Kind: ChangeRename, Source: "first", Path: "d/source"})
			copying := r.newOperation(Change{Kind: ChangeCopy, Source: "d/source", Path: "target"})
			copying.Conditions = []Condition{{Kind: ConditionNotRenamedOnto, Path: "d/source", Version: r.state.Head.Version}}
			operations := []Operation{r.newOperation(test.change), copying}
			if !isSameBatch {
				r.commitBatch(operations[0])
				operations = operations[1:]
			}
			statuses := collectStatuses(r.commitBatch(operations...))
			require.Equal(t, test.expected, statuses[len(statuses)-1], "%s, in the same batch: %t", name, isSameBatch)
		}
	}
}

func TestConditionNotRenamedOntoFailsWithoutTheRecord(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("source", "content"))
	r.commitEmptyBatches(2 * RetainedRecords)
	r.commitChanges(makePrune(r.state.Head.Version))
	require.Positive(t, r.state.PrunedVersion)
	copying := r.newOperation(Change{Kind: ChangeCopy, Source: "source", Path: "target"})
	copying.Conditions = []Condition{{Kind: ConditionNotRenamedOnto, Path: "source"}}
	require.Equal(t, StatusConditionFailed, r.commitOperation(copying).Status)
}
