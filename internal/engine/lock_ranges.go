package engine

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// removeLockRange returns the parts of ranges outside the bytes from first to last.
func removeLockRange(ranges []history.LockRange, first, last uint64) (kept []history.LockRange) {
	for _, held := range ranges {
		if held.First < first {
			kept = append(kept, history.LockRange{First: held.First, Last: min(held.Last, first-1), IsExclusive: held.IsExclusive})
		}
		if held.Last > last {
			kept = append(kept, history.LockRange{First: max(held.First, last+1), Last: held.Last, IsExclusive: held.IsExclusive})
		}
	}
	return kept
}

// addLockRange returns ranges with added in place of what it overlaps, sorted, and with adjacent ranges of one type joined.
func addLockRange(ranges []history.LockRange, added history.LockRange) (joined []history.LockRange) {
	ranges = append(removeLockRange(ranges, added.First, added.Last), added)
	slices.SortFunc(ranges, func(a, b history.LockRange) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && joined[last].Last+1 == next.First && joined[last].IsExclusive == next.IsExclusive {
			joined[last].Last = next.Last
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// intersectLockRanges returns the bytes that both sorted lists hold. A range is exclusive only if it is so in both.
func intersectLockRanges(ranges, others []history.LockRange) (common []history.LockRange) {
	for _, held := range ranges {
		for _, other := range others {
			if first, last := max(held.First, other.First), min(held.Last, other.Last); first <= last {
				common = addLockRange(common, history.LockRange{First: first, Last: last, IsExclusive: held.IsExclusive && other.IsExclusive})
			}
		}
	}
	return common
}

// undoLockRange returns ranges with what previous had in the bytes of added.
func undoLockRange(ranges, previous []history.LockRange, added history.LockRange) []history.LockRange {
	ranges, added.IsExclusive = removeLockRange(ranges, added.First, added.Last), true
	for _, restored := range intersectLockRanges(previous, []history.LockRange{added}) {
		ranges = addLockRange(ranges, restored)
	}
	return ranges
}
