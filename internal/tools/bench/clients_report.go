package bench

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// The series of a ClientsReport besides the operations' names, the echoes and "all".
const (
	// SeriesFirstAnswer lasts from a client's start, through its login, to the answer of its first stat.
	SeriesFirstAnswer = "first_answer"
	SeriesFirstSave   = "first_put"
	// SeriesDirectSave and SeriesHomeSave divide the series "put" by whether the client forwarded the write to a home.
	SeriesDirectSave = "put_direct"
	SeriesHomeSave   = "put_via_home"

	frameSuffix = "_frame"
	mountPrefix = "mount_"
)

// profiledSeries omits those whose steps are like another's, because profiles are much of a report's size.
var profiledSeries = []string{SeriesFirstAnswer, SeriesFirstSave, "get", SeriesDirectSave, SeriesHomeSave, "get_frame", "put_frame"}

const (
	clientsReportFormat = 2
	// busiestAllocationCount allocations have about 15% of the clients at full size.
	busiestAllocationCount = 3
	maxErrorKindCount      = 20
	bucketsPerDoubling     = 4
)

// ClientsReport holds the results of one generator of independent clients, or of several after Merge.
type ClientsReport struct {
	Format           int           `json:"format"`
	RunID            string        `json:"run_id"`
	StartTime        time.Time     `json:"start_time"`
	Window           time.Duration `json:"window_ns"`
	ClientCount      int           `json:"client_count"`
	MountCount       int           `json:"mount_count"`
	GeneratorCount   int           `json:"generator_count"`
	GeneratorIndexes []int         `json:"generator_indexes"`

	Phases []*PhaseReport `json:"phases"`
	// StartOffsets has, for each client, the time from StartTime to the end of its first save.
	StartOffsets Histogram `json:"start_offsets"`
	// Failures also covers the final listing of each client's directory.
	Failures
}

// PhaseReport describes the operations that were due in a phase.
type PhaseReport struct {
	Phase
	// Offset and LastEnd count from ClientsReport.StartTime. LastEnd is when the last of the operations ended.
	Offset  time.Duration `json:"offset_ns"`
	LastEnd time.Duration `json:"last_end_ns"`
	Windows []Interval    `json:"windows"`
	// Profiles has the steps of the traced operations, by series.
	Profiles map[string]Profile `json:"profiles"`
	// RequestCounts has the requests that the clients sent, by series and then by kind.
	RequestCounts map[string]map[string]int64 `json:"request_counts"`
	// ErrorCounts is by message, without digits.
	ErrorCounts map[string]int64 `json:"error_counts,omitempty"`
}

// Profile holds StepSums by the logarithm of the latency, so that the steps of any range of percentiles survive a merge.
type Profile map[int]*StepSums

// StepSums are sums over operations.
type StepSums struct {
	Count int64 `json:"count"`
	// BusiestCount counts the operations in the busiest allocations.
	BusiestCount int64                    `json:"busiest_count"`
	RoundCount   int64                    `json:"round_count"`
	Steps        map[string]time.Duration `json:"steps_ns"`
}

func (s *StepSums) addSums(other *StepSums) {
	s.Count += other.Count
	s.BusiestCount += other.BusiestCount
	s.RoundCount += other.RoundCount
	addCounts(&s.Steps, other.Steps)
}

// SumPercentiles returns the sums of the buckets that have an operation between two percentiles of the latency.
func (p Profile) SumPercentiles(low, high float64) (sums StepSums) {
	var total, rank int64
	for _, bucket := range p {
		total += bucket.Count
	}
	for _, index := range slices.Sorted(maps.Keys(p)) {
		if float64(rank) < high/100*float64(total) && float64(rank+p[index].Count) > low/100*float64(total) {
			sums.addSums(p[index])
		}
		rank += p[index].Count
	}
	return sums
}

func (p *PhaseReport) addSteps(series string, bucket int, sums *StepSums) {
	if p.Profiles[series] == nil {
		p.Profiles[series] = Profile{}
	}
	if p.Profiles[series][bucket] == nil {
		p.Profiles[series][bucket] = new(StepSums)
	}
	p.Profiles[series][bucket].addSums(sums)
}

