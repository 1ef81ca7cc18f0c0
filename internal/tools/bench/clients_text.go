package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// limitSeries names the echo that is the limit of a series.
var limitSeries = map[string]string{
	"get": EchoOpen, "stat": EchoOpen, "list": EchoOpen, "put": EchoSave, "delete": EchoSave, "mount_get": EchoOpen, "mount_put": EchoSave,
	SeriesDirectSave: EchoSave, SeriesHomeSave: EchoHomeSave,
}

// WriteTable prints a section with a Markdown table, unless rows is empty.
func WriteTable(output io.Writer, title, note, header string, rows []string) {
	if len(rows) == 0 {
		return
	}
	fmt.Fprintf(output, "\n## %s\n\n%s\n\n| %s |\n|%s\n", title, note, header, strings.Repeat("---|", strings.Count(header, "|")+1))
	for _, row := range rows {
		fmt.Fprintf(output, "| %s |\n", row)
	}
}

// FormatNumber returns three significant digits or more, without an exponent.
func FormatNumber(value float64) string {
	switch {
	case value >= 100 || value == 0:
		return fmt.Sprintf("%.0f", value)
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

// FormatLargest lists the values that are at least minimum, in descending order, each after its name.
func FormatLargest[Value ~int64 | float64](values map[string]Value, divisor, minimum float64) string {
	names := slices.Sorted(maps.Keys(values))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(values[b], values[a]) })
	var items []string
	for _, name := range names {
		if value := float64(values[name]) / divisor; value >= minimum {
			items = append(items, name+" "+FormatNumber(value))
		}
	}
	return strings.Join(items, ", ")
}

// FormatLatency returns the p50 and the p99 of a series, in milliseconds.
func (i *Interval) FormatLatency(series string) string {
	s := i.Operations[series]
	if s == nil || s.Count == 0 {
		return ""
	}
	return FormatNumber(s.Latency.GetMilliseconds(50)) + " / " + FormatNumber(s.Latency.GetMilliseconds(99))
}

// GetCount returns the number of operations of the given series.
func (i *Interval) GetCount(series ...string) (count int64) {
	for _, name := range series {
		if s := i.Operations[name]; s != nil {
			count += s.Count
		}
	}
	return count
}

// WriteText prints the report as Markdown.
func (r *ClientsReport) WriteText(output io.Writer) error {
	fmt.Fprintf(output, "%d clients, of which %d are mounts; reports of %d of %d generators.\n",
		r.ClientCount, r.MountCount, len(r.GeneratorIndexes), r.GeneratorCount)
	var summaries, latencies, steps, windows, failures []string
	for _, phase := range r.Phases {
		total := phase.SumWindows()
		summaries = append(summaries, fmt.Sprintf("%s | %s | %s", phase.Name, FormatNumber(phase.Rate), formatInterval(total)))
		latencies, steps = append(latencies, phase.formatLatencies(total)...), append(steps, phase.formatSteps(total)...)
		for _, window := range phase.Windows {
			windows = append(windows, fmt.Sprintf("%s | %g | %s", phase.Name, window.StartSeconds, formatInterval(&window)))
		}
		for _, message := range slices.Sorted(maps.Keys(phase.ErrorCounts)) {
			failures = append(failures, fmt.Sprintf("%s | %d | %q", phase.Name, phase.ErrorCounts[message], message))
		}
	}
	const intervalColumns = "Succeeded, op/s | Open | Its limit | Save | Its limit | Retries | Errors | Wrong"
	const latencyNote = "Latencies are p50 / p99 in ms, from the intended send time. A limit is a plain echo from the same processes."
	WriteTable(output, "Phases", latencyNote, "Phase | Offered, op/s | "+intervalColumns, summaries)
	WriteTable(output, "Operations", latencyNote+" Requests are those that the client sent for each operation.",
		"Phase | Operation | Count | Latency | Limit | Ratio | p99 of the worst window | Maximum | Errors | Requests", latencies)
	WriteTable(output, "Steps", "Means in ms over the typical operations (p40 to p60) and the slowest 1%, of those that overlapped no other "+
		"of their client. A round has the name of its request; `write` is the whole wait for a home.",
		"Phase | Operation | Traced | Range | Rounds | In the 3 busiest allocations | Steps", steps)
	WriteTable(output, "Windows", latencyNote, "Phase | Start, s | "+intervalColumns, windows)
	WriteTable(output, "Errors", "Each operation is retried until its timeout.", "Phase | Count | Message", failures)
	r.writeFailures(output)
	return nil
}

func formatInterval(i *Interval) string {
	all := cmp.Or(i.Operations[allOperations], new(Statistics))
	return fmt.Sprintf("%.0f | %s | %s | %s | %s | %d | %d | %d", all.OperationsPerSecond, i.FormatLatency("get"), i.FormatLatency(EchoOpen),
		i.FormatLatency("put"), i.FormatLatency(EchoSave), all.RetryCount, all.ErrorCount, all.WrongAnswerCount)
}

func (p *PhaseReport) formatLatencies(total *Interval) (rows []string) {
	for _, series := range slices.Sorted(maps.Keys(total.Operations)) {
		s := total.Operations[series]
		if s.Count == 0 || series == allOperations || (strings.HasPrefix(series, "echo") && series != EchoStep) {
			continue
		}
		var ratio string
		if limit := total.Operations[limitSeries[series]]; limit != nil {
			ratio = fmt.Sprintf("%.1fx / %.1fx", s.Latency.GetMilliseconds(50)/limit.Latency.GetMilliseconds(50),
				s.Latency.GetMilliseconds(99)/limit.Latency.GetMilliseconds(99))
		}
		var worst float64
		for _, window := range p.Windows {
			if windowStatistics := window.Operations[series]; windowStatistics != nil {
				worst = max(worst, windowStatistics.Latency.GetMilliseconds(99))
			}
		}
		// The requests for absent frames are counted with those for existing ones.
		requests := FormatLargest(p.RequestCounts[series], float64(total.GetCount(series, series+"_absent")), 0.05)
		rows = append(rows, fmt.Sprintf("%s | %s | %d | %s | %s | %s | %s | %s | %d | %s", p.Name, series, s.Count, total.FormatLatency(series),
			total.FormatLatency(limitSeries[series]), ratio, FormatNumber(worst), FormatNumber(s.Latency.GetMilliseconds(100)), s.ErrorCount,
			requests))
	}
	return rows
}

func (p *PhaseReport) formatSteps(total *Interval) (rows []string) {
	for _, series := range profiledSeries {
		profile := p.Profiles[series]
		if len(profile) == 0 {
			continue
		}
		tracedShare := float64(profile.SumPercentiles(0, 100).Count) / float64(total.GetCount(series))
		for index, sums := range []StepSums{profile.SumPercentiles(40, 60), profile.SumPercentiles(99, 100)} {
			count := float64(sums.Count)
			rows = append(rows, fmt.Sprintf("%s | %s | %.0f%% | %s | %.1f | %.0f%% | %s", p.Name, series, 100*tracedShare,
				[]string{"typical", "slowest"}[index], float64(sums.RoundCount)/count, 100*float64(sums.BusiestCount)/count,
				FormatLargest(sums.Steps, count*float64(time.Millisecond), 0.05)))
		}
	}
	return rows
}
