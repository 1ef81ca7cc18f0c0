package router

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// comparedPeerCount bounds the gateways that one comparison asks.
	comparedPeerCount  = 5
	quorumCheckTimeout = 150 * time.Millisecond
	reportTimeout      = quorumCheckTimeout + 50*time.Millisecond
)

// reportRequest asks a gateway for the measurements that its peers compare their own with.
type reportRequest struct {
	// Allocation, unless nil, asks whether the gateway reaches a quorum of its members.
	Allocation *cluster.AllocationID
}

func (*reportRequest) GetKind() wire.Kind { return kindReport }

func (m *reportRequest) Code(c *codec.Codec) {
	codec.Optional(c, &m.Allocation, (*cluster.AllocationID).Code)
}

// report answers reportRequest. That of a declining gateway is empty, so it never makes another one decline.
type report struct {
	// delay is the scheduling delay, or 0 if it is not measured yet.
	delay     time.Duration
	hasQuorum bool
}

func (m *report) Code(c *codec.Codec) {
	codec.Int(c, &m.delay)
	c.Bool(&m.hasQuorum)
}

// makeReport blocks for up to quorumCheckTimeout.
func (r *Router) makeReport(request *reportRequest) *report {
	r.monitor.recordActivity()
	if r.monitor.getRemainingDecline() > 0 {
		return &report{}
	}
	return &report{delay: time.Duration(r.monitor.delay.Load()), hasQuorum: request.Allocation != nil && r.reachesQuorum(*request.Allocation)}
}

// collectReports returns the reports that random peers give within reportTimeout.
func (r *Router) collectReports(request *reportRequest) (reports []*report) {
	replies, callCount := make(chan *report, comparedPeerCount), 0
	seed := cluster.AllocationID{Serial: r.config.Environment.Random()}
	for gateway := range rankGateways(r.config.GetMap().Gateways, 0, seed) {
		if gateway == r.config.Self || !r.isAvailable(home{gateway: gateway}) {
			continue
		}
		reply := new(report)
		r.config.Gateways.Call(gateway, wire.ClassForeground, request, reply, func(err error) {
			if err != nil {
				*reply = report{}
			}
			replies <- reply
		})
		if callCount++; callCount == comparedPeerCount {
			break
		}
	}
	timeout := time.After(reportTimeout)
	for range callCount {
		select {
		case reply := <-replies:
			reports = append(reports, reply)
		case <-timeout:
			return reports
		}
	}
	return reports
}

// isCutOff reports whether a peer reaches a quorum of the allocation and this gateway does not.
// It checks again afterwards, because the members may have just returned for everyone.
func (r *Router) isCutOff(allocation cluster.AllocationID) bool {
	return !r.reachesQuorum(allocation) &&
		slices.ContainsFunc(r.collectReports(&reportRequest{Allocation: &allocation}), func(peer *report) bool { return peer.hasQuorum }) &&
		!r.reachesQuorum(allocation)
}

// reachesQuorum asks the members, because the transport's health estimate of an idle connection is always "up".
func (r *Router) reachesQuorum(allocation cluster.AllocationID) bool {
	env := r.config.Environment
	group := env.Directory.GetGroup(allocation.Group)
	if group == nil {
		return false
	}
	replies := make(chan struct{}, cluster.MemberCount)
	for _, member := range group.Members {
		env.Transport.Call(member.Node, wire.ClassForeground, &wire.Inspect{Allocation: allocation}, new(wire.InspectReply), func(err error) {
			if err == nil {
				replies <- struct{}{}
			}
		})
	}
	timeout := time.After(quorumCheckTimeout)
	for range cluster.WriteQuorum {
		select {
		case <-replies:
		case <-timeout:
			return false
		}
	}
	return true
}
