package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/tools/bench"
)

// results holds the reports of one run.
type results struct {
	machines map[role][]*machineReport
	clients  bench.ClientsReport
}

// writeTables prints Markdown. It fails after a wrong answer, a missing generator, or the failure of a machine.
func writeTables(output io.Writer, directories []string) error {
	reports, err := readReports(directories)
	if err != nil {
		return err
	}
	r := &results{machines: map[role][]*machineReport{}}
	for _, report := range reports {
		r.machines[report.Role] = append(r.machines[report.Role], report)
		if report.Failure != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", report.Name, report.Failure))
		}
		if report.Clients != nil {
			err = errors.Join(err, r.clients.Merge(report.Clients))
		}
	}
	if count := len(r.clients.GeneratorIndexes); count == 0 {
		return errors.Join(err, fmt.Errorf("no generator's report is below %v", directories))
	} else if count < r.clients.GeneratorCount {
		err = errors.Join(err, fmt.Errorf("only %d of %d generator processes have a report", count, r.clients.GeneratorCount))
	}
	fmt.Fprintf(output, "# Studio benchmark\n\nReports of %d controller, %d storage, %d gateway and %d generator machines.\n",
		len(r.machines[roleController]), len(r.machines[roleStorage]), len(r.machines[roleGateway]), len(r.machines[roleGenerator]))
	err = errors.Join(err, r.clients.WriteText(output), r.clients.CheckAnswers())
	r.writeCompletions(output)
	r.writeSlowestMachines(output)
	r.writeShares(output)
	r.writeNodeWork(output)
	return err
}

// sample is a value of one machine or node. Its note describes that one.
type sample struct {
	value float64
	note  string
}

// formatSpread returns the cells for 50%, 90%, the last, and the last one's note.
func formatSpread(samples []sample) string {
	if len(samples) == 0 {
		return " | | | "
	}
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	format := func(share float64) string {
		return bench.FormatNumber(samples[int(math.Ceil(share*float64(len(samples))))-1].value)
	}
	return fmt.Sprintf("%s | %s | %s | %s", format(0.5), format(0.9), format(1), samples[len(samples)-1].note)
}

// describeMachine gives the facts that tell a slower machine from a busier one.
func describeMachine(report *machineReport, phaseIndex int) string {
	c := report.getUsage(phaseIndex).Counters
	return fmt.Sprintf("%s (%s): idle %s, withheld %s", report.Name, report.Host, c.formatShare(c[timeIdle]), c.formatShare(c[timeStolen]))
}

func (c counters) formatShare(seconds float64) string {
	return fmt.Sprintf("%.0f%%", 100*seconds/max(c[timeTotal], 1e-9))
}

func (r *results) listGenerators() []*machineReport {
	return slices.DeleteFunc(slices.Clone(r.machines[roleGenerator]), func(m *machineReport) bool { return m.Clients == nil })
}

func (r *results) findPhaseIndex(offset time.Duration) int {
	return slices.IndexFunc(r.clients.Phases, func(p *bench.PhaseReport) bool { return offset < p.Offset+p.Duration })
}

