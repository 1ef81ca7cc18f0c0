package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Certificate says that each batch up to Version, in the history of the member
// that stores it, has had its fragments on WriteQuorum members.
type Certificate struct {
	Ballot  cluster.Ballot
	Version uint64
}

// IsBelow orders certificates by ballot, then version.
func (t Certificate) IsBelow(other Certificate) bool {
	return t.Ballot.IsBelow(other.Ballot) || (t.Ballot == other.Ballot && t.Version < other.Version)
}

// Code implements codec.Value.
func (t *Certificate) Code(c *codec.Codec) {
	t.Ballot.Code(c)
	codec.Uint(c, &t.Version)
}

// BatchPayload is a batch with one member's fragments.
type BatchPayload struct {
	Encoded []byte
	// WithoutFragments marks a batch with inline blobs that goes, or was accepted, without them.
	WithoutFragments bool
	// Fragments has one element for each inline blob, unless WithoutFragments is set.
	// In a PrepareReply, a damaged fragment is nil.
	Fragments [][]byte
	// ExtraFragments has the extra fragment of each of those blobs. An Accept may omit all of them if the batch is not wide.
	ExtraFragments [][]byte
}

// Code implements codec.Value.
func (p *BatchPayload) Code(c *codec.Codec) {
	c.Bytes(&p.Encoded)
	c.Bool(&p.WithoutFragments)
	codec.LimitedSlice(c, &p.Fragments, uint64(len(p.Encoded))/minInlineBlobBytes, codeBytes)
	codec.LimitedSlice(c, &p.ExtraFragments, uint64(len(p.Encoded))/minInlineBlobBytes, codeBytes)
}

// Prepare fences lower ballots and asks for the member's state.
type Prepare struct {
	Allocation cluster.AllocationID
	Ballot     cluster.Ballot
	// Home is the sender, if it takes forwarded writes.
	Home Home
	// YieldsToHolder asks for StatusHeld while the member hears from another home, unless that one is Displaced.
	YieldsToHolder bool
	Displaced      Home
	// LogAge is how far back PrepareReply.Log should reach.
	LogAge time.Duration
	// YieldsIfBusy also asks for StatusHeld while the allocation is busy: if its home is between two writes, or if Home is zero.
	YieldsIfBusy bool
}

// GetKind implements Request.
func (*Prepare) GetKind() Kind { return KindPrepare }

// GetAllocation implements AllocationRequest.
func (m *Prepare) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Prepare) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Ballot.Code(c)
	m.Home.Code(c)
	c.Bool(&m.YieldsToHolder)
	m.Displaced.Code(c)
	codec.Int(c, &m.LogAge)
	if c.HasVersion(5) {
		c.Bool(&m.YieldsIfBusy)
	}
}

// PrepareReply answers Prepare. The tail has its fragments, so a recovery needs no further round.
type PrepareReply struct {
	Status   Status
	Promised cluster.Ballot
	LowSpace bool
	// HasRecordSpace, with LowSpace, means that the member is far from refusing the records of new files.
	HasRecordSpace bool
	// IsBacklogged means that the member takes no new fragments until a batch is committed.
	IsBacklogged bool
	// Holder is set with StatusHeld, and so is Committed. It may be zero if IsBusy, which is that of HomeReport.
	Holder Home
	IsBusy bool
	// Log is set by the member's node.
	Log ReplyLog
	// WallTime is the member's clock in Unix nanoseconds. Its node sets it, and RunID.
	WallTime    int64
	RunID       cluster.RunID
	Committed   history.Head
	Certificate Certificate
	Tail        []BatchPayload
	// HasUnreadable means that a nil fragment in Tail may be intact: its read has failed.
	HasUnreadable bool
	// OfferedFormat is set by the member's node, as in AcceptReply.
	OfferedFormat history.Format
}

// Code implements codec.Value.
func (r *PrepareReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	r.Promised.Code(c)
	c.Bool(&r.LowSpace)
	if r.LowSpace {
		c.Bool(&r.HasRecordSpace)
	}
	c.Bool(&r.IsBacklogged)
	r.Holder.Code(c)
	r.Log.Code(c)
	codec.Int(c, &r.WallTime)
	r.RunID.Code(c)
	r.Committed.Code(c)
	r.Certificate.Code(c)
	codec.Slice(c, &r.Tail, (*BatchPayload).Code)
	c.Bool(&r.HasUnreadable)
	codec.Uint(c, &r.OfferedFormat)
	if c.HasVersion(5) {
		c.Bool(&r.IsBusy)
	}
}

// Accept appends consecutive batches. The first one names the parent.
type Accept struct {
	Allocation cluster.AllocationID
	Ballot     cluster.Ballot
	// Home is that of Prepare.
	Home Home
	// Decided and DecisionLag are a piggybacked Commit.
	Decided     history.Head
	DecisionLag time.Duration
	// Certified is the version of the certificate, which every Accept carries.
	Certified uint64
	// FastPathLimit is the highest of the versions up to the last batch that a fast path may have decided, or may yet decide.
	FastPathLimit uint64
	// Recovery lets a node use its reserved space, because deletes wait for the recovery.
	Recovery bool
	Batches  []BatchPayload
	// Fallback is for the same allocation and epoch. A member serves it if it refuses Ballot as preempted.
	Fallback *Prepare
	// Rights is not encoded. The member's node sets it to the sender's.
	Rights history.Rights
}

