package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// FetchGroup asks a node for the members that its map gives a group. A process that reaches no controller sends it.
type FetchGroup struct {
	Group cluster.GroupID
}

// GetKind implements Request.
func (*FetchGroup) GetKind() Kind { return KindFetchGroup }

// Code implements codec.Value.
func (m *FetchGroup) Code(c *codec.Codec) { codec.Uint(c, &m.Group) }

// MemberProcess is the occupant of a slot, with the process that a map names for it.
type MemberProcess struct {
	cluster.Member
	Address     string
	Incarnation uint64
}

// Code implements codec.Value.
func (p *MemberProcess) Code(c *codec.Codec) {
	codec.Uint(c, &p.Node)
	codec.Uint(c, &p.JoinEpoch)
	codec.Uint(c, &p.HandoverEpoch)
	c.String(&p.Address)
	codec.Uint(c, &p.Incarnation)
}

// FetchGroupReply answers FetchGroup. It is zero if the map lacks the group.
type FetchGroupReply struct {
	Epoch cluster.Epoch
	// Members has one element for each slot.
	Members []MemberProcess
}

// Code implements codec.Value.
func (r *FetchGroupReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Epoch)
	codec.LimitedSlice(c, &r.Members, cluster.MemberCount, (*MemberProcess).Code)
}

// DescribeGroup returns the reply of a process with clusterMap.
func DescribeGroup(clusterMap *cluster.Map, id cluster.GroupID) *FetchGroupReply {
	reply, group := new(FetchGroupReply), clusterMap.Groups[id]
	if group == nil {
		return reply
	}
	reply.Epoch = group.Epoch
	for _, member := range group.Members {
		process := MemberProcess{Member: member}
		if node := clusterMap.Nodes[member.Node]; node != nil && node.State != cluster.NodeRemoved {
			process.Address, process.Incarnation = node.Address, node.Incarnation
		}
		reply.Members = append(reply.Members, process)
	}
	return reply
}
