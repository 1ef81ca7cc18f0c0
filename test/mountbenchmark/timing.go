package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const unlimitedCount = math.MaxInt

// runOperations calls operation with each index below count, or for -duration if count is unlimitedCount.
// It returns the sorted latencies in milliseconds, and the operations per second.
func runOperations(name string, threadCount, count int, operation func(thread, index int) error) ([]float64, float64) {
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	threadLatencies, start := make([][]float64, threadCount), time.Now()
	for thread := range threadCount {
		group.Go(func() {
			for count != unlimitedCount || time.Since(start) < *jobDuration {
				index, operationStart := int(nextIndex.Add(1)-1), time.Now()
				if index >= count {
					return
				}
				requireSuccess(name, operation(thread, index))
				threadLatencies[thread] = append(threadLatencies[thread], time.Since(operationStart).Seconds()*1000)
			}
		})
	}
	group.Wait()
	elapsed, latencies := time.Since(start), slices.Concat(threadLatencies...)
	slices.Sort(latencies)
	return latencies, float64(len(latencies)) / elapsed.Seconds()
}

// runJob prints the result of runOperations. Unit "ms" selects the median latency, "MiB/s" the
// throughput of operations of largeSize bytes, and any other unit the operation rate.
func runJob(name, unit string, threadCount, count int, operation func(thread, index int) error) {
	latencies, value := runOperations(name, threadCount, count, operation)
	median, percentile99 := latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	switch unit {
	case "ms":
		value = median
	case "MiB/s":
		value *= largeSize / mebibyte
	}
	fmt.Printf("%-22s %11.1f %-8s p50=%.3fms p99=%.3fms count=%d\n", name, value, unit, median, percentile99, len(latencies))
}
