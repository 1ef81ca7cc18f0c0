package conflicts

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/quorum"
)

const (
	memberCount = 10
	readQuorum  = 6
	writeQuorum = 7
)

// variant switches one part of the rule off.
type variant struct {
	keepsUndoneVersions, ignoresHistories, trustsShortLogs, trustsOldDisks bool
	omitsTripleBatches, ignoresWitnesses, trustsRestartedMembers           bool
	trustsAmbiguousBatches, ignoresHolders, ignoresCommits                 bool
	ignoresDates, datesByReply, trustsCertificates                         bool
}

type batch struct {
	createdAt, ballot int
	// fastQuorum members decide it under its own ballot. It is writeQuorum at width 3.
	fastQuorum int
	// witnesses has the run of each member at createdAt.
	witnesses [memberCount]int
}

// chain is a history. Its length is its version.
type chain []*batch

func (c chain) countCommon(other chain) (count int) {
	for count < min(len(c), len(other)) && c[count] == other[count] {
		count++
	}
	return count
}

// logEntry has the last version held as accepted, and the last of width 2 and of width 3 as double and triple.
// At format 5, triple includes certified. voted is the true last version with either, whatever the variant.
type logEntry struct{ time, accepted, certified, committed, double, triple, voted int }

// decision is that of version at time, by the votes of voters.
type decision struct {
	version, time int
	voters        uint
}

type member struct {
	promised, run        int
	history              chain
	certified, committed int
	log                  []logEntry
	// dates has the decisions that their coordinators have announced to this run.
	dates []decision
}

func (c *cluster) extendLog(m *member) {
	entry := logEntry{time: c.getTime(), accepted: len(m.history), certified: max(m.certified, m.committed), committed: m.committed}
	entry.double, entry.triple = m.committed, m.committed
	if c.isFormat5 && !c.trustsCertificates {
		entry.triple, entry.certified = entry.certified, m.committed
	}
	entry.voted = max(m.certified, m.committed)
	for index, held := range m.history[m.committed:] {
		if held.fastQuorum != writeQuorum {
			entry.double = m.committed + index + 1
			continue
		}
		if entry.voted = max(entry.voted, m.committed+index+1); !c.omitsTripleBatches {
			entry.triple = max(entry.triple, m.committed+index+1)
		}
	}
	m.log = append(m.log, entry)
}

// term is one ballot. acceptors and certifiers have the slots that replied, for each version.
type term struct {
	ballot                int
	history               chain
	acceptors, certifiers map[int]uint
}

// findDecidable returns the highest version that the term's replies decide, together with those of furtherSlots.
// It ignores each fast quorum below minFastQuorum.
func (t *term) findDecidable(furtherSlots uint, minFastQuorum int) int {
	for version := len(t.history); version > 0; version-- {
		last := t.history[version-1]
		isFast := last.ballot == t.ballot && bits.OnesCount(t.acceptors[version]|furtherSlots) >= last.fastQuorum
		if (isFast && last.fastQuorum >= minFastQuorum) || bits.OnesCount(t.certifiers[version]|furtherSlots) >= writeQuorum {
			return version
		}
	}
	return 0
}

type cluster struct {
	variant
	random *rand.Rand
	// isFormat5 makes a certificate a vote, like an Accept of width 3. Without it, a schedule stands for the upgrade from format 4.
	isFormat5 bool
	members   [memberCount]member
	terms     []*term
	decided   chain
	// decisions omits those of kept batches.
	decisions []decision
	// decidedVersions has the length of decided at each time. The present time is its length.
	decidedVersions []int
	// unambiguousVersion is the highest one that was decided by all members, or by certificates below format 5.
	unambiguousVersion int
	// unambiguousVersions has it at each time, and quorumVersions the highest version that writeQuorum members held.
	unambiguousVersions, quorumVersions []int
}

func newCluster(seed uint64, rule variant) *cluster {
	c := &cluster{variant: rule, random: rand.New(rand.NewPCG(seed, 0)), isFormat5: seed%2 == 1}
	for slot := range c.members {
		c.extendLog(&c.members[slot])
	}
	c.startTerm()
	c.recordVersions()
	return c
}

func (c *cluster) getTime() int { return len(c.decidedVersions) }

func (c *cluster) drawSlots(minCount int) []int {
	return c.random.Perm(memberCount)[:minCount+c.random.IntN(memberCount+1-minCount)]
}