// GetKind implements Request.
func (*Accept) GetKind() Kind { return KindAccept }

// GetAllocation implements AllocationRequest.
func (m *Accept) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Accept) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Ballot.Code(c)
	m.Home.Code(c)
	m.Decided.Code(c)
	codec.Uint(c, &m.Certified)
	codec.Uint(c, &m.FastPathLimit)
	c.Bool(&m.Recovery)
	codec.LimitedSlice(c, &m.Batches, maxAcceptBatches, (*BatchPayload).Code)
	if c.HasVersion(5) {
		codec.Optional(c, &m.Fallback, (*Prepare).Code)
		codec.Int(c, &m.DecisionLag)
	}
}

// Certify stores a certificate for the history up to Head.
type Certify struct {
	Allocation cluster.AllocationID
	Ballot     cluster.Ballot
	Head       history.Head
}

// GetKind implements Request.
func (*Certify) GetKind() Kind { return KindCertify }

// GetAllocation implements AllocationRequest.
func (m *Certify) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Certify) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Ballot.Code(c)
	m.Head.Code(c)
}

// AcceptReply answers Accept and Certify.
type AcceptReply struct {
	Status Status
	// Promised is set with StatusPreempted and StatusSuperseded.
	Promised cluster.Ballot
	// Committed is the member's version with StatusBehind.
	Committed uint64
	// LowSpace and HasRecordSpace are as in PrepareReply.
	LowSpace, HasRecordSpace bool
	WallTime                 int64
	// RunID is set by the member's node.
	RunID cluster.RunID
	// Elapsed is the member's monotonic time when an Accept arrived.
	Elapsed time.Duration
	// Outcomes has one element for each batch of an Accept.
	Outcomes []history.Outcome
	// OfferedFormat is the cluster version that the member's node has stored, or 0 if that is below 5 and the history has its format.
	OfferedFormat history.Format
	// IsBusy is that of HomeReport.
	IsBusy bool
	// Fallback answers Accept.Fallback. IsReplaced then means that the member has committed another batch in place of the last one.
	Fallback   *PrepareReply
	IsReplaced bool
	// NeedsMember is not encoded. It tells the node that the sender lacks the rights to deliver a batch that its recovery kept.
	NeedsMember bool
}

// Code implements codec.Value.
func (r *AcceptReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	if r.Status != StatusOK {
		r.Promised.Code(c)
		codec.Uint(c, &r.Committed)
	}
	c.Bool(&r.LowSpace)
	if r.LowSpace {
		c.Bool(&r.HasRecordSpace)
	}
	codec.Int(c, &r.WallTime)
	r.RunID.Code(c)
	codec.Int(c, &r.Elapsed)
	codec.Slice(c, &r.Outcomes, (*history.Outcome).Code)
	codec.Uint(c, &r.OfferedFormat)
	if c.HasVersion(5) {
		c.Bool(&r.IsBusy)
		codec.Optional(c, &r.Fallback, (*PrepareReply).Code)
		c.Bool(&r.IsReplaced)
	}
}

// Commit announces a decision. It has no reply.
type Commit struct {
	Allocation cluster.AllocationID
	Decided    history.Head
	// DecisionLag, unless 0, is the time from the arrival of the receiver's vote for Decided until its decision.
	DecisionLag time.Duration
	// Missed names members that may lack a batch. It is a hint for repair.
	Missed cluster.SlotSet
	// Abandoned is set if the coordinator gives up a ballot with undecided batches.
	Abandoned *Abandonment
	// Late is set if the decision followed the member's reply only after a delay.
	Late *LateDecision
}

// GetKind implements Request.
func (*Commit) GetKind() Kind { return KindCommit }

// GetAllocation implements AllocationRequest.
func (m *Commit) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Commit) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Decided.Code(c)
	codec.Uint(c, &m.Missed)
	codec.Optional(c, &m.Abandoned, (*Abandonment).Code)
	codec.Optional(c, &m.Late, (*LateDecision).Code)
	if c.HasVersion(5) {
		codec.Int(c, &m.DecisionLag)
	}
}

// Recover asks a member to run a recovery, for a reader that has no write grant.
// The member answers with a StatusReply when the recovery has ended.
type Recover struct {
	Allocation cluster.AllocationID
}

// GetKind implements Request.
func (*Recover) GetKind() Kind { return KindRecover }

// GetAllocation implements AllocationRequest.
func (m *Recover) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Recover) Code(c *codec.Codec) { m.Allocation.Code(c) }

func codeBytes(field *[]byte, c *codec.Codec) { c.Bytes(field) }
