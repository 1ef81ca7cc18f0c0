package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

const (
	reportFormat    = 1
	maxExampleCount = 10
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

	// The counts and examples below also cover the preload, the warm-up and the final listing of all written directories.
	WrongAnswerCount    int64            `json:"wrong_answer_count"`
	WrongAnswersByKind  map[string]int64 `json:"wrong_answers_by_kind,omitempty"`
	WrongAnswerExamples []string         `json:"wrong_answer_examples,omitempty"`
	ErrorCount          int64            `json:"error_count"`
	ErrorExamples       []string         `json:"error_examples,omitempty"`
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

// add merges other into the statistics of name. rateWeight is the share of this interval that other covers.
func (i *Interval) add(name string, other *Statistics, rateWeight float64) {
	if i.Operations == nil {
		i.Operations = map[string]*Statistics{}
	}
	if i.Operations[name] == nil {
		i.Operations[name] = &Statistics{}
	}
	sum := i.Operations[name]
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
	report := &Report{
		Format: reportFormat, Total: Interval{DurationSeconds: config.Duration.Seconds()}, WrongAnswersByKind: map[string]int64{},
	}
	for start := time.Duration(0); start < config.Duration; start += config.Window {
		report.Windows = append(report.Windows, Interval{
			StartSeconds: start.Seconds(), DurationSeconds: min(config.Window, config.Duration-start).Seconds(),
		})
	}
	return report
}

// addToWindow merges statistics into a window and into the total.
func (r *Report) addToWindow(index int, name string, statistics *Statistics) {
	r.Windows[index].add(name, statistics, 1)
	r.Total.add(name, statistics, r.Windows[index].DurationSeconds/r.Total.DurationSeconds)
}

func appendExamples(examples []string, added ...string) []string {
	return append(examples, added[:min(len(added), maxExampleCount-len(examples))]...)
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
		merged.WrongAnswerCount += report.WrongAnswerCount
		for kind, count := range report.WrongAnswersByKind {
			merged.WrongAnswersByKind[kind] += count
		}
		merged.WrongAnswerExamples = appendExamples(merged.WrongAnswerExamples, report.WrongAnswerExamples...)
		merged.ErrorCount += report.ErrorCount
		merged.ErrorExamples = appendExamples(merged.ErrorExamples, report.ErrorExamples...)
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
	fmt.Fprintf(table, "\nIn all phases: %d wrong answers, %d errors.\n", r.WrongAnswerCount, r.ErrorCount)
	for _, kind := range slices.Sorted(maps.Keys(r.WrongAnswersByKind)) {
		fmt.Fprintf(table, "  %s: %d\n", kind, r.WrongAnswersByKind[kind])
	}
	for _, example := range slices.Concat(r.WrongAnswerExamples, r.ErrorExamples) {
		fmt.Fprintf(table, "  %q\n", example)
	}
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
