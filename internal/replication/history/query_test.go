package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

func TestDelimiterListingSeeksPastCommonPrefixes(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePuts("a/", 1000)...)
	r.commitChanges(append(makePuts("b/", 1000), makePut("c", "C"))...)
	reader := &countingReader{Reader: r.store}
	require.Len(t, runQuery(t, reader, &r.state, Query{Kind: QueryList, Delimiter: "/"}).Entries, 3)
	require.LessOrEqual(t, reader.stepCount, 3)
}

func TestListingIsBoundedInBytes(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePuts(strings.Repeat("a", 4000), 1000)...)
	answer := r.runQuery(Query{Kind: QueryList})
	require.True(t, answer.Truncated)
	require.InEpsilon(t, MaxAnswerBytes/4000, len(answer.Entries), 0.05)
}

func TestLog(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "A"))
	rollback := (&Batch{Version: 2, Parent: r.state.Head.Hash, Undone: []cluster.UniqueID{makeID(1)}}).Seal()
	r.commitEffects(r.machine.Apply(r.store, r.state, rollback))
	r.commitBatch(r.newOperation(makeDelete("absent")))
	r.store.Write(r.evaluateBatch().Writes.AppendMutations(nil)) // a record of the tail

	log := r.runQuery(Query{Kind: QueryLog}).Log
	require.Len(t, log, 3)
	require.Equal(t, LogEntry{Batch: rollback.Batch, Hash: rollback.Hash}, log[1])
	require.Equal(t, StatusNotFound, log[2].Results[0].Status)

	answer := r.runQuery(Query{Kind: QueryLog, Descending: true, Limit: 2})
	require.True(t, answer.Truncated)
	require.Equal(t, []LogEntry{log[2], log[1]}, answer.Log)
	require.Equal(t, log[:1], r.runQuery(Query{Kind: QueryLog, Descending: true, AtVersion: true, Version: 1}).Log)
	require.Equal(t, log[1:], r.runQuery(Query{Kind: QueryLog, AtVersion: true, Version: 2}).Log)
	require.Empty(t, r.runQuery(Query{Kind: QueryLog, Descending: true, AtVersion: true}).Log)
}

func TestVersionAtTime(t *testing.T) {
	r := newTestReplica(t)
	for _, r.time = range []int64{10, 30, 20, 40} {
		r.commitChanges(makePut("a", "A"))
	}
	require.EqualValues(t, 30, r.runQuery(Query{Kind: QueryFile, Path: "a", AtVersion: true, Version: 3}).File.Time)
	for time, expected := range map[int64]uint64{9: 0, 10: 1, 29: 1, 30: 3, 99: 4} {
		require.Equal(t, expected, r.runQuery(Query{Kind: QueryVersionAtTime, Time: time}).FoundVersion, "time %d", time)
	}
	r.commitChanges(makePrune(2))
	require.Equal(t, StatusVersionPruned, r.runQuery(Query{Kind: QueryVersionAtTime, Time: 29}).Status)
	require.EqualValues(t, 3, r.runQuery(Query{Kind: QueryVersionAtTime, Time: 30}).FoundVersion)
}

func TestAffectsIgnoresOtherPathsAndFailedOperations(t *testing.T) {
	r := newTestReplica(t)
	effects := r.commitBatch(r.newOperation(makePut("a/b", "A")), r.newOperation(makePut("c", "C"), makeDelete("absent")))
	for query, expected := range map[Query]bool{
		{Kind: QueryFile, Path: "a/b"}:                  true,
		{Kind: QueryFile, Path: "a/"}:                   false,
		{Kind: QueryFile, Path: "c"}:                    false,
		{Kind: QueryFile, Path: "a/b", AtVersion: true}: false,
		{Kind: QueryList, Path: "a/"}:                   true,
		{Kind: QueryList, Path: "b"}:                    false,
		{Kind: QueryUploads}:                            false,
		{Kind: QueryState}:                              true,
	} {
		require.Equal(t, expected, effects.Affects(&query), "%+v", query)
	}
}

func TestGetInlineBlob(t *testing.T) {
	r := newTestReplica(t)
	named := r.commitChanges(makePut("inline", "A"), makePut("empty", ""), Change{
		Kind: ChangePut, Path: "large", Content: makeStagedContent(1, erasure.InlineLimit+1),
	}).Named
	for path, expected := range map[string]Blob{"inline": named[0], "empty": {}, "large": {}, "absent": {}} {
		blob, found := r.runQuery(Query{Kind: QueryFile, Path: path}).GetInlineBlob()
		require.Equal(t, expected, blob, path)
		require.Equal(t, path == "inline", found, path)
	}
}

func TestParseETag(t *testing.T) {
	for _, expected := range []ETag{makeETag("A"), {PartCount: 12}} {
		etag, valid := ParseETag(`"` + expected.String() + `"`)
		require.True(t, valid)
		require.Equal(t, expected, etag)
	}
	for _, text := range []string{"", "abcd", "*", ETag{}.String() + "-", ETag{}.String() + "-0"} {
		_, valid := ParseETag(text)
		require.False(t, valid, text)
	}
}
