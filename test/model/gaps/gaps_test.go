package gaps

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	memberCount   = 10
	writeQuorum   = 7
	survivorCount = 6
	scheduleCount = 50_000
)

type defect int

const (
	noDefect defect = iota
	gapDropsTail
	gapReplacesSuffix
	parentIsNotAnnounced
)

// member has evaluated the versions up to committed, and stores those above parent up to head. parent is 0 without a gap.
type member struct{ committed, parent, decided, head int }

func (m *member) commitVersion(version int) {
	if version <= m.head {
		m.decided = max(m.decided, version)
	}
	if m.committed >= m.parent {
		m.committed, m.parent = m.decided, 0
	}
}

// acceptVersion takes a batch whose parent is decided. The Accept announces that only if isPipelined is false.
func (m *member) acceptVersion(version int, isPipelined bool, d defect) bool {
	if m.head < version-1 {
		if isPipelined || (m.head > m.decided && d != gapDropsTail) || (m.parent != 0 && d != gapReplacesSuffix) {
			return false
		}
		m.parent = version - 1
	}
	m.head = version
	if !isPipelined {
		m.commitVersion(version - 1)
	}
	return true
}

func (m *member) copyBatch(peer *member, d defect) {
	version := m.committed + 1
	if version <= peer.committed {
		m.committed, m.head = version, max(m.head, version)
		m.commitVersion(version)
	} else if m.parent != 0 && d != parentIsNotAnnounced {
		peer.commitVersion(m.parent)
	}
}

// drawOrder usually keeps blocks of three members together, because quorums with the least overlap are rare otherwise.
func drawOrder(random *rand.Rand) []int {
	return [][]int{
		{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, {3, 4, 5, 6, 7, 8, 9, 0, 1, 2}, {0, 1, 2, 7, 8, 9, 3, 4, 5, 6}, random.Perm(memberCount),
	}[random.IntN(4)]
}

// runSchedule reports whether the survivors converge.
func runSchedule(seed uint64, d defect) bool {
	random, members, decided := rand.New(rand.NewPCG(seed, 0)), make([]member, memberCount), 0
	for range 2 + random.IntN(12) {
		acceptorCount, isPipelined := 0, random.IntN(4) == 0
		for _, index := range drawOrder(random)[:writeQuorum+random.IntN(4)/3] {
			if members[index].acceptVersion(decided+1, isPipelined, d) {
				acceptorCount++
			}
		}
		if acceptorCount >= writeQuorum {
			decided++
		}
		for index := range memberCount * random.IntN(1+int(seed%2)) {
			members[index].commitVersion(decided)
		}
		for range random.IntN(4) {
			members[random.IntN(memberCount)].commitVersion(decided)
			members[random.IntN(memberCount)].copyBatch(&members[random.IntN(memberCount)], d)
		}
	}
	var survivors []member
	for _, index := range drawOrder(random)[:survivorCount] {
		survivors = append(survivors, members[index])
	}
	for previous := []member(nil); !slices.Equal(previous, survivors); {
		previous = slices.Clone(survivors)
		for index := range survivorCount * survivorCount {
			survivors[index/survivorCount].copyBatch(&survivors[index%survivorCount], d)
		}
	}
	return !slices.ContainsFunc(survivors, func(m member) bool { return m.parent != 0 || m.committed != survivors[0].committed })
}

func findViolation(d defect) (seed uint64) {
	for seed := uint64(1); seed <= scheduleCount; seed++ {
		if !runSchedule(seed, d) {
			return seed
		}
	}
	return 0
}

func TestSurvivorsAssembleEveryDecidedBatch(t *testing.T) { require.Zero(t, findViolation(noDefect)) }

func TestEachDefectHasCounterexample(t *testing.T) {
	for d := gapDropsTail; d <= parentIsNotAnnounced; d++ {
		require.NotZero(t, findViolation(d), "defect %d", d)
	}
}
