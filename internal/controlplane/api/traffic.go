package api

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// MaxTrafficPeriod bounds a measurement, and MaxTrafficRows the rows of each process and of the result.
const (
	MaxTrafficPeriod = time.Minute
	MaxTrafficRows   = 256
)

// The calls that measure the traffic.
var (
	BeginTrafficEndpoint = Endpoint[TrafficRequest, Empty]{Path: "/v1/traffic/begin", Wait: 3 * time.Second}
	EndTrafficEndpoint   = Endpoint[TrafficRequest, Traffic]{Path: "/v1/traffic/end", Wait: 3 * time.Second}
)

// Grouping selects the fields by which requests are counted.
type Grouping string

// ByClient counts by key, host and allocation.
const (
	ByAllocation Grouping = "allocation"
	ByKey        Grouping = "key"
	ByClient     Grouping = "client"
)

// TrafficRequest describes one measurement. The caller draws its ID.
type TrafficRequest struct {
	ID     uint64        `json:"id"`
	By     Grouping      `json:"by"`
	Period time.Duration `json:"period"`
	// IsEnd asks a process for its counts, and otherwise starts them.
	IsEnd bool `json:"is_end,omitempty"`
}

// Validate returns ErrInvalidArgument for an unknown grouping, or a period out of range.
func (r *TrafficRequest) Validate() error {
	if r.By != ByAllocation && r.By != ByKey && r.By != ByClient {
		return NewError(ErrInvalidArgument, "grouping is %.40q, expected allocation, key or client", r.By)
	}
	if r.Period <= 0 || r.Period > MaxTrafficPeriod {
		return NewError(ErrInvalidArgument, "duration is %v, expected more than 0 and at most %v", r.Period, MaxTrafficPeriod)
	}
	return nil
}

// Flow is the source and the target of requests. A process knows either the ID or the name of the allocation.
type Flow struct {
	AllocationID cluster.AllocationID `json:"allocation_id,omitzero"`
	Allocation   string               `json:"allocation,omitempty"`
	KeyID        string               `json:"access_key,omitempty"`
	Host         string               `json:"host,omitempty"`
}

// TrafficRow has the rates of one Flow.
type TrafficRow struct {
	Flow
	// KeyName is set only by the controller.
	KeyName     string  `json:"key_name,omitempty"`
	RequestRate float64 `json:"requests_per_second"`
	// ByteRate covers requests and replies.
	ByteRate float64 `json:"bytes_per_second"`
	// Concurrency is the mean number of requests that wait or are served: the seconds of both in each second.
	Concurrency float64 `json:"concurrency"`
}

// Traffic is the result of a measurement.
type Traffic struct {
	// Rows is in order of RankTraffic.
	Rows []TrafficRow `json:"rows"`
	// Unreported names the nodes and gateways that are up, and whose counts are missing.
	Unreported []string `json:"unreported,omitempty"`
}

// RankTraffic orders rows by their largest share of the requests, the bytes or the concurrency, and returns the first maxCount.
func RankTraffic(rows []TrafficRow, maxCount int) []TrafficRow {
	const minTotal = math.SmallestNonzeroFloat64
	total := TrafficRow{RequestRate: minTotal, ByteRate: minTotal, Concurrency: minTotal}
	for index := range rows {
		AddRates(&total, &rows[index])
	}
	getShare := func(row *TrafficRow) float64 {
		return max(row.RequestRate/total.RequestRate, row.ByteRate/total.ByteRate, row.Concurrency/total.Concurrency)
	}
	slices.SortFunc(rows, func(a, b TrafficRow) int { return cmp.Compare(getShare(&b), getShare(&a)) })
	return rows[:min(len(rows), maxCount)]
}

// AddRates adds those of added to sum.
func AddRates(sum, added *TrafficRow) {
	sum.RequestRate += added.RequestRate
	sum.ByteRate += added.ByteRate
	sum.Concurrency += added.Concurrency
}

// MeasureTraffic has the nodes and gateways count the requests of access keys for period. It needs an admin key.
func (c *Client) MeasureTraffic(ctx context.Context, by Grouping, period time.Duration) (*Traffic, error) {
	request := &TrafficRequest{ID: rand.Uint64(), By: by, Period: period}
	if err := send(ctx, c.transport, BeginTrafficEndpoint, request); err != nil {
		return nil, err
	}
	if !wait.Sleep(ctx, period) {
		return nil, ctx.Err()
	}
	return call(ctx, c.transport, EndTrafficEndpoint, request)
}
