package health

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Reachability merges the probes of the nodes and the gateways. A report shows only that
// a node reaches the controllers, whereas a save needs connections to its advertised address.
type Reachability struct {
	// failures maps a node to the error that each of its observers got, by the observer's name.
	failures  map[cluster.NodeID]map[string]string
	isReached map[cluster.NodeID]bool
	// FailuresByGateway has, for each gateway that reported, the nodes that it cannot reach.
	FailuresByGateway map[string]map[cluster.NodeID]bool
	// confirmingGateways maps a node to the names of the gateways that reached it at the request of this status.
	confirmingGateways map[cluster.NodeID][]string
	// requestedProbes has all results of those requests, by gateway.
	requestedProbes map[string][]api.Probe
}

// newReachability takes the round of confirmProbes.
func newReachability(view *state.Topology, confirmation *Round, gatewayReports map[string]api.GatewayReport) *Reachability {
	r := &Reachability{failures: map[cluster.NodeID]map[string]string{}, isReached: map[cluster.NodeID]bool{}}
	r.FailuresByGateway, r.confirmingGateways = map[string]map[cluster.NodeID]bool{}, map[cluster.NodeID][]string{}
	probesByObserver := map[string][]api.Probe{}
	for id, report := range confirmation.Reports {
		probesByObserver["node "+view.Nodes[id].Name] = report.Probes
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
		r.FailuresByGateway[name] = isFailed
	}
	for observer, probes := range probesByObserver {
		for _, probe := range probes {
			r.addProbe(observer, probe)
		}
	}
	return r
}

// addRequestedProbes takes the result of collectGatewayProbes.
func (r *Reachability) addRequestedProbes(probesByGateway map[string][]api.Probe) {
	r.requestedProbes = probesByGateway
	for name, probes := range probesByGateway {
		for _, probe := range probes {
			if probe.Error == "" {
				r.confirmingGateways[probe.Node] = append(r.confirmingGateways[probe.Node], name)
			} else if isFailed := r.FailuresByGateway[name]; isFailed != nil && r.isReached[probe.Node] {
				// The probe had finalProbeTimeout, so the success of a peer does not refute it.
				isFailed[probe.Node] = true
				r.addProbe("gateway "+name, api.Probe{Node: probe.Node, Error: probe.Error})
			}
		}
	}
}

// isFailure ignores a short timeout if another peer has reached the node, because load on the prober also causes one.
func (r *Reachability) isFailure(probe api.Probe) bool {
	isRefuted := probe.IsInconclusive && r.isReached[probe.Node]
	return probe.Error != "" && !isRefuted
}

func (r *Reachability) addProbe(observer string, probe api.Probe) {
	if !r.isFailure(probe) {
		return
	}
	if r.failures[probe.Node] == nil {
		r.failures[probe.Node] = map[string]string{}
	}
	r.failures[probe.Node][observer] = probe.Error
}

// IsIsolated reports whether a probe of the node has failed, and none of its peers has reached it.
func (r *Reachability) IsIsolated(id cluster.NodeID) bool {
	return len(r.failures[id]) > 0 && !r.isReached[id]
}

// IsCutOffFromGateways reports whether gateways have reported, and each of them fails to reach the node.
func (r *Reachability) IsCutOffFromGateways(id cluster.NodeID) bool {
	for _, isFailed := range r.FailuresByGateway {
		if !isFailed[id] {
			return false
		}
	}
	return len(r.FailuresByGateway) > 0
}

// isReachable reports whether the node is not isolated, or a gateway has just reached it.
func (r *Reachability) isReachable(id cluster.NodeID) bool {
	return !r.IsIsolated(id) || len(r.confirmingGateways[id]) > 0
}

// selectWorstUsable returns the candidates that are not isolated, and that the worst gateway reaches.
func (r *Reachability) selectWorstUsable(view *state.Topology, group *cluster.Group, candidates cluster.SlotSet) cluster.SlotSet {
	if len(r.failures) == 0 {
		return candidates
	}
	candidates &^= view.SelectSlots(group, func(node *cluster.Node) bool { return r.IsIsolated(node.ID) })
	worst := candidates
	for _, isFailed := range r.FailuresByGateway {
		usable := candidates &^ view.SelectSlots(group, func(node *cluster.Node) bool { return isFailed[node.ID] })
		if usable.Count() < worst.Count() {
			worst = usable
		}
	}
	return worst
}

// selectBestUsable returns the candidates that the best gateway can use for a save. The success of its requested probe overrides
// all failures. An isolated member must also be current, because it cannot catch up from a peer.
func (r *Reachability) selectBestUsable(view *state.Topology, e *GroupEvidence, candidates cluster.SlotSet) (best cluster.SlotSet) {
	if len(r.failures) == 0 {
		return candidates
	}
	isolated := view.SelectSlots(e.Group, func(node *cluster.Node) bool { return r.IsIsolated(node.ID) })
	if len(r.FailuresByGateway) == 0 {
		return candidates &^ isolated
	}
	candidates &^= e.selectLagging(isolated & candidates)
	for name, isFailed := range r.FailuresByGateway {
		usable := candidates & view.SelectSlots(e.Group, func(node *cluster.Node) bool {
			return slices.Contains(r.confirmingGateways[node.ID], name) || (!isFailed[node.ID] && !r.IsIsolated(node.ID))
		})
		if usable.Count() > best.Count() {
			best = usable
		}
	}
	return best
}

// selectLagging returns the candidates that know that they are behind, or whose history fewer than DataCount members share.
func (e *GroupEvidence) selectLagging(candidates cluster.SlotSet) cluster.SlotSet {
	var reported cluster.SlotSet
	for slot := range e.Up.All() {
		if report := e.Members[slot]; report != nil && (report.Lagging == 0 || !candidates.Has(slot)) {
			reported.Add(slot)
		}
	}
	return candidates &^ e.findCurrentMembers(reported)
}
