package membership

import (
	"cmp"
	"maps"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// GetEpoch returns 0 for an absent group.
func GetEpoch(group *cluster.Group) cluster.Epoch { return cmp.Or(group, &cluster.Group{}).Epoch }

// DiscardGroup takes whether any node has asked this leader about the group within maxGroupQueryAge.
func DiscardGroup(t *state.Transaction, id cluster.GroupID, isQueried bool) error {
	if err := t.CheckCurrent(); err != nil {
		return err
	}
	switch group := t.Groups.Get(id); {
	case id == 0 || id > t.Header.LastGroupID:
		return api.NewError(api.ErrNotFound, "group %d; the highest is %d", id, t.Header.LastGroupID)
	case group == nil && !isQueried:
		// Nodes that are down may have the group's record, and would bring it back whole.
		return api.NewError(api.ErrNotFound, "group %d is unknown, and no node reports data of it", id)
	case group == nil:
		t.DeleteGroup(id)
	case !t.Header.IsConfirmed(group):
		// Members may have returned since the admin read the status.
		if group != t.Base.Groups[id] || recovery.HasHeardQuorum(t.Base, group) {
			return api.NewError(api.ErrInvalidArgument, "members of group %d have just been heard; see `ostraka status` again", id)
		}
		t.DeleteGroup(id)
	case len(group.ConflictingNodes) > 0:
		resolved := *group
		// Without Forced, a late node cannot bring the conflict back.
		resolved.ConflictingNodes, resolved.Forced = nil, cluster.ForcedConfirmation{}
		t.PutGroup(resolved)
		replaceGroupIfLost(t, id)
	case !isQueried && t.Header.DiscardedEpochs[id] != group.Epoch:
		// The record would let a later former member erase its data unchecked.
		return api.NewError(api.ErrInvalidArgument, "group %d is in use, and no other node reports data of it; nothing was discarded", id)
	}
	epochs := map[cluster.GroupID]cluster.Epoch{}
	maps.Copy(epochs, t.Header.DiscardedEpochs)
	epochs[id] = GetEpoch(t.Groups.Get(id))
	t.Header.DiscardedEpochs = epochs
	t.PutHeader()
	return nil
}
