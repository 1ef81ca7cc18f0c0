package conflicts

import (
	"errors"
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/quorum"
)

var scheduleCount = flag.Uint64("schedules", 10_000, "number of random schedules of each variant")

const stepCount = 60

var (
	errFalseConflict  = errors.New("base version omits a batch that was acknowledged before the write began")
	errMissedConflict = errors.New("base version includes a batch that was created after the write began")
	errStalledBatch   = errors.New("base version includes a tentative batch that four of its witnesses lacked when the write began")
	errMinorityBatch  = errors.New("base version includes an undecided batch of format 5 that under seven members held when the write began")
)

// findEntry returns the member's state at instant, or false with its earliest state.
func (m *member) findEntry(instant int) (logEntry, bool) {
	for _, entry := range slices.Backward(m.log) {
		if entry.time <= instant {
			return entry, true
		}
	}
	return m.log[0], false
}

// findDated returns the last version that the member knows to have been decided by instant.
func (m *member) findDated(instant int, rule variant) (version int) {
	entry, _ := m.findEntry(instant)
	for _, announced := range m.dates {
		if announced.time <= instant || (rule.datesByReply && entry.triple >= announced.version) {
			version = max(version, announced.version)
		}
	}
	return version
}

// findBase is the rule. The reporters have committed no more than decidedVersion of known.
func (c *cluster) findBase(startedAt int, reporters []int, known chain, decidedVersion int) (version int, isUncertain bool) {
	var reports []quorum.BaseReport
	provenVersion, possibleVersion := 0, 0
	for _, slot := range reporters {
		m := &c.members[slot]
		entry, isExact := m.findEntry(startedAt)
		// Hashes show a common version only from decidedVersion on.
		commonVersion := m.history.countCommon(known)
		if commonVersion < decidedVersion {
			commonVersion = m.committed
		}
		if c.ignoresHistories {
			commonVersion = len(known)
		}
		possibleVersion = max(possibleVersion, min(entry.accepted, max(commonVersion, decidedVersion)))
		report := quorum.BaseReport{Accepted: uint64(entry.double), Certified: uint64(entry.certified), Voted: uint64(entry.triple)}
		if isExact || c.trustsShortLogs {
			provenVersion = max(provenVersion, min(entry.accepted, commonVersion))
			report.Held, report.Committed = uint64(min(entry.triple, max(commonVersion, decidedVersion))), uint64(entry.committed)
			report.Dated = uint64(m.findDated(startedAt, c.variant))
		}
		reports = append(reports, report)
	}
	bound := c.findBound(reports)
	for version := bound; version > decidedVersion && !c.ignoresWitnesses; version-- {
		if version <= len(known) && c.countLackingWitnesses(startedAt, reporters, known, version).ExcludesWriteQuorum() {
			bound = version - 1
		}
	}
	bound = min(bound, possibleVersion)
	return min(bound, provenVersion), provenVersion < bound
}

// findBound applies quorum.FindBaseBounds, with the changes of the variant.
func (c *cluster) findBound(reports []quorum.BaseReport) int {
	for index := range reports {
		if c.ignoresHolders {
			reports[index].Held = 0
		}
		if c.ignoresCommits {
			reports[index].Committed = 0
		}
		if c.ignoresDates {
			reports[index].Dated = 0
		}
	}
	if c.trustsOldDisks {
		// One more report without a batch removes the slack for one member.
		reports = append(reports, quorum.BaseReport{})
	}
	bounds := quorum.FindBaseBounds(reports)
	if c.trustsAmbiguousBatches {
		return int(bounds.Possible)
	}
	return int(bounds.Supported)
}

// findRequiredBase returns the lowest base version without a false conflict. It omits a batch that votes of format 5
// have decided only if fewer than writeQuorum reporters held it at startedAt, none had committed it, and none has its date.
// That date is not required to outweigh the old disk.
func (c *cluster) findRequiredBase(startedAt int, reporters []int) int {
	version := c.decidedVersions[startedAt]
	for ; version > c.unambiguousVersions[startedAt]; version-- {
		holderCount, isCommitted := 0, false
		hasOldDisk := c.members[0].run > 0 && slices.Contains(reporters, 0)
		for _, slot := range reporters {
			if entry, isExact := c.members[slot].findEntry(startedAt); isExact {
				isCommitted = isCommitted || entry.committed >= version || (!hasOldDisk && c.members[slot].findDated(startedAt, variant{}) >= version)
				isVote := entry.voted >= version && (c.isFormat5 || c.decided[version-1].fastQuorum == writeQuorum)
				if isVote && c.members[slot].history.countCommon(c.decided) >= version {
					holderCount++
				}
			}
		}
		if isCommitted || holderCount >= writeQuorum {
			break
		}
	}
	return version
}

