package quorum

import "slices"

// toleratedOldDisks is the number of members that may have lost a reply without causing a false conflict.
const toleratedOldDisks = 1

// FindBaseBound returns the highest version that the replies of K or more members may have decided. A silent member may have sent any.
// accepted has each member's last version that the replies of all may decide, and certified its last one that W replies decide.
// Both are sorted in place.
func FindBaseBound(accepted, certified []uint64) uint64 {
	slices.Sort(accepted)
	slices.Sort(certified)
	return max(accepted[MaxOldDiskCount], certified[ToleratedCount+toleratedOldDisks])
}
