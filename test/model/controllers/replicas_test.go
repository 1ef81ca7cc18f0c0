package controllers

import (
	"reflect"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// replica stands for all allocations of a group, which share one sequence of writes.
type replica struct {
	version int
	// admissionEpoch is the JoinEpoch for which the replica votes, and stopEpoch that of the handover for which it has stopped.
	admissionEpoch, stopEpoch cluster.Epoch
}

// history is the truth about one group: its last acknowledged write, and the record in which that was decided.
type history struct {
	version int
	group   *cluster.Group
}

func (r replica) hasVote(member cluster.Member) bool {
	return max(r.admissionEpoch, 1) >= member.JoinEpoch && (r.stopEpoch == 0 || r.stopEpoch < member.GetStartEpoch())
}

// listVoters returns the running members that vote in the epoch of group.
func (s *simulation) listVoters(group *cluster.Group) (voters []*node) {
	for _, member := range group.Members {
		n := s.getNode(member.Node)
		own := n.groups[group.ID]
		if n.isRegistered && own != nil && own.Epoch == group.Epoch && n.mounted.replicas[group.ID].hasVote(member) {
			voters = append(voters, n)
		}
	}
	return voters
}

func findHighestVersion(id cluster.GroupID, voters []*node) (version int) {
	for _, voter := range voters {
		version = max(version, voter.mounted.replicas[id].version)
	}
	return version
}

// writeGroup returns the members that have stored an acknowledged write, or nil.
func (s *simulation) writeGroup(group *cluster.Group) []*node {
	voters := s.listVoters(group)
	s.checkRead(group, voters)
	if len(voters) < cluster.WriteQuorum {
		return nil
	}
	s.random.Shuffle(len(voters), reflect.Swapper(voters))
	voters = voters[:cluster.WriteQuorum+s.random.IntN(len(voters)-cluster.WriteQuorum+1)]
	written := history{s.histories[group.ID].version + 1, group}
	s.histories[group.ID] = written
	for _, voter := range voters {
		stored := voter.mounted.replicas[group.ID]
		stored.version = written.version
		voter.mounted.replicas[group.ID] = stored
	}
	s.recordEvent("wrote", group.ID, group.Epoch, listIDs(voters))
	return voters
}

// repairReplicas admits a joining member, and completes the copy of an incoming node.
func (n *node) repairReplicas() {
	for id, group := range n.groups {
		if slot, isMember := group.FindSlot(n.id); isMember {
			stored, voters := n.mounted.replicas[id], n.listVoters(group)
			if len(voters) >= cluster.DataCount {
				stored.version, stored.admissionEpoch = findHighestVersion(id, voters), group.Members[slot].JoinEpoch
			}
			n.mounted.replicas[id] = stored
		} else if group.Incoming.Node == n.id && group.IsHandingOver() {
			predecessor := n.getNode(group.Members[group.Incoming.Slot].Node)
			if seen := predecessor.groups[id]; predecessor.isRegistered && seen != nil && seen.StopEpoch == group.StopEpoch {
				stopped := predecessor.mounted.replicas[id]
				stopped.stopEpoch = group.StopEpoch
				predecessor.mounted.replicas[id], n.mounted.replicas[id] = stopped, stopped
			}
		}
	}
}

func (n *node) makeReport() *api.NodeReport {
	report := &api.NodeReport{}
	for id, group := range n.groups {
		stored := n.mounted.replicas[id]
		entry := api.GroupReport{
			Group: id, Epoch: group.Epoch, Digest: uint64(stored.version), Copy: api.CopyReport{IsReady: true, SyncedStopEpoch: stored.stopEpoch},
		}
		if slot, isMember := group.FindSlot(n.id); isMember && !stored.hasVote(group.Members[slot]) {
			entry.Joining, entry.Lagging = 1, 1
		}
		report.Groups = append(report.Groups, entry)
	}
	return report
}
