package api

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxMeasurementCount bounds the concurrent measurements of a process. A further one displaces the oldest.
	maxMeasurementCount = 4
	// maxFlowCount bounds the memory of one. When it is reached, the less busy half of the flows is dropped.
	maxFlowCount = 16 * MaxTrafficRows
	// resultLifetime keeps the counts for a caller that is late, or repeats its request.
	resultLifetime = 30 * time.Second
)

// TrafficCounter counts the requests that a node or gateway serves, but only during a measurement. It is safe for concurrent use.
type TrafficCounter struct {
	// activeCount is the number of measurements whose period is running.
	activeCount  atomic.Int32
	mutex        sync.Mutex
	measurements []*measurement
}

// measurement has sums in its rows, and no rates.
type measurement struct {
	TrafficRequest
	startTime time.Time
	hasEnded  bool
	rows      map[Flow]*TrafficRow
}

// GetTrafficCounter returns the counter whose results the client reports.
func (c *Client) GetTrafficCounter() *TrafficCounter { return &c.traffic }

// IsActive costs one atomic load. Call AddRequests only if it holds.
func (c *TrafficCounter) IsActive() bool { return c.activeCount.Load() > 0 }

// AddRequests counts requestCount requests that have ended, with their bytes and their time from arrival to reply in all.
func (c *TrafficCounter) AddRequests(flow Flow, requestCount int, byteCount int64, duration time.Duration) {
	added := TrafficRow{RequestRate: float64(requestCount), ByteRate: float64(byteCount), Concurrency: duration.Seconds()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, m := range c.measurements {
		if !m.hasEnded {
			AddRates(m.loadRow(flow), &added)
		}
	}
}

func (m *measurement) loadRow(flow Flow) *TrafficRow {
	switch m.By {
	case ByAllocation:
		flow.KeyID, flow.Host = "", ""
	case ByKey:
		flow = Flow{KeyID: flow.KeyID}
	case ByClient:
	}
	if row := m.rows[flow]; row != nil {
		return row
	}
	if len(m.rows) == maxFlowCount {
		kept := m.listBusiestRows(maxFlowCount / 2)
		clear(m.rows)
		for index := range kept {
			m.rows[kept[index].Flow] = &kept[index]
		}
	}
	// A gateway's strings may refer to the buffer of a request.
	flow.Allocation = strings.Clone(flow.Allocation)
	m.rows[flow] = &TrafficRow{Flow: flow}
	return m.rows[flow]
}

func (m *measurement) listBusiestRows(maxCount int) []TrafficRow {
	rows := make([]TrafficRow, 0, len(m.rows))
	for _, row := range m.rows {
		rows = append(rows, *row)
	}
	return RankTraffic(rows, maxCount)
}

// serveRequest returns nil for the start of a measurement, and for the end of an unknown one.
func (c *TrafficCounter) serveRequest(request *TrafficRequest) []TrafficRow {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.measurements, func(m *measurement) bool { return m.ID == request.ID })
	if index < 0 && !request.IsEnd {
		c.beginMeasurement(request)
	}
	if index < 0 || !request.IsEnd {
		return nil
	}
	m := c.measurements[index]
	rows, seconds := m.listBusiestRows(MaxTrafficRows), max(min(time.Since(m.startTime), m.Period), time.Millisecond).Seconds()
	for index := range rows {
		rows[index].RequestRate /= seconds
		rows[index].ByteRate /= seconds
		rows[index].Concurrency /= seconds
	}
	return rows
}

// beginMeasurement requires the mutex.
func (c *TrafficCounter) beginMeasurement(request *TrafficRequest) {
	m := &measurement{TrafficRequest: *request, startTime: time.Now(), rows: map[Flow]*TrafficRow{}}
	if c.measurements = append(c.measurements, m); len(c.measurements) > maxMeasurementCount {
		c.measurements = slices.Delete(c.measurements, 0, 1)
	}
	c.activeCount.Add(1)
	time.AfterFunc(m.Period, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		m.hasEnded = true
		c.activeCount.Add(-1)
	})
	time.AfterFunc(m.Period+resultLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.measurements = slices.DeleteFunc(c.measurements, func(other *measurement) bool { return other == m })
	})
}
