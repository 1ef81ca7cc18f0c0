package placement

import "github.com/picoleta/ostraka/internal/cluster"

// SkipGroupIDs gives the groups that the planner forms IDs above last.
func (p *Planner) SkipGroupIDs(last cluster.GroupID) { p.lastGroupID = max(p.lastGroupID, last) }

// StopFormingGroups makes PlaceAllocation use the existing groups, if there is one.
func (p *Planner) StopFormingGroups() { p.seeds = nil }
