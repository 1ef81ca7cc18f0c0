package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// Histogram is an HDR histogram of durations, in microseconds, with a relative error below 1%. The zero value is empty.
type Histogram struct{ counts *hdrhistogram.Histogram }

const maxRecordedDuration = time.Hour

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxRecordedDuration.Microseconds(), 2)
	}
	return h.counts
}

func (h *Histogram) recordDuration(duration time.Duration) {
	_ = h.getCounts().RecordValue(min(max(duration, 0), maxRecordedDuration).Microseconds()) // in range
}

func (h *Histogram) mergeHistogram(other *Histogram) {
	if other.counts != nil {
		h.getCounts().Merge(other.counts)
	}
}

// GetMilliseconds returns the duration at a percentile from 0 to 100.
func (h *Histogram) GetMilliseconds(percentile float64) float64 {
	return float64(h.getCounts().ValueAtPercentile(percentile)) / 1000
}

// histogramJSON has percentiles for readers, and the whole histogram for merging.
type histogramJSON struct {
	P50     float64 `json:"p50_ms"`
	P90     float64 `json:"p90_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p99_9_ms"`
	Max     float64 `json:"max_ms"`
	Encoded string  `json:"hdr_base64"`
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, fmt.Errorf("encode histogram: %w", err)
	}
	get := h.GetMilliseconds
	return json.Marshal(histogramJSON{get(50), get(90), get(99), get(99.9), get(100), string(encoded)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) (err error) {
	var parsed histogramJSON
	if err = json.Unmarshal(data, &parsed); err != nil {
		return err
	}
	if parsed.Encoded == "" {
		return errors.New("histogram has no hdr_base64 field")
	}
	h.counts, err = hdrhistogram.Decode([]byte(parsed.Encoded))
	return err
}
