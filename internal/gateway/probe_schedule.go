package gateway

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// probeInterval bounds how long an idle gateway fails to notice that it cannot reach a node.
	probeInterval = time.Minute
	// maxProbeCount bounds the scheduled TLS handshakes of one report.
	maxProbeCount = 16
)

// probeSchedule has the time of the last scheduled probe of each node at each address.
// It covers the nodes to which no request has gone, such as a new one without a slot.
type probeSchedule map[probeTarget]time.Time

type probeTarget struct {
	node    cluster.NodeID
	address string
}

// takeDueNodes returns nodes that are up and due, and records them as probed at now. It adds those whose probe in previous has failed,
// because the pool does not remember a failure while it has an idle connection from before.
func (s probeSchedule) takeDueNodes(nodes map[cluster.NodeID]*cluster.Node, previous []api.Probe, now time.Time) (due []cluster.NodeID) {
	for id, node := range nodes {
		target := probeTarget{id, node.Address}
		isDue := node.Up && now.Sub(s[target]) >= probeInterval
		if isDue && len(due) < maxProbeCount {
			s[target], due = now, append(due, id)
		}
	}
	for _, probe := range previous {
		if node := nodes[probe.Node]; node != nil && node.Up && probe.Error != "" {
			due = append(due, probe.Node)
		}
	}
	return due
}

// listDownNodes returns the nodes that count as down. One that a probe reaches may only be cut off from the leading controller.
func listDownNodes(nodes map[cluster.NodeID]*cluster.Node) (down []cluster.NodeID) {
	for id, node := range nodes {
		if !node.Up && node.State != cluster.NodeRemoved {
			down = append(down, id)
		}
	}
	return down
}

// sampleUpNodes returns at most maxProbeCount nodes. The order of a map varies, so successive samples cover a large cluster.
func sampleUpNodes(nodes map[cluster.NodeID]*cluster.Node) (sample []cluster.NodeID) {
	for id, node := range nodes {
		if node.Up && len(sample) < maxProbeCount {
			sample = append(sample, id)
		}
	}
	return sample
}
