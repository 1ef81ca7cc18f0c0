package controller

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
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

func newReachability(view *topology, reports *round, gatewayReports map[string]control.GatewayReport) *reachability {
	r := &reachability{failures: map[cluster.NodeID]map[string]string{}, isReached: map[cluster.NodeID]bool{}}
	for id, report := range reports.reports {
		r.addProbes(view.nodes[id].Name, report.Probes)
	}
	for name, report := range gatewayReports {
		r.addProbes(name, report.Probes)
		isFailed := map[cluster.NodeID]bool{}
		for _, probe := range report.Probes {
			isFailed[probe.Node] = probe.Error != ""
		}
		r.failuresByGateway = append(r.failuresByGateway, isFailed)
	}
	return r
}

func (r *reachability) addProbes(observer string, probes []control.Probe) {
	for _, probe := range probes {
		if probe.Error == "" {
			r.isReached[probe.Node] = true
			continue
		}
		if r.failures[probe.Node] == nil {
			r.failures[probe.Node] = map[string]string{}
		}
		r.failures[probe.Node][observer] = probe.Error
	}
}

// isIsolated reports whether every recent probe of the node has failed.
func (r *reachability) isIsolated(id cluster.NodeID) bool {
	return len(r.failures[id]) > 0 && !r.isReached[id]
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