func (p *PhaseReport) addRequests(series string, counts map[string]int64) {
	sums := p.RequestCounts[series]
	addCounts(&sums, counts)
	p.RequestCounts[series] = sums
}

// SumWindows returns the statistics of the whole phase.
func (p *PhaseReport) SumWindows() *Interval {
	total := &Interval{StartSeconds: p.Offset.Seconds(), DurationSeconds: p.Duration.Seconds()}
	for _, window := range p.Windows {
		for name, statistics := range window.Operations {
			total.add(name, statistics, window.DurationSeconds/total.DurationSeconds)
		}
	}
	return total
}

// IsClientsReport reports whether the field "format" of a JSON report is that of a ClientsReport.
func IsClientsReport(format int) bool { return format == clientsReportFormat }

// Merge adds the report of other generators of the same run. r may be the zero value.
func (r *ClientsReport) Merge(other *ClientsReport) error {
	if !IsClientsReport(other.Format) || other.Window <= 0 || slices.Contains(other.Phases, nil) {
		return fmt.Errorf("not a report of independent clients: format is %d, expected %d", other.Format, clientsReportFormat)
	}
	if r.Format == 0 {
		*r = ClientsReport{
			Format: other.Format, RunID: other.RunID, StartTime: other.StartTime, Window: other.Window,
			ClientCount: other.ClientCount, MountCount: other.MountCount, GeneratorCount: other.GeneratorCount,
		}
		for _, phase := range other.Phases {
			r.appendPhase(phase.Phase)
		}
	}
	isSamePhase := func(a, b *PhaseReport) bool { return a.Phase == b.Phase && len(a.Windows) == len(b.Windows) }
	if r.RunID != other.RunID || !r.StartTime.Equal(other.StartTime) || !slices.EqualFunc(r.Phases, other.Phases, isSamePhase) {
		return errors.New("report differs from the first in run ID, start time, phases or window")
	}
	for _, index := range other.GeneratorIndexes {
		if slices.Contains(r.GeneratorIndexes, index) {
			return fmt.Errorf("report repeats generator %d", index)
		}
	}
	r.GeneratorIndexes = append(r.GeneratorIndexes, other.GeneratorIndexes...)
	r.StartOffsets.mergeHistogram(&other.StartOffsets)
	r.mergeFailures(&other.Failures)
	for index, phase := range r.Phases {
		phase.mergePhase(other.Phases[index])
	}
	return nil
}

func (p *PhaseReport) mergePhase(other *PhaseReport) {
	p.LastEnd = max(p.LastEnd, other.LastEnd)
	for index, window := range other.Windows {
		for name, statistics := range window.Operations {
			p.Windows[index].add(name, statistics, 1)
		}
	}
	for series, profile := range other.Profiles {
		for bucket, sums := range profile {
			p.addSteps(series, bucket, sums)
		}
	}
	for series, counts := range other.RequestCounts {
		p.addRequests(series, counts)
	}
	addCounts(&p.ErrorCounts, other.ErrorCounts)
}

func (r *ClientsReport) appendPhase(phase Phase) {
	var offset time.Duration
	for _, earlier := range r.Phases {
		offset += earlier.Duration
	}
	r.Phases = append(r.Phases, &PhaseReport{
		Phase: phase, Offset: offset, Windows: makeWindows(offset, offset+phase.Duration, r.Window),
		Profiles: map[string]Profile{}, RequestCounts: map[string]map[string]int64{},
	})
}

// findWindow returns nil for a time after the last phase.
func (r *ClientsReport) findWindow(instant time.Time) (*PhaseReport, *Interval) {
	for _, phase := range r.Phases {
		if offset := max(instant.Sub(r.StartTime)-phase.Offset, 0); offset < phase.Duration {
			return phase, &phase.Windows[offset/r.Window]
		}
	}
	return nil, nil
}

