package state

import (
	"slices"
	"sort"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// MaxChangeCount bounds the change log. A client that is further behind gets a full map and clears its caches.
const MaxChangeCount = 1 << 16

// Change names one record that clients may have cached.
type Change struct {
	revision int64
	Node     cluster.NodeID
	Gateway  cluster.GatewayID
	Group    cluster.GroupID
	// GroupNodes has the group's nodes before and after the change.
	GroupNodes        []cluster.NodeID
	DeletedAllocation *api.Allocation
	// DataAllocation is one that was stored.
	DataAllocation   *api.Allocation
	KeyID            string
	ReplacedKey      []byte
	IsMaintenance    bool
	IsClusterVersion bool
}

// ChangeLog has every change above StartRevision, in order.
type ChangeLog struct {
	StartRevision int64
	entries       []Change
}

func (l *ChangeLog) append(entry Change) {
	if len(l.entries) == MaxChangeCount {
		l.StartRevision = l.entries[MaxChangeCount/2-1].revision
		l.entries = slices.Delete(l.entries, 0, MaxChangeCount/2)
	}
	l.entries = append(l.entries, entry)
}

// ListAfter returns the changes above revision.
func (l *ChangeLog) ListAfter(revision int64) []Change {
	return l.entries[sort.Search(len(l.entries), func(index int) bool { return l.entries[index].revision > revision }):]
}
