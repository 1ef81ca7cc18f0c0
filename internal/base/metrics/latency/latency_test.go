package latency

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBoundsAreInclusive(t *testing.T) {
	require.True(t, slices.IsSorted(Bounds[:]))
	var histogram Histogram
	for _, duration := range []time.Duration{0, 100 * time.Microsecond, 101 * time.Microsecond, 10 * time.Second, time.Hour} {
		histogram.AddDuration(duration)
	}
	require.Equal(t, Counts{0: 2, 1: 1, boundCount - 1: 1, boundCount: 1}, histogram.GetCounts())
}

func TestSamplerSummarizesOnlyTheLastWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var histogram Histogram
		sampler := NewSampler(map[string]*Histogram{"put": &histogram})
		histogram.AddDuration(time.Hour)
		time.Sleep(minWindow)
		require.Equal(t, Summary{Rate: 0.5, P50: 10, P99: 10}, sampler.GetRates()["put"].Summarize())

		for index := range 1000 {
			histogram.AddDuration(time.Duration(index+1) * 10 * time.Microsecond)
		}
		require.InDelta(t, 0.5, sampler.GetRates()["put"].Summarize().Rate, 0, "the window has not ended")
		time.Sleep(4 * time.Second)
		rates := sampler.GetRates()["put"]
		summary := rates.AddRates(rates).Summarize()
		require.InEpsilonSlice(t, []float64{500, 0.005, 0.0099}, []float64{summary.Rate, summary.P50, summary.P99}, 0.001)

		time.Sleep(minWindow)
		require.Empty(t, sampler.GetRates())
		require.Zero(t, Rates{}.Summarize())
	})
}

func BenchmarkAddDuration(b *testing.B) {
	var histogram Histogram
	for index := 0; b.Loop(); index++ {
		histogram.AddDuration(time.Duration(index%4096) * time.Microsecond)
	}
}
