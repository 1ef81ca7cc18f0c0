package latency

import (
	"sync"
	"time"
)

// minWindow keeps a burst of calls from producing windows with too few observations.
const minWindow = 2 * time.Second

// Rates has the observations per second in each bucket. Unlike quantiles, the rates of several processes can be added.
type Rates [bucketCount]float32

// Summary describes Rates. Its quantiles are in seconds, and 0 without observations.
type Summary struct {
	Rate float64 `json:"rate"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
}

// AddRates returns the sum of r and other.
func (r Rates) AddRates(other Rates) Rates {
	for index, rate := range other {
		r[index] += rate
	}
	return r
}

// Summarize interpolates the quantiles within their buckets. One in the last bucket is reported as the highest bound.
func (r Rates) Summarize() Summary {
	var total float64
	for _, rate := range r {
		total += float64(rate)
	}
	if total <= 0 {
		return Summary{}
	}
	return Summary{Rate: total, P50: r.findDuration(0.5 * total), P99: r.findDuration(0.99 * total)}
}

// findDuration returns the seconds at which the cumulative rate reaches rank, which is positive.
func (r Rates) findDuration(rank float64) float64 {
	var lower float64
	for index, bound := range Bounds {
		rate := float64(r[index])
		if rank <= rate {
			return lower + (bound.Seconds()-lower)*rank/rate
		}
		rank, lower = rank-rate, bound.Seconds()
	}
	return lower
}

// Sampler derives recent rates from named histograms. It has no timer: a call of GetRates ends a window.
type Sampler struct {
	histograms map[string]*Histogram

	mutex       sync.Mutex
	windowStart time.Time
	startCounts map[string]Counts
	rates       map[string]Rates
}

// NewSampler starts the first window.
func NewSampler(histograms map[string]*Histogram) *Sampler {
	return &Sampler{histograms: histograms, windowStart: time.Now(), startCounts: map[string]Counts{}}
}

// GetRates returns the last complete window, without the histograms that were idle. The result is immutable. A nil Sampler returns nil.
func (s *Sampler) GetRates() map[string]Rates {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := time.Since(s.windowStart); elapsed >= minWindow {
		s.windowStart, s.rates = s.windowStart.Add(elapsed), s.endWindow(elapsed)
	}
	return s.rates
}

func (s *Sampler) endWindow(elapsed time.Duration) map[string]Rates {
	window := map[string]Rates{}
	for name, histogram := range s.histograms {
		counts, startCounts := histogram.GetCounts(), s.startCounts[name]
		if counts == startCounts {
			continue
		}
		var rates Rates
		for index := range rates {
			rates[index] = float32(float64(counts[index]-startCounts[index]) / elapsed.Seconds())
		}
		window[name], s.startCounts[name] = rates, counts
	}
	return window
}