// clientsRecorder builds a ClientsReport from concurrent tasks.
type clientsRecorder struct {
	timeout time.Duration

	mutex  sync.Mutex
	report *ClientsReport
}

func newClientsRecorder(base *Config, config *ClientsConfig) *clientsRecorder {
	report := &ClientsReport{
		Format: clientsReportFormat, RunID: base.RunID, StartTime: base.StartTime, Window: base.Window, ClientCount: config.ClientCount,
		MountCount: config.MountCount, GeneratorCount: base.GeneratorCount, GeneratorIndexes: []int{base.GeneratorIndex},
	}
	for _, phase := range config.ListPhases(base) {
		report.appendPhase(phase)
	}
	return &clientsRecorder{timeout: base.Timeout, report: report}
}

func (r *clientsRecorder) recordUntimed(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.countFailure(err)
}

func (r *clientsRecorder) recordStart() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.StartOffsets.recordDuration(time.Since(r.report.StartTime))
}

// recordEcho counts no failure of the run, because an echo does not involve the cluster.
func (r *clientsRecorder) recordEcho(series string, due time.Time, err error) {
	latency, class := time.Since(due), outcomeSuccess
	if err != nil {
		class = outcomeError
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, window := r.report.findWindow(due); window != nil {
		window.getStatistics(series).addOutcome(outcome{}, class, latency, r.timeout)
	}
}

func (r *clientsRecorder) recordRequests(t task, counts map[string]int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if phase, _ := r.report.findWindow(t.due); phase != nil && len(counts) > 0 {
		phase.addRequests(t.series, counts)
	}
}

// variableTextPattern matches what differs between errors of one cause: paths, quoted names and numbers.
var variableTextPattern = regexp.MustCompile(`"[^"]*"|\S*/\S*|[0-9][0-9a-f.]*`)

// recordTask records an operation that ends now.
func (r *clientsRecorder) recordTask(t task, result outcome, traced *trace) {
	endTime, series := time.Now(), []string{allOperations, t.series}
	if t.series == Put.String() && traced.isForwarded {
		series = append(series, SeriesHomeSave)
	} else if t.series == Put.String() {
		series = append(series, SeriesDirectSave)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	class, latency := r.report.countFailure(result.err), endTime.Sub(t.due)
	phase, window := r.report.findWindow(t.due)
	_, endWindow := r.report.findWindow(endTime)
	if phase == nil {
		return
	}
	phase.LastEnd = max(phase.LastEnd, endTime.Sub(r.report.StartTime))
	// A get may overtake the frame's first put, and would make the gets of existing frames seem faster.
	if result.isAbsent && strings.HasSuffix(t.series, frameSuffix) {
		series[1] += "_absent"
	}
	for _, name := range series {
		window.getStatistics(name).addOutcome(result, class, latency, r.timeout)
		if class == outcomeSuccess && endWindow != nil {
			ended := endWindow.getStatistics(name)
			ended.OperationsPerSecond += 1 / endWindow.DurationSeconds
			ended.MiBPerSecond += float64(result.byteCount) / (1 << 20) / endWindow.DurationSeconds
		}
	}
	if class == outcomeError {
		message := fmt.Sprintf("%.200s", variableTextPattern.ReplaceAllString(result.err.Error(), "_"))
		if t.target.allocation < busiestAllocationCount {
			message = fmt.Sprintf("in the %d busiest allocations: %s", busiestAllocationCount, message)
		}
		if phase.ErrorCounts[message] == 0 && len(phase.ErrorCounts) >= maxErrorKindCount {
			message = "other"
		}
		addCounts(&phase.ErrorCounts, map[string]int64{message: 1})
	}
	if traced.steps != nil && slices.Contains(profiledSeries, series[len(series)-1]) {
		sums := &StepSums{Count: 1, RoundCount: int64(traced.roundCount), Steps: traced.steps}
		if t.target.allocation < busiestAllocationCount {
			sums.BusiestCount = 1
		}
		phase.addSteps(series[len(series)-1], int(bucketsPerDoubling*math.Log2(float64(latency.Microseconds()+1))), sums)
	}
}
