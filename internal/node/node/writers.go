package node

import "time"

// Each change of an allocation's writer costs a Prepare, and two at once cost one writer its ballot. A home avoids both,
// but is one machine on the path of every save. So only a busy allocation gets one: journal/homes-and-idle-ballots.md.
const (
	// changeCredit is the period between two changes of the writer at which an allocation stays busy.
	changeCredit = 250 * time.Millisecond
	// An allocation becomes busy with busyCredit, and stays so until its credit has run out. maxCredit bounds that time.
	busyCredit = 6 * changeCredit
	maxCredit  = 2 * busyCredit
)

// writerMeter is a leaky bucket of the changes of an allocation's writer. It is kept only in memory, and no safety rule depends on it.
type writerMeter struct {
	lastOrigin uint64
	// emptyAt is the elapsed time at which the credit runs out.
	emptyAt       time.Duration
	hasOverflowed bool
}

func (m *writerMeter) isBusy(now time.Duration) bool { return m.hasOverflowed && now < m.emptyAt }

func (m *writerMeter) recordChange(now time.Duration) {
	credit := min(max(m.emptyAt-now, 0)+changeCredit, maxCredit)
	m.hasOverflowed, m.emptyAt = m.isBusy(now) || credit > busyCredit, now+credit
}

func (m *writerMeter) recordWrite(origin uint64, now time.Duration) {
	if origin != m.lastOrigin {
		m.lastOrigin = origin
		m.recordChange(now)
	}
}
