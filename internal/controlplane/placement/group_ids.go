package placement

import "github.com/picoleta/ostraka/internal/base/cluster"

// SkipGroupIDs gives the groups that the planner forms IDs above last.
func (p *Planner) SkipGroupIDs(last cluster.GroupID) { p.lastGroupID = max(p.lastGroupID, last) }
