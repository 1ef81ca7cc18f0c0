package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

type faultKind string

const (
	faultDown   faultKind = "down"
	faultPaused faultKind = "paused"
	// faultSlow lets a node run for 10 ms of every 60.
	faultSlow faultKind = "slow"
	// faultWiped restarts a node with an empty disk.
	faultWiped   faultKind = "wiped"
	faultMachine faultKind = "machine-down"
	faultRack    faultKind = "rack-down"
	faultRestart faultKind = "restart"
)

const (
	faultChangeInterval = 5 * time.Second
	wipedDownTime       = time.Second
	// A gateway is killed at firstGatewayFault into the phase, and after each gatewayFaultInterval.
	firstGatewayFault    = 33 * time.Second
	gatewayFaultInterval = time.Minute
	gatewayDownTime      = 10 * time.Second
)

// fault applies to one process. Its times count from the start time.
type fault struct {
	Kind    faultKind     `json:"kind"`
	Process string        `json:"process"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
}

// planFaults returns the faults of all machines. It depends only on settings that they share.
func (s *settings) planFaults() (faults []fault) {
	random, start := rand.New(rand.NewPCG(s.seed, 0)), time.Duration(0)
	for _, phase := range s.listPhases() {
		end := start + phase.Duration
		switch phase.Name {
		case phaseFaults:
			faults = slices.Concat(faults, s.planNodeFaults(random, start, end), s.planGatewayFaults(start, end))
		case phaseRackDown:
			for node := range s.countNodes() {
				if s.getRack(node/s.nodesPerMachine) == 0 {
					faults = append(faults, fault{faultRack, formatName(kindNode, node), start, end})
				}
			}
		case phaseControllerRestart:
			for index := range s.hosts[roleController] {
				faults = append(faults, fault{faultRestart, formatName(kindController, index), start, start})
			}
		}
		start = end
	}
	return faults
}

// planNodeFaults keeps 1% of the nodes down, 0.5% paused and 0.5% slow, and at least one of each, and moves one fault in each
// interval. The last machine is lost after a third of the time, and a node is wiped after two thirds.
func (s *settings) planNodeFaults(random *rand.Rand, start, end time.Duration) (faults []fault) {
	var kinds []faultKind
	for index := range max(1, s.countNodes()/100) {
		if kinds = append(kinds, faultDown); index < max(1, s.countNodes()/200) {
			kinds = append(kinds, faultPaused, faultSlow)
		}
	}
	eligibleCount := s.countNodes() - s.nodesPerMachine
	// addFault draws a node that has no fault at that time, and has not been wiped.
	addFault := func(kind faultKind, faultStart, faultEnd time.Duration) {
		for {
			name := formatName(kindNode, random.IntN(eligibleCount))
			if !slices.ContainsFunc(faults, func(f fault) bool { return f.Process == name && (f.End >= faultStart || f.Kind == faultWiped) }) {
				faults = append(faults, fault{kind, name, faultStart, min(faultEnd, end)})
				return
			}
		}
	}
	cycle := time.Duration(len(kinds)) * faultChangeInterval
	for index, kind := range kinds {
		addFault(kind, start, start+time.Duration(index+1)*faultChangeInterval)
	}
	wipedAt, isWiped := start+(end-start)*2/3, false
	for index, changeAt := 0, start+faultChangeInterval; changeAt < end || !isWiped; index, changeAt = index+1, changeAt+faultChangeInterval {
		if !isWiped && changeAt >= wipedAt {
			addFault(faultWiped, wipedAt, wipedAt+wipedDownTime)
			isWiped = true
		}
		if changeAt < end {
			addFault(kinds[index%len(kinds)], changeAt, changeAt+cycle)
		}
	}
	for node := eligibleCount; node < s.countNodes(); node++ {
		faults = append(faults, fault{faultMachine, formatName(kindNode, node), start + (end-start)/3, end})
	}
	return faults
}

func (s *settings) planGatewayFaults(start, end time.Duration) (faults []fault) {
	for killAt := start + firstGatewayFault; len(s.hosts[roleGateway]) > 0 && killAt < end; killAt += gatewayFaultInterval {
		name := formatName(kindGateway, len(faults)%len(s.hosts[roleGateway]))
		faults = append(faults, fault{faultDown, name, killAt, min(killAt+gatewayDownTime, end)})
	}
	return faults
}
