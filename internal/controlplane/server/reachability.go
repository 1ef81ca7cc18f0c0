package server

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// reachability merges the probes of the nodes and the gateways. A report shows only that
// a node reaches the controllers, whereas a save needs connections to its advertised address.
type reachability struct {
	// failures maps a node to the error that each of its observers got, by the observer's name.
	failures  map[cluster.NodeID]map[string]string
	isReached map[cluster.NodeID]bool
	// failuresByGateway has, for each gateway that reported, the nodes that it cannot reach.
	failuresByGateway []map[cluster.NodeID]bool
}

// newReachability takes the round of confirmProbes.
func newReachability(view *topology, confirmation *round, gatewayReports map[string]api.GatewayReport) *reachability {
	r := &reachability{failures: map[cluster.NodeID]map[string]string{}, isReached: map[cluster.NodeID]bool{}}
	probesByObserver := map[string][]api.Probe{}
	for id, report := range confirmation.reports {
		probesByObserver["node "+view.nodes[id].Name] = report.Probes
		for _, probe := range report.Probes {
			r.isReached[probe.Node] = r.isReached[probe.Node] || probe.Error == ""
		}
	}
	for name, report := range gatewayReports {
		probesByObserver["gateway "+name] = report.Probes
		isFailed := map[cluster.NodeID]bool{}
		for _, probe := range report.Probes {
			isFailed[probe.Node] = r.isFailure(probe)
		}
		r.failuresByGateway = append(r.failuresByGateway, isFailed)
	}
	for observer, probes := range probesByObserver {
		for _, probe := range probes {
			r.addProbe(observer, probe)
		}
	}
	return r
}

// isFailure ignores a short timeout if another peer has reached the node, because load on the prober also causes one.
func (r *reachability) isFailure(probe api.Probe) bool {
	isRefuted := probe.IsInconclusive && r.isReached[probe.Node]
	return probe.Error != "" && !isRefuted
}

func (r *reachability) addProbe(observer string, probe api.Probe) {
	if !r.isFailure(probe) {
		return
	}
	if r.failures[probe.Node] == nil {
		r.failures[probe.Node] = map[string]string{}
	}
	r.failures[probe.Node][observer] = probe.Error
}

// isIsolated reports whether a probe of the node has failed, and none of its peers has reached it.
func (r *reachability) isIsolated(id cluster.NodeID) bool {
	return len(r.failures[id]) > 0 && !r.isReached[id]
}

// isCutOffFromGateways reports whether gateways have reported, and each of them fails to reach the node.
func (r *reachability) isCutOffFromGateways(id cluster.NodeID) bool {
	isReached := slices.ContainsFunc(r.failuresByGateway, func(isFailed map[cluster.NodeID]bool) bool { return !isFailed[id] })
	return len(r.failuresByGateway) > 0 && !isReached
}

// selectUsable returns the candidates that the worst gateway reaches, and those that the best one reaches.
// Neither set has an isolated member.
func (r *reachability) selectUsable(view *topology, group *cluster.Group, candidates cluster.SlotSet) (worst, best cluster.SlotSet) {
	if len(r.failures) == 0 {
		return candidates, candidates
	}
	candidates &^= view.selectSlots(group, func(node *cluster.Node) bool { return r.isIsolated(node.ID) })
	worst, best = candidates, candidates
	for index, isFailed := range r.failuresByGateway {
		usable := candidates &^ view.selectSlots(group, func(node *cluster.Node) bool { return isFailed[node.ID] })
		if usable.Count() < worst.Count() {
			worst = usable
		}
		if index == 0 || usable.Count() > best.Count() {
			best = usable
		}
	}
	return worst, best
}
