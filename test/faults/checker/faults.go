package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

// interval is a closed range of times.
type interval struct{ start, end int64 }

func makeInterval(period record.Period) interval { return interval{period.Begun, period.Ended} }

func (i interval) isWithin(other interval) bool { return other.start <= i.start && i.end <= other.end }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) extendBack(duration time.Duration) interval {
	return interval{i.start - int64(duration), i.end}
}

// faultIndex answers which faults may have held at a time, and which certainly did. It is immutable.
type faultIndex struct {
	*record.Timeline
	// outages is indexed by process.
	outages map[string][]*record.Outage
	// quorumLosses and bareQuorums are the times at which more than 3, and at least 3, nodes were certainly out.
	quorumLosses, bareQuorums []interval
}

func newFaultIndex(timeline *record.Timeline) *faultIndex {
	f := &faultIndex{Timeline: timeline, outages: map[string][]*record.Outage{}}
	for _, outage := range timeline.Outages {
		f.outages[outage.Process] = append(f.outages[outage.Process], outage)
	}
	f.quorumLosses, f.bareQuorums = f.findCertainOutages(toleratedCount+1), f.findCertainOutages(toleratedCount)
	return f
}

// findCertainOutages returns the maximal intervals in which at least nodeCount nodes were out for every process.
// A partial partition does not count, because a write may be forwarded to a gateway that has a quorum.
// Nor does an outage during a change of members, because its node may be no member.
func (f *faultIndex) findCertainOutages(nodeCount int) (intervals []interval) {
	var outages []*record.Outage
	var times []int64
	for _, node := range f.Nodes {
		for _, outage := range f.outages[node] {
			if isTotal(outage) && !f.isMembershipChanging(interval{outage.Injected, outage.Healing}) {
				outages, times = append(outages, outage), append(times, outage.Injected, outage.Healing)
			}
		}
	}
	slices.Sort(times)
	isOpen := false
	for _, now := range times {
		isOut := map[string]bool{}
		for _, outage := range outages {
			if outage.Injected <= now && now < outage.Healing {
				isOut[outage.Process] = true
			}
		}
		if isOpen {
			intervals[len(intervals)-1].end = now
		} else if len(isOut) >= nodeCount {
			intervals = append(intervals, interval{now, now})
		}
		isOpen = len(isOut) >= nodeCount
	}
	return intervals
}

func isDataLoss(outage *record.Outage) bool {
	return outage.Kind == record.OutageWipe || outage.Kind == record.OutageOldDisk
}

// GetReconnectTime returns the time from which clients must be able to use the process of outage again.
func GetReconnectTime(outage *record.Outage) int64 {
	end := outage.Recovered + int64(ReconnectDelay)
	if outage.Kind == record.OutagePartition {
		// TCP doubles its retransmission timeout, so a connection can stay silent for as long again as it was cut.
		end += outage.Recovered - outage.Begun
	}
	return end
}

// mayBeImpaired reports whether caller may have been unable to use process at some time in period.
func (f *faultIndex) mayBeImpaired(process, caller string, period interval, needsFragments bool) bool {
	return slices.ContainsFunc(f.outages[process], func(outage *record.Outage) bool {
		return outage.Begun <= period.end && period.start <= GetReconnectTime(outage) &&
			(needsFragments || !isDataLoss(outage)) && (len(outage.Peers) == 0 || slices.Contains(outage.Peers, caller))
	})
}

// mayHaveFailedCaller reports whether a fault of the client, of its gateway or between them can explain a failure in period.
func (f *faultIndex) mayHaveFailedCaller(operation *record.Operation, period interval) bool {
	return f.mayBeImpaired(operation.Client, operation.Client, period, false) ||
		f.mayBeImpaired(operation.Request.Gateway, operation.Client, period, false)
}

// getCaller returns the process that calls the nodes for operation.
func getCaller(operation *record.Operation) string {
	return cmp.Or(operation.Request.Gateway, operation.Client)
}

func (f *faultIndex) listImpaired(processes []string, caller string, period interval, needsFragments bool) (impaired []string) {
	for _, process := range processes {
		if f.mayBeImpaired(process, caller, period, needsFragments) {
			impaired = append(impaired, process)
		}
	}
	return impaired
}

// mayLackControllers reports whether the caller of operation may have had no controller in period. One fault can cause an election.
func (f *faultIndex) mayLackControllers(operation *record.Operation, period interval) bool {
	return len(f.listImpaired(f.Controllers, getCaller(operation), period, true)) > 0
}

func (f *faultIndex) mayLackControllerQuorum(period interval) bool {
	return 2*len(f.listImpaired(f.Controllers, "", period, true)) > len(f.Controllers)
}

// mayLackLeader reports whether a process may have had no leading controller in period.
// With a quorum, that ends newLeaderDelay after one controller has failed for all processes.
func (f *faultIndex) mayLackLeader(period interval) bool {
	return f.mayLackControllerQuorum(period) || slices.ContainsFunc(f.Outages, func(outage *record.Outage) bool {
		isSettled := isTotal(outage) && period.isWithin(interval{outage.Injected + int64(newLeaderDelay), outage.Healing})
		return slices.Contains(f.Controllers, outage.Process) && period.overlaps(interval{outage.Begun, GetReconnectTime(outage)}) && !isSettled
	})
}

func (f *faultIndex) countImpairedNodes(operation *record.Operation, period interval, needsFragments bool) int {
	count := len(f.listImpaired(f.Nodes, getCaller(operation), period, needsFragments))
	// A member that is handing over its slot stays stopped until a controller names its successor.
	if f.isMembershipChanging(period) && f.mayLackControllers(operation, period) && f.mayLackLeader(period) {
		count++
	}
	return count
}

func (f *faultIndex) isMembershipChanging(period interval) bool {
	return slices.ContainsFunc(f.MembershipChanges, func(change record.Period) bool { return period.overlaps(makeInterval(change)) })
}

// isTotal reports whether no process can reach that of outage while it holds.
func isTotal(outage *record.Outage) bool { return len(outage.Peers) == 0 && !isDataLoss(outage) }

// isExempt reports whether outage is a partition that caller is not subject to.
func isExempt(caller string, outage *record.Outage) bool {
	return caller == record.ScriptClient && outage.Kind == record.OutagePartition
}

// mayBypassPartition reports whether caller may have reached a node in period that no other process could.
func (f *faultIndex) mayBypassPartition(caller string, period interval) bool {
	return caller == record.ScriptClient && slices.ContainsFunc(f.Outages, func(outage *record.Outage) bool {
		return isExempt(caller, outage) && period.overlaps(interval{outage.Begun, outage.Recovered})
	})
}

// isCertainlyOut reports whether one outage kept process from caller throughout period.
func (f *faultIndex) isCertainlyOut(process, caller string, period interval) bool {
	return slices.ContainsFunc(f.outages[process], func(outage *record.Outage) bool {
		return isTotal(outage) && !isExempt(caller, outage) && period.isWithin(interval{outage.Injected, outage.Healing})
	})
}
