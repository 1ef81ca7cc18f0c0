package wire

import (
	"sort"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Acknowledgements summarizes the replies to Accept and Certify that a member had sent by some instant.
// If the member contributed to the decision of a version before then, the field of that decision's path is at least that version.
type Acknowledgements struct {
	// The Accepts of all members may decide Accepted, and the certificates of W members Certified, which omits tentative batches of format 5.
	Accepted, Certified uint64
	// Voted is the last batch that is committed, or that has format 5 and a vote: an Accept of width 3 or a certificate. W votes decide it.
	Voted uint64
	// Committed was known to be decided.
	Committed uint64
	// Dated had been decided too, according to a Commit.DecisionLag that arrived later.
	Dated uint64
}

// LimitVersions lowers each version except Committed and Dated to at most version.
func (a *Acknowledgements) LimitVersions(version uint64) {
	a.LimitToEntry(Acknowledgements{Accepted: version, Certified: version, Voted: version})
}

// LimitToEntry lowers each version except Committed and Dated to at most that of limit.
func (a *Acknowledgements) LimitToEntry(limit Acknowledgements) {
	a.Accepted, a.Certified, a.Voted = min(a.Accepted, limit.Accepted), min(a.Certified, limit.Certified), min(a.Voted, limit.Voted)
}

// GetAge returns the time since startedAt, for use on the monotonic clock of another process.
// It is a thousandth short, so that a different rate of that clock cannot date a write before its start.
func GetAge(now, startedAt time.Duration) time.Duration {
	age := now - startedAt
	return age - age/1000
}

// ReplyLog is the recent part of a member's Timeline. That of a member which does not vote is empty.
type ReplyLog struct {
	// Entries have times relative to the arrival of the request. The last also counts the replies that wait for their sync.
	Entries []TimelineEntry
	// Committed and Tail are the member's present history. Every version in Entries names a batch of that history.
	Committed uint64
	Tail      []history.Hash
}

// FindEntry returns the member's state at age before the arrival of the request. The log must not be empty.
// If it begins after that instant, FindEntry returns the earliest state and false.
func (l *ReplyLog) FindEntry(age time.Duration) (_ Acknowledgements, isExact bool) {
	return findEntry(l.Entries, -age)
}

func findEntry(entries []TimelineEntry, instant time.Duration) (_ Acknowledgements, isExact bool) {
	count := countEntriesUpTo(entries, instant)
	return entries[max(count, 1)-1].Acknowledgements, count > 0
}

func countEntriesUpTo(entries []TimelineEntry, instant time.Duration) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Time > instant })
}

// Code implements codec.Value.
func (l *ReplyLog) Code(c *codec.Codec) {
	codec.Slice(c, &l.Entries, func(entry *TimelineEntry, c *codec.Codec) {
		codec.Int(c, &entry.Time)
		codec.Uint(c, &entry.Accepted)
		codec.Uint(c, &entry.Certified)
		codec.Uint(c, &entry.Committed)
		if c.HasVersion(5) {
			codec.Uint(c, &entry.Voted)
			codec.Uint(c, &entry.Dated)
		}
	})
	codec.Uint(c, &l.Committed)
	codec.Slice(c, &l.Tail, (*history.Hash).Code)
}

// Abandonment says that no version above Version was or will be declared decided under Ballot or a lower one.
type Abandonment struct {
	Ballot  cluster.Ballot
	Version uint64
}

// Code implements codec.Value.
func (a *Abandonment) Code(c *codec.Codec) {
	a.Ballot.Code(c)
	codec.Uint(c, &a.Version)
}

// LateDecision says that no version above Version was declared decided under Ballot or a lower one before Time.
// Time is on the monotonic clock of the receiver's run RunID.
type LateDecision struct {
	Ballot  cluster.Ballot
	Version uint64
	RunID   cluster.RunID
	Time    time.Duration
}

// Code implements codec.Value.
func (d *LateDecision) Code(c *codec.Codec) {
	d.Ballot.Code(c)
	codec.Uint(c, &d.Version)
	d.RunID.Code(c)
	codec.Int(c, &d.Time)
}
