package wire

import (
	"cmp"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Read asks one member for its part of a quorum read.
type Read struct {
	Allocation cluster.AllocationID
	Query      history.Query
	// Decided is a piggybacked Commit, or nil. It is ignored unless the sender may write.
	Decided *history.Head
	// MinVersion delays the answer, for a bounded time, until the member has committed that version. See GetAwaitedVersion.
	MinVersion uint64
	// WithCurrentVersion makes every tentative batch count as one that changes the answer.
	WithCurrentVersion bool
	WithAnswer         bool
	// WithFragment asks for the fragment of a file that is one inline blob, unless that blob is CachedBlob.
	WithFragment bool
	CachedBlob   cluster.UniqueID
	// WithFrame extends WithFragment to history.Answer.GetFrameBlob. It needs version 5.
	WithFrame bool
	// WithLog asks for ReadReply.Log, back to LogAge.
	WithLog bool
	LogAge  time.Duration
	// Timeout, unless 0, is the sender's remaining time. A member whose disk has not begun the read by then answers StatusNotReady.
	Timeout time.Duration
	// AwaitsDecision follows ReadReply.IsCrowded. It extends the wait for MinVersion, and makes the member resolve a stalled tail.
	AwaitsDecision bool
	// AnswerEncoding is not encoded. The member's node sets it to the version of the sender's connection.
	AnswerEncoding Version
}

// EncodeAnswer returns ReadReply.Answer, without the fields that the sender cannot decode.
func (m *Read) EncodeAnswer(answer *history.Answer) []byte {
	return codec.EncodeVersion(answer, cmp.Or(m.AnswerEncoding, MaxVersion))
}

// GetKind implements Request.
func (*Read) GetKind() Kind { return KindRead }

// GetAllocation implements AllocationRequest.
func (m *Read) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Read) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Query.Code(c)
	codec.Optional(c, &m.Decided, (*history.Head).Code)
	codec.Uint(c, &m.MinVersion)
	c.Bool(&m.WithCurrentVersion)
	c.Bool(&m.WithAnswer)
	c.Bool(&m.WithFragment)
	m.CachedBlob.Code(c)
	c.Bool(&m.WithLog)
	codec.Int(c, &m.LogAge)
	codec.Int(c, &m.Timeout)
	if c.HasVersion(5) {
		c.Bool(&m.WithFrame)
		c.Bool(&m.AwaitsDecision)
	}
}

// GetAwaitedVersion returns the version that a member should commit before it finishes reply.
// A first request waits for the member's own tentative batches, which saves the reader a second
// round. The coordinator's does not, because it skips them.
func (m *Read) GetAwaitedVersion(reply *ReadReply) uint64 {
	if m.MinVersion == 0 && m.Decided == nil && len(reply.Tentative) > 0 {
		return reply.Tentative[len(reply.Tentative)-1].Version
	}
	return m.MinVersion
}

// TentativeBatch identifies a batch of a tail, with its history.Batch.Witnesses.
type TentativeBatch struct {
	history.Head
	Witnesses cluster.RunIDs
}

// Code implements codec.Value.
func (b *TentativeBatch) Code(c *codec.Codec) {
	b.Head.Code(c)
	b.Witnesses.Code(c)
}

// ReadReply answers Read. The fields up to Tentative are the member's state when the request
// arrived. The others may be later, and count as a second reply of the same member.
type ReadReply struct {
	Status    Status
	Promised  cluster.Ballot
	Committed uint64
	// RunID is set by the member's node.
	RunID cluster.RunID
	// Tentative lists the batches of the tail that change the query's answer.
	Tentative []TentativeBatch

	// AnswerVersion is the committed version when the reply was sent.
	AnswerVersion uint64
	// Answer is an encoded history.Answer at AnswerVersion. The reader decodes only the one that it uses.
	Answer []byte
	// Blob is that of Fragment, or the request's CachedBlob if the answer names it.
	Blob     cluster.UniqueID
	Fragment []byte
	// Log and Writers are set by the member's node.
	Log     *ReplyLog
	Writers HomeReport
	// IsCrowded means that so many reads wait for a commit that their repetitions and recoveries would delay it.
	IsCrowded bool
}

// Code implements codec.Value.
func (r *ReadReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	r.Promised.Code(c)
	codec.Uint(c, &r.Committed)
	r.RunID.Code(c)
	codec.Slice(c, &r.Tentative, (*TentativeBatch).Code)
	codec.Uint(c, &r.AnswerVersion)
	c.Bytes(&r.Answer)
	r.Blob.Code(c)
	c.Bytes(&r.Fragment)
	codec.Optional(c, &r.Log, (*ReplyLog).Code)
	if c.HasVersion(5) {
		r.Writers.Code(c)
		c.Bool(&r.IsCrowded)
	}
}

// FetchHistory asks for the committed batches above version After.
type FetchHistory struct {
	Allocation cluster.AllocationID
	After      uint64
	// MaxBatches, unless it is 0, bounds the page.
	MaxBatches uint32
	// OldestVersion is not encoded. The member's node sets it to that of the sender's Rights, and earlier batches count as pruned.
	OldestVersion uint64
}

// GetKind implements Request.
func (*FetchHistory) GetKind() Kind { return KindFetchHistory }

// GetAllocation implements AllocationRequest.
func (m *FetchHistory) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *FetchHistory) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.MaxBatches)
}

// FetchHistoryReply is one page of committed batches.
type FetchHistoryReply struct {
	Status    Status
	Committed uint64
	// Pruned means that the member no longer has the batch after After, so a state transfer is needed.
	Pruned bool
	// PrunedBallot is the result of history.FindPrunedBallot for that batch. IsDeleted replaces it for a deleted allocation.
	PrunedBallot cluster.Ballot
	IsDeleted    bool
	Batches      [][]byte
}

// Code implements codec.Value.
func (r *FetchHistoryReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	codec.Uint(c, &r.Committed)
	c.Bool(&r.Pruned)
	r.PrunedBallot.Code(c)
	c.Bool(&r.IsDeleted)
	c.ByteSlices(&r.Batches)
}

// Inspect asks for a summary of one replica, and changes nothing.
type Inspect struct {
	Allocation cluster.AllocationID
}

// GetKind implements Request.
func (*Inspect) GetKind() Kind { return KindInspect }

// GetAllocation implements AllocationRequest.
func (m *Inspect) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Inspect) Code(c *codec.Codec) { m.Allocation.Code(c) }

// InspectReply summarizes a replica.
type InspectReply struct {
	Status           Status
	Voting           bool
	Committed        history.Head
	StateDigest      uint64
	TentativeBatches uint64
	MissingFragments uint64
	Locations        []history.Location
	// LowSpace means that the member may refuse the fragments that it lacks.
	LowSpace bool
}

// Code implements codec.Value.
func (r *InspectReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	c.Bool(&r.Voting)
	r.Committed.Code(c)
	c.Fixed64(&r.StateDigest)
	codec.Uint(c, &r.TentativeBatches)
	codec.Uint(c, &r.MissingFragments)
	codec.Slice(c, &r.Locations, (*history.Location).Code)
	c.Bool(&r.LowSpace)
}
