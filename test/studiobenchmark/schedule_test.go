package main

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTestSettings returns the defaults, which are the full size if there are 60 storage machines.
func newTestSettings(t *testing.T, storageCount int, arguments ...string) *settings {
	s, flags := newSettings()
	require.NoError(t, flags.Parse(append([]string{"--gateway-hosts", repeatLoopback(6), "--data-dir=data", "--output-dir=output",
		"--credentials=credentials", "--controller-hosts", repeatLoopback(3), "--storage-hosts", repeatLoopback(storageCount),
		"--generator-hosts", repeatLoopback(35)}, arguments...)))
	require.NoError(t, s.validate())
	return s
}

// countActiveFaults also requires that no process has two faults at offset.
func countActiveFaults(t *testing.T, faults []fault, offset time.Duration) map[faultKind]int {
	counts, isFaulty := map[faultKind]int{}, map[string]bool{}
	for _, f := range faults {
		if f.Start <= offset && offset < f.End {
			require.False(t, isFaulty[f.Process], "%s at %v", f.Process, offset)
			isFaulty[f.Process] = true
			counts[f.Kind]++
		}
	}
	return counts
}

func TestFullSizeSchedule(t *testing.T) {
	s := newTestSettings(t, 60, "--phases=faults:300s:1,rack-down:30s:1,controller-restart:10s:1")
	faults := s.planFaults()
	require.Equal(t, faults, s.planFaults(), "every machine must derive the same schedule")
	const start = time.Minute
	require.Empty(t, countActiveFaults(t, faults, start-1))
	for second := range 300 {
		expected := map[faultKind]int{faultDown: 6, faultPaused: 3, faultSlow: 3}
		if second >= 100 {
			expected[faultMachine] = 10
		}
		if second == 200 {
			expected[faultWiped] = 1
		}
		if second%60 >= 33 && second%60 < 43 {
			expected[faultDown]++ // a gateway
		}
		require.Equal(t, expected, countActiveFaults(t, faults, start+time.Duration(second)*time.Second), "second %d", second)
	}
	require.Equal(t, map[faultKind]int{faultRack: 40}, countActiveFaults(t, faults, start+300*time.Second))
	require.Empty(t, countActiveFaults(t, faults, start+330*time.Second))
	require.Contains(t, faults, fault{faultRestart, "controller-2", start + 330*time.Second, start + 330*time.Second})
}

func TestSmallestClusterHasOneFaultOfEachKind(t *testing.T) {
	for seed := range 20 {
		s := newTestSettings(t, 2, "--nodes-per-machine=5", "--gateway-hosts=", "--phases=faults:61s:1", "--seed", strconv.Itoa(seed))
		for second := range 61 {
			counts := countActiveFaults(t, s.planFaults(), time.Minute+time.Duration(second)*time.Second)
			require.Equal(t, []int{1, 1, 1}, []int{counts[faultDown], counts[faultPaused], counts[faultSlow]})
		}
	}
}

func TestEveryFaultHasOneMachineAndEveryServerItsOwnPorts(t *testing.T) {
	s := newTestSettings(t, 60)
	machineCounts, isUsed := map[string]int{}, map[int]bool{}
	usePorts := func(e endpoint) {
		require.False(t, isUsed[e.port] || isUsed[e.port+1], "port %d", e.port)
		isUsed[e.port], isUsed[e.port+1] = true, true
	}
	for _, r := range roles {
		for index := range s.hosts[r] {
			if r != roleGenerator {
				usePorts(s.getEndpoint(r, index))
			}
			for name := range newMachine(s, r, index).servers {
				machineCounts[name]++
			}
		}
	}
	for node := range s.countNodes() {
		usePorts(s.getNodeEndpoint(node))
	}
	for _, f := range s.planFaults() {
		require.Equal(t, 1, machineCounts[f.Process], f.Process)
	}
	require.Equal(t, 4, s.countProcessesPerGenerator())
}
