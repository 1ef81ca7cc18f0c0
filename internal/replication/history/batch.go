// Package history is the deterministic replicated state machine of one
// allocation: its hash-linked batches, their effect on the key-value store, and
// the queries on the result. It has no I/O, clock or randomness.
package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/quorum"
)

// Hash is the SHA-256 of an encoded batch. It covers the parent's hash, and so the whole history.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Codec) { c.Array(h[:]) }

// Head identifies a history by its last batch. The zero Head is the empty history.
type Head struct {
	Version uint64
	Hash    Hash
}

// Code implements codec.Value.
func (h *Head) Code(c *codec.Codec) {
	codec.Uint(c, &h.Version)
	h.Hash.Code(c)
}

// Batch is one version of the history.
type Batch struct {
	// Format is raised to BaseFormat by Seal.
	Format  Format
	Version uint64
	Parent  Hash
	ID      cluster.UniqueID
	// Ballot is the one under which the batch was created.
	Ballot cluster.Ballot
	// Witnesses has the runs of the members whose replies count under Ballot. Each began before the batch was created.
	Witnesses cluster.RunIDs
	// NeedsCertificate means that the fast path does not decide the batch.
	NeedsCertificate bool
	// IsWide means that each member gets two fragments of each inline blob. Without it, only earlier releases took the fast path.
	IsWide bool
	// IsTriple, with IsWide, means that each member gets three. It needs Format 5.
	IsTriple bool
	// CoveredVersion is that of the certificate at the batch's creation, which a higher ballot may replace on the holders.
	CoveredVersion uint64
	// Time is the coordinator's estimate of the time, in Unix nanoseconds. No safety rule depends on it.
	Time int64
	// Undone names the batches that a recovery rolled back. If it is set, the batch is a rollback record.
	Undone     []cluster.UniqueID
	Operations []Operation
	// IsTimeVerified says that Time agrees with the median of the members' clocks. Only storedBatch encodes it.
	IsTimeVerified bool
}

// GetWidth returns the number of fragments of each inline blob that the batch's own ballot sends to a member.
func (b *Batch) GetWidth() quorum.Width {
	switch {
	case b.IsTriple:
		return quorum.Triple
	case b.IsWide:
		return quorum.Double
	}
	return quorum.Narrow
}

// IsDecidedByWriteQuorum reports whether the Accepts of W members decide the batch, under its own ballot.
func (b *Batch) IsDecidedByWriteQuorum() bool { return b.IsTriple && !b.NeedsCertificate }

func (b *Batch) codeHeader(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.CodeUint(1, &b.Format)
	fields.CodeField(2, b.Witnesses != cluster.RunIDs{}, func() { b.Witnesses.Code(c) })
	fields.CodeFlag(3, &b.NeedsCertificate)
	fields.CodeFlag(4, &b.IsWide)
	fields.CodeUint(5, &b.CoveredVersion)
	if c.HasVersion(5) {
		fields.CodeFlag(70, &b.IsTriple)
	}
	fields.End()
	codec.Uint(c, &b.Version)
	b.Parent.Code(c)
	b.ID.Code(c)
	b.Ballot.Code(c)
}

// Code implements codec.Value.
func (b *Batch) Code(c *codec.Codec) {
	b.codeHeader(c)
	codec.Int(c, &b.Time)
	codec.Slice(c, &b.Undone, (*cluster.UniqueID).Code)
	codeBoundedSlice(c, &b.Operations, MaxBatchOperations, (*Operation).Code, (*Operation).GetEncodedSize)
}

// storedBatch is the encoding that a Hash covers. It adds the trailing fields, which a Batch inside another value cannot have.
type storedBatch Batch

// Code implements codec.Value.
func (b *storedBatch) Code(c *codec.Codec) {
	(*Batch)(b).Code(c)
	if c.HasTrailingFields(b.IsTimeVerified) {
		c.Bool(&b.IsTimeVerified)
	}
	if c.IsDecoding() && b.Format == 0 {
		(*Batch)(b).convertLegacyFields()
	}
}

// SealedBatch is an immutable batch with its encoding and hash.
type SealedBatch struct {
	Batch
	Encoded []byte
	Hash    Hash
	// InlineBlobs lists the inline blobs of all operations, in order.
	InlineBlobs []Blob
}

// GetHead returns the head of the history that ends with the batch.
func (b *SealedBatch) GetHead() Head { return Head{Version: b.Version, Hash: b.Hash} }

// Seal encodes and hashes the batch, whose operations must be valid and have their inline blobs assigned.
func (b *Batch) Seal() *SealedBatch { return b.sealInFormat(max(b.Format, BaseFormat)) }

func (b *Batch) sealInFormat(format Format) *SealedBatch {
	const headerSize = 160
	sealed := &SealedBatch{Batch: *b}
	sealed.Format = format
	capacity := headerSize + sumSizes(b.Operations, (*Operation).GetEncodedSize)
	sealed.setEncoding(codec.Append(make([]byte, 0, capacity), (*storedBatch)(&sealed.Batch)))
	return sealed
}

func (b *SealedBatch) setEncoding(encoded []byte) {
	b.Encoded, b.Hash = encoded, sha256.Sum256(encoded)
	for i := range b.Operations {
		b.InlineBlobs = b.Operations[i].AppendInlineBlobs(b.InlineBlobs)
	}
}

// ParseBatch decodes, validates and hashes an untrusted batch. The result retains encoded.
func ParseBatch(encoded []byte) (*SealedBatch, error) {
	if len(encoded) > MaxEncodedBatchBytes {
		return nil, fmt.Errorf("batch of %d bytes exceeds the limit of %d", len(encoded), MaxEncodedBatchBytes)
	}
	sealed := new(SealedBatch)
	if err := codec.Decode(encoded, (*storedBatch)(&sealed.Batch)); err != nil {
		return nil, fmt.Errorf("decode batch: %w", err)
	}
	sealed.setEncoding(encoded)
	if err := sealed.validate(); err != nil {
		return nil, fmt.Errorf("batch at version %d: %w", sealed.Version, err)
	}
	return sealed, nil
}

func (b *SealedBatch) validate() error {
	if b.Version == 0 {
		return errors.New("versions start at 1")
	}
	if b.Format != 0 && (b.Format < BaseFormat || b.Format > CurrentFormat) {
		return fmt.Errorf("format is %d, and this release reads formats up to %d", b.Format, CurrentFormat)
	}
	if b.IsTriple && (!b.IsWide || b.Format < 5) {
		return fmt.Errorf("width 3 needs a wide batch of format 5, but wide is %t and the format is %d", b.IsWide, b.Format)
	}
	if err := checkLimit("operation count", len(b.Operations), MaxBatchOperations); err != nil {
		return err
	}
	for i := range b.Operations {
		if err := cmp.Or(validateID("operation", b.Operations[i].ID), b.Operations[i].Validate()); err != nil {
			return fmt.Errorf("operation %d: %w", i, err)
		}
	}
	for i, blob := range b.InlineBlobs {
		if blob.ID.IsZero() {
			return fmt.Errorf("inline blob %d has no ID", i)
		}
	}
	return nil
}

// GetParent returns the head that the batch extends.
func (b *SealedBatch) GetParent() Head { return Head{Version: b.Version - 1, Hash: b.Parent} }
