package history

import (
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogOfAPrefixHasOnlyItsPaths(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("jobs/a", "content"), makePut("outputs/a", "content"), makePut("outputs/b", "content"))
	r.commitChanges(Change{Kind: ChangeRename, Source: "jobs/a", Path: "done/a"}, makeDelete("outputs/a"))
	r.commitChanges(makeDelete("outputs/b"))
	r.commitChanges(Change{Kind: ChangeDeletePrefix, Path: ""})
	var actual [][]Change
	for _, entry := range r.runQuery(Query{Kind: QueryLog, Path: "jobs/", WithoutAttributes: true}).Log {
		require.Len(t, entry.Results, 1)
		actual = append(actual, entry.Batch.Operations[0].Changes)
	}
	require.Equal(t, [][]Change{
		{{Kind: ChangePut, Path: "jobs/a"}}, {{Kind: ChangeRename, Source: "jobs/a", Path: "done/a"}}, nil, {{Kind: ChangeDeletePrefix}},
	}, actual)
}

func TestWatchersShareTheDecodingOfALargeBatch(t *testing.T) {
	const fileCount = 5000
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	r := newTestReplica(t)
	var cache LogCache
	for _, prefix := range []string{"first/", "second/"} {
		var changes []Change
		for index := range fileCount {
			changes = append(changes, makePut(fmt.Sprint(prefix, index), "content"))
		}
		r.commitChanges(changes...)
		query := Query{Kind: QueryLog, AtVersion: true, Version: r.state.Head.Version, Path: prefix + "4999", WithoutAttributes: true}
		var answer *Answer
		allocationCount := testing.AllocsPerRun(10, func() { answer = AnswerQueryWithCache(r.store, testAllocation, &r.state, &query, &cache) })
		require.Less(t, allocationCount, 100.0)
		require.Equal(t, []Change{{Kind: ChangePut, Path: query.Path}}, answer.Log[0].Batch.Operations[0].Changes)
	}
}
