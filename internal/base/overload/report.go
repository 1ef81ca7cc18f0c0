// Package overload keeps slowness from creating work.
//
// A server's Meter measures how long requests queue, and each reply carries its Report. A client's Tracker keeps the reports,
// so that its failure detectors can tell queueing from failure, and its Pacer spaces the starts of its calls.
// A paused or dead server reports nothing, so it is detected as quickly as in an idle cluster: journal/overload-collapse.md.
//
// The package starts no goroutine and reads no clock. All times are elapsed times of one process.
package overload

import (
	"slices"
	"time"
)

// delayFactor times the mean queueing delay exceeds that of nearly every single request.
const delayFactor = 6

// Report describes the load of a server. It is zero unless many clients make requests queue.
type Report struct {
	// Delay is the mean time from the arrival of a request to the end of its handler.
	Delay time.Duration
	// Interval is the mean time that each client should leave between the starts of its calls.
	Interval time.Duration
}

// GetAllowance returns the silence that queueing explains. A failure detector adds it to its timeout.
func (r Report) GetAllowance() time.Duration { return delayFactor * r.Delay }

// Code is a Report in one byte. Its halves are indexes into the scales, which are part of the wire protocol.
type Code uint8

// The scales are in milliseconds.
var (
	delayScale    = [16]int64{0, 4, 6, 10, 16, 25, 40, 60, 90, 130, 200, 300, 450, 700, 1000, 1500}
	intervalScale = [16]int64{0, 10, 25, 50, 100, 200, 350, 550, 800, 1100, 1500, 2000, 2700, 3700, 5500, 8000}
)

// Encode rounds down.
func (r Report) Encode() Code {
	return findLevel(&delayScale, r.Delay)<<4 | findLevel(&intervalScale, r.Interval)
}

func findLevel(scale *[16]int64, value time.Duration) Code {
	index, _ := slices.BinarySearch(scale[1:], value.Milliseconds()+1)
	return Code(index)
}

// Decode accepts every value.
func (c Code) Decode() Report {
	return Report{Delay: time.Duration(delayScale[c>>4]) * time.Millisecond, Interval: time.Duration(intervalScale[c&15]) * time.Millisecond}
}

// findRankedReport returns the delay and the interval that rank of the codes reach or exceed.
func findRankedReport(codes []Code, rank int) Report {
	var delayCounts, intervalCounts [16]int
	for _, code := range codes {
		delayCounts[code>>4]++
		intervalCounts[code&15]++
	}
	findRankedLevel := func(counts *[16]int) (level Code) {
		level = 15
		for total := counts[level]; total < rank && level > 0; total += counts[level] {
			level--
		}
		return level
	}
	return (findRankedLevel(&delayCounts)<<4 | findRankedLevel(&intervalCounts)).Decode()
}
