package staging

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// GetAllocation returns the allocation whose members store the stripe.
func (s *Stripe) GetAllocation() cluster.AllocationID { return s.allocation }

// ReserveSpace sends request to each member that is not down, and returns their count.
// It calls observe once for each, with StatusOK after a failed call.
func (s *Stager) ReserveSpace(request *wire.ReserveSpace, observe func(wire.Status)) (callCount int) {
	group := s.env.Directory.GetGroup(request.Allocation.Group)
	if group == nil {
		return 0
	}
	for _, member := range group.Members {
		if s.env.Transport.GetHealth(member.Node) == wire.HealthDown {
			continue
		}
		callCount++
		reply := new(wire.StatusReply)
		s.env.Transport.Call(member.Node, wire.ClassForeground, request, reply, func(error) { observe(reply.Status) })
	}
	return callCount
}
