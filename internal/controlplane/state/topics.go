package state

import "github.com/picoleta/ostraka/internal/base/cluster"

// Topic names the polls that a Change can concern. It has at most one field that is not zero. The zero Topic concerns all.
type Topic struct {
	Group      cluster.GroupID
	Allocation cluster.AllocationID
	KeyID      string
}

// ListTopics returns the topics of the changes above revision.
func (s *State) ListTopics(revision int64) map[Topic]bool {
	topics := map[Topic]bool{}
	for _, change := range s.Changes.ListAfter(revision) {
		switch {
		case change.Node != 0:
			for id := range s.GroupsByNode[change.Node] {
				topics[Topic{Group: id}] = true
			}
		case change.Group != 0:
			topics[Topic{Group: change.Group}] = true
		case change.KeyID != "":
			topics[Topic{KeyID: change.KeyID}] = true
		case change.DeletedAllocation != nil:
			topics[Topic{Group: change.DeletedAllocation.ID.Group}] = true
		case change.DataAllocation != nil:
			owner, _ := change.DataAllocation.FindOwner()
			topics[Topic{Allocation: owner}] = true
		default:
			topics[Topic{}] = true
		}
	}
	return topics
}
