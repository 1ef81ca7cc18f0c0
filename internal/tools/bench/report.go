package bench

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

const (
	reportFormat = 1
	// allOperations is the key of the sum in Interval.Operations.
	allOperations = "all"
)

// Report holds the results of one generator, or of several after MergeReports.
type Report struct {
	Format int `json:"format"`
	// Generators holds each generator's configuration, with the values that it drew.
	Generators []Config `json:"generators"`
	// Total covers the measured duration, and Windows divides it.
	Total   Interval   `json:"total"`
	Windows []Interval `json:"windows"`
	// SendDelay is the time from intended to actual send in an open loop. Latencies include it.
	SendDelay Histogram `json:"send_delay"`

	// Failures also covers the preload, the warm-up and the final listing of all written directories.
	Failures
}

// Interval holds the statistics of a span of time, by operation name and under "all".
type Interval struct {
	// StartSeconds counts from the end of the warm-up.
	StartSeconds    float64                `json:"start_s"`
	DurationSeconds float64                `json:"duration_s"`
	Operations      map[string]*Statistics `json:"operations"`
}

// Statistics describes operations in an interval. Throughput counts the successes that ended in it, so that an
// overloaded store does not show the offered rate. All other fields describe the operations that were due in it.
type Statistics struct {
	OperationsPerSecond float64 `json:"operations_per_second"`
	MiBPerSecond        float64 `json:"mib_per_second"`

	Count int64 `json:"count"`
	// AbsentCount counts the right answers that a file does not exist.
	AbsentCount int64 `json:"absent_count"`
	// ConflictCount counts the legal conflicts, between overlapping writes of one path.
	ConflictCount    int64 `json:"conflict_count"`
	RetryCount       int64 `json:"retry_count"`
	ErrorCount       int64 `json:"error_count"`
	WrongAnswerCount int64 `json:"wrong_answer_count"`
	// Latency has each error at no less than Config.Timeout.
	Latency Histogram `json:"latency"`
}

// addOutcome counts an operation that was due in the interval.
func (s *Statistics) addOutcome(result outcome, class outcomeClass, latency, timeout time.Duration) {
	switch {
	case class == outcomeWrong:
		s.WrongAnswerCount++
	case class == outcomeConflict:
		s.ConflictCount++
	case class == outcomeError:
		s.ErrorCount++
		latency = max(latency, timeout)
	case result.isAbsent:
		s.AbsentCount++
	}
	s.Count++
	s.RetryCount += int64(result.retryCount)
	s.Latency.recordDuration(latency)
}

// getStatistics adds empty statistics for name if the interval has none.
func (i *Interval) getStatistics(name string) *Statistics {
	if i.Operations == nil {
		i.Operations = map[string]*Statistics{}
	}
	if i.Operations[name] == nil {
		i.Operations[name] = &Statistics{}
	}
	return i.Operations[name]
}

// add merges other into the statistics of name. rateWeight is the share of this interval that other covers.
func (i *Interval) add(name string, other *Statistics, rateWeight float64) {
	sum := i.getStatistics(name)
	sum.OperationsPerSecond += other.OperationsPerSecond * rateWeight
	sum.MiBPerSecond += other.MiBPerSecond * rateWeight
	sum.Count += other.Count
	sum.AbsentCount += other.AbsentCount
	sum.ConflictCount += other.ConflictCount
	sum.RetryCount += other.RetryCount
	sum.ErrorCount += other.ErrorCount
	sum.WrongAnswerCount += other.WrongAnswerCount
	sum.Latency.mergeHistogram(&other.Latency)
}

func newReport(config *Config) *Report {
	return &Report{
		Format: reportFormat, Total: Interval{DurationSeconds: config.Duration.Seconds()},
		Windows: makeWindows(0, config.Duration, config.Window),
	}
}

func makeWindows(start, end, length time.Duration) (windows []Interval) {
	for ; start < end; start += length {
		windows = append(windows, Interval{StartSeconds: start.Seconds(), DurationSeconds: min(length, end-start).Seconds()})
	}
	return windows
}

// addToWindow merges statistics into a window and into the total.
func (r *Report) addToWindow(index int, name string, statistics *Statistics) {
	r.Windows[index].add(name, statistics, 1)
	r.Total.add(name, statistics, r.Windows[index].DurationSeconds/r.Total.DurationSeconds)
}

// MergeReports combines the reports of generators that ran side by side.
func MergeReports(reports []*Report) (*Report, error) {
	if err := validateReports(reports); err != nil {
		return nil, err
	}
	merged := newReport(&reports[0].Generators[0])
	for _, report := range reports {
		merged.Generators = append(merged.Generators, report.Generators...)
		for index, window := range report.Windows {
			for name, statistics := range window.Operations {
				merged.addToWindow(index, name, statistics)
			}
		}
		merged.SendDelay.mergeHistogram(&report.SendDelay)
		merged.mergeFailures(&report.Failures)
	}
	return merged, nil
}

func validateReports(reports []*Report) error {
	if len(reports) == 0 {
		return errors.New("no reports to merge")
	}
	seen := map[string]bool{}
	for index, report := range reports {
		if report.Format != reportFormat || len(report.Generators) == 0 {
			return fmt.Errorf("report %d is not a benchmark report of format %d", index+1, reportFormat)
		}
		first := &reports[0].Generators[0]
		for _, config := range report.Generators {
			if config.Window <= 0 || len(report.Windows) != int((config.Duration+config.Window-1)/config.Window) {
				return fmt.Errorf("report %d has %d windows of %v in %v", index+1, len(report.Windows), config.Window, config.Duration)
			}
			if !config.StartTime.Add(config.WarmUp).Equal(first.StartTime.Add(first.WarmUp)) || config.Duration != first.Duration ||
				config.Window != first.Window {
				return fmt.Errorf("report %d differs from report 1 in start time, duration or window", index+1)
			}
			name := fmt.Sprintf("generator %d of run %q", config.GeneratorIndex, config.RunID)
			if seen[name] {
				return fmt.Errorf("report %d repeats %s", index+1, name)
			}
			seen[name] = true
		}
	}
	return nil
}

// WriteText prints the report as tables.
func (r *Report) WriteText(output io.Writer) error {
	const columns = "\top/s\tMiB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tabsent\tconflicts\tretries\terrors\twrong\t\n"
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "operation"+columns)
	for _, name := range append(operationNames[:], allOperations) {
		writeRow(table, name, r.Total.Operations[name])
	}
	fmt.Fprint(table, "\nwindow"+columns)
	for _, window := range r.Windows {
		writeRow(table, fmt.Sprintf("%g s", window.StartSeconds), window.Operations[allOperations])
	}
	if delay := r.SendDelay.GetMilliseconds(100); delay > 0 {
		fmt.Fprintf(table, "\nSend delay, included above: p99 %.2f ms, max %.2f ms.", r.SendDelay.GetMilliseconds(99), delay)
	}
	r.writeFailures(table)
	return table.Flush()
}

func writeRow(table io.Writer, label string, s *Statistics) {
	if s == nil {
		return
	}
	get := s.Latency.GetMilliseconds
	fmt.Fprintf(table, "%s\t%.0f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t%d\t%d\t\n", label, s.OperationsPerSecond, s.MiBPerSecond,
		get(50), get(99), get(99.9), get(100), s.AbsentCount, s.ConflictCount, s.RetryCount, s.ErrorCount, s.WrongAnswerCount)
}