// startTerm keeps what an earlier ballot has decided or may still decide, and any further part of one voter's history.
func (c *cluster) startTerm() {
	next := &term{ballot: len(c.terms) + 1, history: c.decided, acceptors: map[int]uint{}, certifiers: map[int]uint{}}
	voters := c.drawSlots(writeQuorum)
	for _, slot := range voters {
		c.members[slot].promised = next.ballot
	}
	for _, earlier := range c.terms {
		var unfenced uint
		for slot := range c.members {
			if c.members[slot].promised <= earlier.ballot {
				unfenced |= 1 << slot
			}
		}
		if version := earlier.findDecidable(unfenced, writeQuorum); version > len(next.history) {
			next.history = earlier.history[:version]
		}
	}
	if held := c.members[voters[0]].history; held.countCommon(next.history) == len(next.history) {
		next.history = held[:len(next.history)+c.random.IntN(len(held)-len(next.history)+1)]
	}
	next.history = slices.Clone(next.history)
	c.terms = append(c.terms, next)
}

// deliverHistory sends the term's history, and possibly its certificate, to some members.
func (c *cluster) deliverHistory(t *term, withCertificate bool) {
	for _, slot := range c.drawSlots(1) {
		m := &c.members[slot]
		commonVersion := m.history.countCommon(t.history)
		if m.promised > t.ballot || commonVersion < m.committed {
			continue
		}
		for index := 0; index < len(m.log) && !c.keepsUndoneVersions; index++ {
			entry := &m.log[index]
			entry.accepted, entry.certified = min(entry.accepted, commonVersion), min(entry.certified, commonVersion)
			entry.double, entry.triple = min(entry.double, commonVersion), min(entry.triple, commonVersion)
			entry.voted = min(entry.voted, commonVersion)
		}
		m.promised, m.history, m.certified = t.ballot, t.history, min(m.certified, commonVersion)
		for version := range len(t.history) + 1 {
			t.acceptors[version] |= 1 << slot
			if withCertificate {
				t.certifiers[version], m.certified = t.certifiers[version]|1<<slot, version
			}
		}
		c.extendLog(m)
	}
	if version := t.findDecidable(0, writeQuorum); version > len(c.decided) {
		c.decided = t.history[:version]
		if last := t.history[version-1]; last.ballot == t.ballot && version > c.findUnambiguous(t) {
			voters := t.certifiers[version]
			if last.fastQuorum == writeQuorum {
				voters = t.acceptors[version]
			}
			c.decisions = append(c.decisions, decision{version: version, time: c.getTime(), voters: voters})
		}
	}
	c.unambiguousVersion = max(c.unambiguousVersion, c.findUnambiguous(t))
}

func (c *cluster) findUnambiguous(t *term) int {
	if !c.isFormat5 {
		return t.findDecidable(0, memberCount)
	}
	uncertified := *t
	uncertified.certifiers = nil
	return uncertified.findDecidable(0, memberCount)
}

// commitHistory dates the decisions if the commit is that of their coordinators, and not of a recovery or a catch-up.
func (c *cluster) commitHistory(isDated bool) {
	for _, slot := range c.drawSlots(1) {
		m := &c.members[slot]
		m.committed = m.history.countCommon(c.decided)
		for _, announced := range c.decisions {
			if isDated && announced.voters&(1<<slot) != 0 && announced.version <= m.committed {
				m.dates = append(m.dates, announced)
			}
		}
		c.extendLog(m)
	}
}

// restartMembers erases their logs. Slot 0 also loses its history, undetected.
func (c *cluster) restartMembers() {
	for _, slot := range c.drawSlots(1) {
		m := &c.members[slot]
		if m.log, m.dates, m.run = nil, nil, m.run+1; slot == 0 {
			*m = member{promised: m.promised, run: m.run}
		}
		c.extendLog(m)
	}
}

func (c *cluster) runStep() {
	t := c.terms[max(len(c.terms)-1-c.random.IntN(4)/3, 0)]
	switch draw := c.random.IntN(20); {
	case draw < 6:
		created := &batch{createdAt: c.getTime(), ballot: t.ballot}
		created.fastQuorum = []quorum.Width{quorum.Double, quorum.Triple, quorum.Triple}[draw%3].GetFastQuorum()
		for slot := range c.members {
			created.witnesses[slot] = c.members[slot].run
		}
		t.history = append(slices.Clip(t.history), created)
	case draw < 14:
		c.deliverHistory(t, draw%2 == 0)
	case draw < 16:
		c.commitHistory(draw == 14)
	case draw < 19:
		c.startTerm()
	default:
		c.restartMembers()
	}
	c.recordVersions()
}

func (c *cluster) recordVersions() {
	var heldVersions [memberCount]int
	for slot := range c.members {
		heldVersions[slot] = len(c.members[slot].history)
	}
	slices.Sort(heldVersions[:])
	c.quorumVersions = append(c.quorumVersions, heldVersions[memberCount-writeQuorum])
	c.unambiguousVersions = append(c.unambiguousVersions, c.unambiguousVersion)
	c.decidedVersions = append(c.decidedVersions, len(c.decided))
}
