package state

import "github.com/picoleta/ostraka/internal/base/cluster"

// Topic names a set of polls that a Change can concern. It has at most one field that is not zero. The zero Topic concerns all.
type Topic struct {
	// Node is that node's own poll.
	Node cluster.NodeID
	// Group has the clients that use that group, and KeyID those with that key.
	Group cluster.GroupID
	KeyID string
	// Each of these has the polls that get every change of that kind.
	HasWholeMap, HasAllKeys, HasAllNames, HasRemovedNodes bool
}

// ListTopics returns the topics of the changes above revision.
func (s *State) ListTopics(revision int64) map[Topic]bool {
	topics := map[Topic]bool{}
	for _, change := range s.Changes.ListAfter(revision) {
		switch {
		case change.Node != 0:
			s.addNodeTopics(topics, change.Node)
		case change.Group != 0:
			addGroupTopics(topics, change.Group, change.GroupNodes)
		case change.KeyID != "":
			topics[Topic{KeyID: change.KeyID}], topics[Topic{HasAllKeys: true}] = true, true
		case change.DeletedAllocation != nil:
			topics[Topic{Group: change.DeletedAllocation.ID.Group}], topics[Topic{HasAllNames: true}] = true, true
		default:
			topics[Topic{}] = true
		}
	}
	return topics
}

func (s *State) addNodeTopics(topics map[Topic]bool, id cluster.NodeID) {
	topics[Topic{Node: id}], topics[Topic{HasWholeMap: true}] = true, true
	if s.RemovedNodes[id] != nil {
		topics[Topic{HasRemovedNodes: true}] = true
	}
	for _, group := range s.GroupsByNode[id] {
		addGroupTopics(topics, group.ID, group.GetNodes())
	}
}

func addGroupTopics(topics map[Topic]bool, id cluster.GroupID, nodes []cluster.NodeID) {
	topics[Topic{Group: id}], topics[Topic{HasWholeMap: true}] = true, true
	for _, node := range nodes {
		topics[Topic{Node: node}] = true
	}
}
