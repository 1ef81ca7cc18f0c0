package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/tools/bench"
)

// makeGeneratorReport returns one of 10, which finished a phase of 10 s after 10+index s, and had 100 reads and 100 writes.
func makeGeneratorReport(index int) *machineReport {
	phase := &bench.PhaseReport{
		Phase: bench.Phase{Name: "load", Duration: 10 * time.Second}, LastEnd: time.Duration(10+index) * time.Second,
		Windows: []bench.Interval{{DurationSeconds: 10, Operations: map[string]*bench.Statistics{"all": {Count: 200}, "put": {Count: 100}}}},
	}
	return &machineReport{
		Name: formatName("generator", index), Role: roleGenerator, Host: fmt.Sprint("host", index),
		Phases: []phaseUsage{{Counters: counters{timeTotal: 40, timeIdle: 4, timeStolen: 2 * float64(index)}}},
		Clients: &bench.ClientsReport{
			Format: 2, Window: 10 * time.Second, GeneratorCount: 10, GeneratorIndexes: []int{index}, Phases: []*bench.PhaseReport{phase},
		},
	}
}

func TestTablesFromTheMachinesReports(t *testing.T) {
	directory := t.TempDir()
	printTables := func(added *machineReport) (string, error) {
		require.NoError(t, added.writeFile(directory+"/"+added.Name))
		var text strings.Builder
		err := writeTables(&text, []string{directory})
		return text.String(), err
	}
	storage := &machineReport{Name: "storage-0", Role: roleStorage, Phases: []phaseUsage{{SocketCount: 7, Counters: counters{
		timeTotal: 40, timeUser: 10, timeSystem: 4, timeInterrupts: 2, timeDisk: 2, timeStolen: 4, timeIdle: 16, processTimePrefix + kindNode: 14,
		sentBytes: 2e7, requestsPrefix + "read" + requestsSuffix: 8000, requestsPrefix + "accept" + requestsSuffix: 10_000,
		durableSeconds: 5, durableCount: 10_000, ioStallSeconds: 3,
	}}}}
	storage.Recoveries = []recovery{{fault: fault{faultWiped, "node-3", 0, time.Second}, Event: eventRepaired, Duration: 9 * time.Second}}
	_, err := printTables(storage)
	require.ErrorContains(t, err, "no generator's report")
	for index := range 9 {
		_, err = printTables(makeGeneratorReport(index))
		require.ErrorContains(t, err, fmt.Sprintf("only %d of 10 generator processes", index+1))
	}
	last := makeGeneratorReport(9)
	text, err := printTables(last)
	require.NoError(t, err)
	for _, expected := range []string{
		"| load | generator machines | 10 | 14.0 | 18.0 | 19.0 | generator-9 (host9): idle 10%, withheld 45% |",
		"| After wiped: has no backlog | faults: 1 | | 9.00 | 9.00 | 9.00 | **Unfinished at the end:** node-3",
		"| load | storage | 25% | 15% | 5% | 5% | 10% | 40% | 30% | node 1.40 | 2.00 | 7 |",
		"| load | 8.00 | 10.0 | 7.00 | 0.50 | accept 5.00, read 4.00 |",
	} {
		require.Contains(t, text, expected)
	}

	last.Clients.WrongAnswerCount, last.Failure = 1, "gateway-9 is not running"
	_, err = printTables(last)
	require.ErrorContains(t, err, "1 answers were wrong")
	require.ErrorContains(t, err, "gateway-9 is not running")
	last.StartTime = time.Now()
	_, err = printTables(last)
	require.ErrorContains(t, err, "another run")
}
