package history

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
)

func TestValidateNamesTheCause(t *testing.T) {
	for expected, change := range map[string]Change{
		"unknown kind":                 {Kind: 99},
		"path is empty":                makePut("", "A"),
		"path length 4097 exceeds":     makePut(strings.Repeat("a", MaxPathLength+1), "A"),
		"inline size 262145 exceeds":   {Kind: ChangePut, Path: "a", Content: Content{Size: erasure.InlineLimit + 1}},
		"inline size -1 is negative":   {Kind: ChangePut, Path: "a", Content: Content{Size: -1}},
		"staged blobs have 1 bytes":    {Kind: ChangePut, Path: "a", Content: Content{Size: 2, Staged: []Blob{{ID: makeID(1), Size: 1}}}},
		"attribute count 1025 exceeds": {Kind: ChangePut, Path: "a", Attributes: make([]Attribute, MaxAttributes+1)},
		"attribute size 16385 exceeds": {Kind: ChangePut, Path: "a", Attributes: []Attribute{{"k", strings.Repeat("v", MaxAttributeBytes)}}},
		"upload ID is zero":            {Kind: ChangeAbortUpload, Path: "a"},
		"part number 10001":            {Kind: ChangePutPart, Path: "a", Upload: makeID(1), PartNumber: MaxParts + 1},
		"part list is empty":           {Kind: ChangeCompleteUpload, Path: "a", Upload: makeID(1)},
		"range has offset -1":          {Kind: ChangeCopyPart, Path: "a", Source: "b", Upload: makeID(1), PartNumber: 1, Offset: -1},
		"retention -1s is negative":    makeSettings(SettingsUpdate{Retention: new(-time.Second)}),
	} {
		require.ErrorContains(t, (&Operation{Changes: []Change{change}}).Validate(), expected)
	}
}

func TestOperationHolds100000Files(t *testing.T) {
	put := makePut(strings.Repeat("a", 64), "A")
	put.Attributes = []Attribute{{"mode", "0644"}, {"mtime", "1700000000000000000"}}
	require.NoError(t, (&Operation{Changes: slices.Repeat([]Change{put}, 100_000)}).Validate())
	require.ErrorIs(t, (&Operation{Changes: slices.Repeat([]Change{put}, MaxChanges+1)}).Validate(), ErrLimit)
	put.Path += put.Path
	require.ErrorIs(t, (&Operation{Changes: slices.Repeat([]Change{put}, MaxChanges)}).Validate(), ErrLimit)
}

func TestParseBatchRejectsInvalidBatches(t *testing.T) {
	for expected, batch := range map[string]Batch{
		"versions start at 1":     {},
		"operation ID is zero":    {Version: 1, Operations: []Operation{{Changes: []Change{makeDelete("a")}}}},
		"inline blob 0 has no ID": {Version: 1, Operations: []Operation{{ID: makeID(1), Changes: []Change{makePut("a", "A")}}}},
	} {
		_, err := ParseBatch(batch.Seal().Encoded)
		require.ErrorContains(t, err, expected)
	}

	// The operation ends with its change count. Each one-byte change would take about 200 bytes in memory.
	encoded := (&Batch{Version: 1, Operations: []Operation{{}}}).Seal().Encoded
	encoded = slices.Concat(encoded[:len(encoded)-1], []byte{0xff, 0xff, 0xff, 0x7f}, make([]byte, MaxBatchBytes))
	_, err := ParseBatch(encoded)
	require.ErrorContains(t, err, "elements exceed the limit")
}

func TestAssignInlineBlobsKeepsEarlierCopies(t *testing.T) {
	r := newTestReplica(t)
	operation := r.newOperation(makePut("a", "A"), makePut("empty", ""), makeDelete("b"))
	firstBlobs := operation.AssignInlineBlobs(r.ids.NewID)
	earlier := operation
	require.Len(t, firstBlobs, 1)
	require.NotEqual(t, firstBlobs, operation.AssignInlineBlobs(r.ids.NewID))
	require.Equal(t, firstBlobs, earlier.AppendInlineBlobs(nil))
}

// FuzzApply applies any batch that parses to an allocation with some history, and then prunes and reads it.
func FuzzApply(f *testing.F) {
	base := newTestReplica(f)
	generator := newGenerator(1, base)
	for i := range 60 {
		batch := base.sealBatch(base.state.Head, generator.generateOperations(&base.state)...)
		if i < 30 {
			base.commitEffects(base.machine.Apply(base.store, base.state, batch))
		} else {
			f.Add(batch.Encoded)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch, err := ParseBatch(encoded)
		if err != nil {
			return
		}
		r := newTestReplica(t)
		r.store, r.state = base.store.Clone(), base.state
		effects := r.machine.Apply(r.store, r.state, batch)
		for mutation := range effects.Writes.ScanMutations {
			require.Contains(t, kv.ReplicatedSpaces, kv.Space(mutation.Key[0]))
			require.True(t, bytes.HasPrefix(mutation.Key[1:], testAllocation.AppendKey(nil)))
		}
		r.commitEffects(effects)
		r.commitBatch(r.newOperation(Change{Kind: ChangeRestorePrefix, Version: r.state.Horizon}), r.newOperation(makePrune(math.MaxUint64)))
		for kind := QueryFile; kind <= QueryParts; kind++ {
			r.runQuery(Query{Kind: kind, Path: "a"})
		}
	})
}

// FuzzQuery answers any query that decodes and validates.
func FuzzQuery(f *testing.F) {
	r := newTestReplica(f)
	generator := newGenerator(1, r)
	for range 30 {
		r.commitBatch(generator.generateOperations(&r.state)...)
		query := generator.generateQuery(&r.state)
		f.Add(codec.Encode(&query))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var query Query
		if codec.Decode(encoded, &query) == nil && query.Validate() == nil {
			runQuery(t, r.store, &r.state, query)
		}
	})
}