// isMinorityBatch reports whether version was undecided and on fewer than writeQuorum members at startedAt,
// and no reporter shows a batch of width 2 for it, or a certificate below format 5.
func (c *cluster) isMinorityBatch(startedAt int, reporters []int, version int) bool {
	return version > max(c.decidedVersions[startedAt], c.quorumVersions[startedAt]) && !slices.ContainsFunc(reporters, func(slot int) bool {
		entry, _ := c.members[slot].findEntry(startedAt)
		return entry.double >= version || (!c.isFormat5 && entry.certified >= version)
	})
}

// countLackingWitnesses counts the reporters whose logs lack version at instant, and that have run since its creation.
func (c *cluster) countLackingWitnesses(instant int, reporters []int, known chain, version int) (absent quorum.Absence) {
	for _, slot := range reporters {
		m := &c.members[slot]
		if entry, _ := m.findEntry(instant); entry.accepted < version {
			absent.AddMember(known[version-1].witnesses[slot] == m.run || c.trustsRestartedMembers)
		}
	}
	return absent
}

// checkWrite applies the rule to a write of a random age. It reports whether the base version was certain.
func (c *cluster) checkWrite() (isCertain bool, err error) {
	known, reporters, decidedVersion := c.terms[len(c.terms)-1].history, c.drawSlots(readQuorum), 0
	for _, slot := range reporters {
		decidedVersion = max(decidedVersion, c.members[slot].committed)
	}
	startedAt := max(c.getTime()-1-c.random.IntN(12), 0)
	switch version, isUncertain := c.findBase(startedAt, reporters, known, decidedVersion); {
	case version > 0 && known[version-1].createdAt > startedAt:
		return false, errMissedConflict
	case version > decidedVersion && c.countLackingWitnesses(startedAt, reporters, known, version).WitnessCount > memberCount-writeQuorum:
		return false, errStalledBatch
	case c.isMinorityBatch(startedAt, reporters, version):
		return false, errMinorityBatch
	case !isUncertain && version < c.findRequiredBase(startedAt, reporters):
		return false, errFalseConflict
	default:
		return !isUncertain, nil
	}
}

// runSchedules returns the first violation, and the number of checks before it that had a certain base version.
func runSchedules(t *testing.T, rule variant) (certainCount uint64, err error) {
	for seed := range *scheduleCount {
		c := newCluster(seed, rule)
		for range stepCount {
			c.runStep()
			isCertain, err := c.checkWrite()
			if err != nil {
				t.Logf("seed %d, time %d: %v", seed, c.getTime(), err)
				return certainCount, err
			}
			if isCertain {
				certainCount++
			}
		}
	}
	return certainCount, nil
}

func TestBaseVersionIsExactOrUncertain(t *testing.T) {
	certainCount, err := runSchedules(t, variant{})
	require.NoError(t, err)
	t.Logf("%d of %d base versions are certain", certainCount, *scheduleCount*stepCount)
	require.Greater(t, certainCount, *scheduleCount*stepCount*3/4)
}

func TestEachPartOfTheRuleIsNecessary(t *testing.T) {
	for rule, expected := range map[variant]error{
		{keepsUndoneVersions: true}:    errMissedConflict,
		{ignoresHistories: true}:       errMissedConflict,
		{trustsShortLogs: true}:        errMissedConflict,
		{trustsOldDisks: true}:         errFalseConflict,
		{omitsTripleBatches: true}:     errFalseConflict,
		{ignoresWitnesses: true}:       errStalledBatch,
		{trustsRestartedMembers: true}: errFalseConflict,
		{trustsAmbiguousBatches: true}: errMinorityBatch,
		{ignoresHolders: true}:         errFalseConflict,
		{trustsCertificates: true}:     errMinorityBatch,
		{ignoresDates: true}:           errFalseConflict,
		{datesByReply: true}:           errMinorityBatch,
		{ignoresCommits: true}:         errFalseConflict,
	} {
		_, err := runSchedules(t, rule)
		require.ErrorIs(t, err, expected, "%+v", rule)
	}
}
