package history

import (
	"fmt"
	"testing"

	"github.com/picoleta/ostraka/internal/base/codec"
)

func makeTypicalPut(index int) Change {
	put := makePut(fmt.Sprintf("shots/0042/frames/%08d.exr", index), "")
	put.Content.Size, put.Attributes = 4096, []Attribute{{"content-type", "image/x-exr"}}
	return put
}

func newBenchmarkReplica(b *testing.B, fileCount int) *testReplica {
	r := newTestReplica(b)
	r.time = 1_800_000_000e9
	for start := 0; start < fileCount; start += 1000 {
		changes := make([]Change, 1000)
		for i := range changes {
			changes[i] = makeTypicalPut(start + i)
		}
		r.commitChanges(changes...)
	}
	return r
}

// BenchmarkPut measures ParseBatch and Apply on a member, over a store in memory, with a warm cache.
func BenchmarkPut(b *testing.B) {
	for _, test := range []struct {
		name                       string
		firstIndex, operationCount int
		knownVersionLag            int
	}{
		{"create", 1000, 1, 0}, {"overwrite", 0, 1, 0}, {"create x64", 1000, 64, 0}, {"overwrite x64", 0, 64, 0},
		{"create with lag 1000", 1000, 1, 1000},
	} {
		b.Run(test.name, func(b *testing.B) {
			r := newBenchmarkReplica(b, 1000)
			operations := make([]Operation, test.operationCount)
			for i := range operations {
				operations[i] = r.newOperation(makeTypicalPut(test.firstIndex + i))
			}
			for range test.knownVersionLag {
				r.commitChanges(makeSettings(SettingsUpdate{}))
			}
			batch := r.sealBatch(r.state.Head, operations...)
			r.machine.operations.loadRange(r.store, testAllocation, r.state.Head, operations[0].KnownVersion)
			cache := r.machine.operations
			var effects *Effects
			b.ReportAllocs()
			for b.Loop() {
				r.machine.operations = cache
				parsed, _ := ParseBatch(batch.Encoded)
				effects = r.machine.Apply(r.store, r.state, parsed)
			}
			storedBytes := 0
			for mutation := range effects.Writes.ScanMutations {
				storedBytes += len(mutation.Key) + len(mutation.Value)
			}
			b.ReportMetric(float64(storedBytes/test.operationCount), "stored-B/file")
		})
	}
}

func BenchmarkQuery(b *testing.B) {
	r := newBenchmarkReplica(b, 10_000)
	for _, test := range []struct {
		name  string
		query Query
	}{
		{"file", Query{Kind: QueryFile, Path: makeTypicalPut(5).Path}},
		{"list 1000", Query{Kind: QueryList, Limit: 1000}},
		{"delimiter", Query{Kind: QueryList, Delimiter: "/"}},
	} {
		b.Run(test.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				codec.Encode(AnswerQuery(r.store, testAllocation, &r.state, &test.query))
			}
		})
	}
}

func BenchmarkLargestRenamePrefix(b *testing.B) {
	r := newBenchmarkReplica(b, MaxChangedFiles)
	b.ReportAllocs()
	for b.Loop() {
		effects := r.evaluateBatch(r.newOperation(Change{Kind: ChangeRenamePrefix, Source: "shots/", Path: "final/"}))
		if result := effects.Outcome.Results[0]; result.FileCount != MaxChangedFiles {
			b.Fatalf("result is %+v", result)
		}
	}
}

func BenchmarkPrune(b *testing.B) {
	r := newBenchmarkReplica(b, 1000)
	for i := range 5000 {
		r.commitChanges(makeTypicalPut(i % 1000))
	}
	// The first batch, which created all files, would use up a small limit.
	r.commitChanges(makePrune(1))
	for _, workLimit := range []uint32{64 << 10, maxPruneWork} {
		b.Run(fmt.Sprint("work limit ", workLimit), func(b *testing.B) {
			change := makePrune(r.state.Head.Version)
			change.WorkLimit = workLimit
			var effects *Effects
			for b.Loop() {
				effects = r.evaluateBatch(r.newOperation(change))
			}
			b.ReportMetric(float64(effects.State.Horizon), "versions/op")
		})
	}
}
