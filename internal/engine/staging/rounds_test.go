package staging_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const mebibyte = 1 << 20

// countRounds returns the duration of step in round trips, which are long enough to hide all other delays.
func (w *writer) countRounds(roundTrip time.Duration, step func()) int {
	w.ExtraLatency = roundTrip
	for range 3 {
		w.saveFile("ballot", 10)
	}
	w.Clock.Advance(max(w.idleTime, roundTrip/2))
	startedAt := w.Clock.GetElapsed()
	step()
	return int((w.Clock.GetElapsed() - startedAt + roundTrip/2) / roundTrip)
}

// openRange does what the client and package transfer do, for a file of up to one window of stripes.
func (w *writer) openRange(offset, length int64) {
	query := history.Query{Kind: history.QueryFile, Path: "file", HasRange: offset > 0, Offset: offset, Length: length}
	var read *coordinator.ReadResult
	w.router.GetCoordinator(w.client.Allocation).Read(coordinator.ReadOptions{Query: query, WithData: true, WithStripe: true},
		func(result *coordinator.ReadResult, _ error) { read = result })
	w.waitUntil(func() bool { return read != nil })
	var stripes []*erasure.Range
	extent, pendingCount, actual := read.Answer.File.Extents[0], 0, read.Data
	for start := offset; read.Data == nil && start < offset+length; start += erasure.StripeSize {
		content := read.Stripe
		if content == nil {
			content = (&history.Extent{Blob: extent.Blob, Offset: start, Length: min(erasure.StripeSize, offset+length-start)}).MakeRange()
		}
		stripes, pendingCount = append(stripes, content), pendingCount+1
		request := coordinator.StripeRequest{Allocation: extent.Blob.GetAllocation(w.client.Allocation), Range: content, Class: wire.ClassBulk}
		coordinator.FetchStripe(w.client.Environment, request, func(error) { pendingCount-- })
	}
	w.waitUntil(func() bool { return pendingCount == 0 })
	for _, content := range stripes {
		parts, err := content.Decode()
		require.NoError(w.t, err)
		actual = append(actual, slices.Concat(parts...)...)
	}
	require.True(w.t, bytes.Equal(getContent()[offset:][:length], actual))
}

func TestRoundsOfSavesAndOpens(t *testing.T) {
	save := func(size int) func(*writer) { return func(w *writer) { w.saveFile("file", size) } }
	open := func(offset, length int64) func(*writer) { return func(w *writer) { w.openRange(offset, length) } }
	write := func(offset int64, size int) func(*writer) {
		return func(w *writer) { require.NoError(w.t, w.commitChange(w.makeRangeWrite(offset, size))) }
	}
	for _, test := range []struct {
		name          string
		prepare, step func(*writer)
		// expected has the rounds with 0, 1 and 3 members down.
		expected []int
	}{
		{"inline save", save(10), save(4096), []int{1, 1, 2}},
		{"1 MiB save", save(10), save(mebibyte), []int{2, 2, 2}},
		{"8 MiB save", save(10), save(8 * mebibyte), []int{2, 2, 2}},
		{"1 MiB save without a ballot", func(w *writer) { w.idleTime = 2 * time.Second }, save(mebibyte), []int{2, 2, 2}},
		{"streamed save of two windows", save(10), save(13 * mebibyte), []int{3, 3, 3}},
		{"spread save", (*writer).spreadAllocation, save(2 * mebibyte), []int{3, 3, 3}},
		{"inline range write", save(mebibyte), write(1000, 4096), []int{1, 1, 6}},
		{"staged range write", save(mebibyte), write(1000, mebibyte/2), []int{2, 2, 6}},
		{"append", save(mebibyte), write(mebibyte, 4096), []int{1, 1, 6}},
		{"inline open", save(4096), open(0, 4096), []int{1, 1, 1}},
		{"1 MiB open", save(mebibyte), open(0, mebibyte), []int{1, 1, 1}},
		{"8 MiB open", save(8 * mebibyte), open(0, 8*mebibyte), []int{2, 2, 2}},
		{"range open", save(2 * mebibyte), open(500_000, 64<<10), []int{1, 1, 1}},
		{"spread open", func(w *writer) { w.spreadAllocation(); save(mebibyte)(w) }, open(0, mebibyte), []int{2, 2, 2}},
	} {
		for _, roundTrip := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprint(test.name, "/", roundTrip), func(t *testing.T) {
				t.Parallel()
				var actual []int
				for _, down := range [][]cluster.NodeID{nil, {2}, {2, 3, 9}} {
					w := newWriter(t)
					test.prepare(w)
					w.Clock.Advance(time.Second)
					w.KillNodes(down...)
					actual = append(actual, w.countRounds(roundTrip, func() { test.step(w) }))
				}
				expected := slices.Clone(test.expected)
				if time.Duration(expected[2])*roundTrip > time.Second {
					expected[2]++ // A Go client takes a new ballot after a second without a write.
				}
				require.Equal(t, expected, actual)
			})
		}
	}
}