func (r *results) writeCompletions(output io.Writer) {
	var allocations, keys []sample
	for _, m := range r.listGenerators() {
		if m.SetUp != nil {
			allocations, keys = append(allocations, sample{m.SetUp.AllocationSeconds, m.Name}), append(keys, sample{m.SetUp.KeySeconds, m.Name})
		}
	}
	getStartSeconds := func(percentile float64) string {
		return bench.FormatNumber(r.clients.StartOffsets.GetMilliseconds(percentile) / 1000)
	}
	rows := []string{
		"Creating the allocations | generator machines | | " + formatSpread(allocations),
		"Creating the keys | generator machines | | " + formatSpread(keys),
		fmt.Sprintf("The first save is stored | clients | %g | %s | %s | %s | The starts are spread over that time",
			r.clients.Phases[0].Duration.Seconds(), getStartSeconds(50), getStartSeconds(90), getStartSeconds(100)),
	}
	for index, phase := range r.clients.Phases {
		var samples []sample
		for _, m := range r.listGenerators() {
			samples = append(samples, sample{max(m.Clients.Phases[index].LastEnd-phase.Offset, 0).Seconds(), describeMachine(m, index)})
		}
		rows = append(rows, fmt.Sprintf("%s | generator machines | %g | %s", phase.Name, phase.Duration.Seconds(), formatSpread(samples)))
	}
	recoveries := map[string][]sample{}
	for _, m := range slices.Concat(r.machines[roleStorage], r.machines[roleController]) {
		for _, recovered := range m.Recoveries {
			note := fmt.Sprintf("%s, after a fault of %g s", recovered.Process, (recovered.End - recovered.Start).Round(time.Second).Seconds())
			if index := r.findPhaseIndex(recovered.End); index >= 0 {
				note += ", on " + describeMachine(m, index)
			}
			if !recovered.IsFinished {
				note = "**Unfinished at the end:** " + note
			}
			name := fmt.Sprintf("After %s: %s", recovered.Kind, recovered.Event)
			recoveries[name] = append(recoveries[name], sample{recovered.Duration.Seconds(), note})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(recoveries)) {
		rows = append(rows, fmt.Sprintf("%s | faults: %d | | %s", name, len(recoveries[name]), formatSpread(recoveries[name])))
	}
	bench.WriteTable(output, "Completion", "Seconds from the start of a phase, or from the end of a fault. A machine has finished a phase "+
		"when the last operation that was due in it has ended, so the limit is the phase's length. Backlogs are sampled each second.",
		"Step | Of | Limit | 50% | 90% | Last | The last one", rows)
}

func getP99(interval *bench.Interval, series string) float64 {
	if statistics := interval.Operations[series]; statistics != nil {
		return statistics.Latency.GetMilliseconds(99)
	}
	return 0
}

// sumRequests returns the nodes' requests by kind, and their total.
func (c counters) sumRequests() (byKind counters, total float64) {
	byKind = counters{}
	for name, value := range c {
		if kind, isRequest := strings.CutPrefix(name, requestsPrefix); isRequest {
			byKind[strings.TrimSuffix(kind, requestsSuffix)], total = value, total+value
		}
	}
	return byKind, total
}

func (r *results) writeSlowestMachines(output io.Writer) {
	var rows []string
	for index, phase := range r.clients.Phases {
		var saves, loads, syncs []sample
		for _, m := range r.listGenerators() {
			if total := m.Clients.Phases[index].SumWindows(); total.GetCount("put") > 0 {
				note := fmt.Sprintf("%s, p99 of its echoes %s ms", describeMachine(m, index), bench.FormatNumber(getP99(total, bench.EchoSave)))
				saves = append(saves, sample{getP99(total, "put"), note})
			}
		}
		for _, m := range r.machines[roleStorage] {
			c := m.getUsage(index).Counters
			_, requestCount := c.sumRequests()
			loads = append(loads, sample{requestCount / phase.Duration.Seconds(), describeMachine(m, index)})
			syncs = append(syncs, sample{c.getDurableMilliseconds(), describeMachine(m, index)})
		}
		if len(saves) > 0 {
			rows = append(rows, phase.Name+" | p99 of a generator machine's saves, ms | "+formatSpread(saves))
		}
		rows = append(rows, phase.Name+" | Requests/s of a storage machine | "+formatSpread(loads),
			phase.Name+" | Its mean time until a write is durable, ms | "+formatSpread(syncs))
	}
	bench.WriteTable(output, "The slowest machines", "Slow echoes or withheld time show a slower machine, and many requests show more work. "+
		"The table of steps shows what the slowest operations waited for.", "Phase | Measure | 50% | 90% | Highest | The highest one", rows)
}

func (c counters) getDurableMilliseconds() float64 {
	return 1000 * c[durableSeconds] / max(c[durableCount], 1)
}

func (r *results) sumUsage(machineRole role, phaseIndex int) (sum counters, socketCount int) {
	sum = counters{}
	for _, m := range r.machines[machineRole] {
		sum.addCounters(m.getUsage(phaseIndex).Counters)
		socketCount += m.getUsage(phaseIndex).SocketCount
	}
	return sum, socketCount
}

func (r *results) writeShares(output io.Writer) {
	var rows []string
	for index, phase := range r.clients.Phases {
		for _, machineRole := range roles {
			c, socketCount := r.sumUsage(machineRole, index)
			seconds, machineCount := phase.Duration.Seconds(), max(len(r.machines[machineRole]), 1)
			cores := map[string]float64{}
			for name, value := range c {
				if kind, isProcess := strings.CutPrefix(name, processTimePrefix); isProcess {
					cores[kind] = value
				}
			}
			sending := c[timeSystem] + c[timeInterrupts]
			other := max(c[timeTotal]-c[timeUser]-sending-c[timeDisk]-c[timeStolen]-c[timeIdle], 0)
			rows = append(rows, fmt.Sprintf("%s | %s | %s | %s | %s | %s | %s | %s | %.0f%% | %s | %s | %d", phase.Name, machineRole,
				c.formatShare(c[timeUser]), c.formatShare(sending), c.formatShare(other), c.formatShare(c[timeDisk]), c.formatShare(c[timeStolen]),
				c.formatShare(c[timeIdle]), 100*c[ioStallSeconds]/seconds/float64(machineCount), bench.FormatLargest(cores, seconds, 0),
				bench.FormatNumber(c[sentBytes]/seconds/1e6/float64(machineCount)), socketCount/machineCount))
		}
	}
	bench.WriteTable(output, "Where the machines' time went", "Shares of all cores of a role. Computing is the user time of the role's "+
		"servers and clients. Sending is their system time, which includes calls on files, and the machine's interrupts. "+
		"Other programs include mounts, tunnels and, if they share the machine, the other roles. "+
		"Disk counts only idle cores, so the share of the time in which any task waited for a disk follows. "+
		"The last two columns are for one machine.",
		"Phase | Role | Computing | Sending | Other programs | Disk | Withheld by the host | Waiting for messages | A task waited for a disk | "+
			"Cores | MB/s sent | Sockets", rows)
}

var (
	readKinds  = []string{"read", "fetch_fragments"}
	writeKinds = []string{"prepare", "accept", "certify", "commit", "stage", "check_stripes", "write", "probe", "recover"}
	// writeSeries do not overlap.
	writeSeries = []string{"put", "delete", "put_frame", bench.SeriesFirstSave, "mount_put", "mount_delete", "mount_put_frame"}
)

func (r *results) writeNodeWork(output io.Writer) {
	var rows []string
	for index, phase := range r.clients.Phases {
		c, _ := r.sumUsage(roleStorage, index)
		total := phase.SumWindows()
		operationCount, writeCount := float64(max(total.GetCount("all"), 1)), float64(total.GetCount(writeSeries...))
		byKind, _ := c.sumRequests()
		formatRatio := func(kinds []string, count float64) string {
			var sum float64
			for _, kind := range kinds {
				sum += byKind[kind]
			}
			if count < operationCount/100 {
				return ""
			}
			return bench.FormatNumber(sum / count)
		}
		rows = append(rows, fmt.Sprintf("%s | %s | %s | %s | %s | %s", phase.Name, formatRatio(readKinds, operationCount-writeCount),
			formatRatio(writeKinds, writeCount), bench.FormatNumber(1000*c[processTimePrefix+kindNode]/operationCount),
			bench.FormatNumber(c.getDurableMilliseconds()), bench.FormatLargest(byKind, operationCount, 0.01)))
	}
	bench.WriteTable(output, "The nodes' work", "By the nodes' own counters, so with the requests of homes and of repair. "+
		"The least is 6 requests for a read and 10 for a write. The sync is the mean time from a write request to its durability.",
		"Phase | Requests for a read | For a write | CPU for an operation, ms | Sync, ms | Requests for an operation", rows)
}
