package history

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Settings are the replicated options of an allocation. The zero value is the default.
type Settings struct {
	// LastWriterWins disables the check of Operation.BaseVersion.
	LastWriterWins bool
	// QuotaBytes limits State.GetUsedBytes, unless it is 0.
	QuotaBytes int64
	// retentionOffset is relative to DefaultRetention, so that a retention of 0 differs from the zero value.
	retentionOffset time.Duration
	// ReadOnly refuses each change of a file, and the deletion of the allocation.
	ReadOnly         bool
	SnapshotSchedule SnapshotSchedule
	// TotalQuotaBytes limits Usage.GetTotalBytes, unless it is 0.
	TotalQuotaBytes int64
	// Placement outlasts the deletion.
	Placement Placement
}

// GetRetention returns how long earlier versions should stay readable. The sender of ChangePrune applies it.
func (s Settings) GetRetention() time.Duration { return DefaultRetention + s.retentionOffset }

func (s *Settings) applyUpdate(update *SettingsUpdate) {
	if update.LastWriterWins != nil {
		s.LastWriterWins = *update.LastWriterWins
	}
	if update.QuotaBytes != nil {
		s.QuotaBytes = *update.QuotaBytes
	}
	if update.TotalQuotaBytes != nil {
		s.TotalQuotaBytes = *update.TotalQuotaBytes
	}
	if update.ReadOnly != nil {
		s.ReadOnly = *update.ReadOnly
	}
	if update.SnapshotSchedule != nil {
		s.SnapshotSchedule = *update.SnapshotSchedule
	}
	if update.Placement != nil {
		s.Placement = *update.Placement
	}
	if update.Retention != nil {
		s.retentionOffset = *update.Retention - DefaultRetention
	}
}

// Code implements codec.Value.
func (s *Settings) Code(c *codec.Codec) {
	c.Bool(&s.LastWriterWins)
	fields := c.BeginTagged()
	fields.CodeField(1, s.TotalQuotaBytes != 0, func() { codec.Int(c, &s.TotalQuotaBytes) })
	fields.CodeFlag(5, &s.ReadOnly)
	fields.CodeField(6, s.SnapshotSchedule != SnapshotSchedule{}, func() { codeSnapshotSchedule(&s.SnapshotSchedule, c) })
	fields.CodeField(9, s.Placement != PlacementDefault, func() { codec.Uint(c, &s.Placement) })
	fields.End()
	codec.Int(c, &s.QuotaBytes)
	codec.Int(c, &s.retentionOffset)
}

// State is the part of an allocation's replicated state that is not in keys. The zero value is the empty allocation.
type State struct {
	// Format is the highest Batch.Format so far.
	Format Format
	Head   Head
	// Digest is a rolling hash of all writes and results. Equal heads with different digests mean a diverged member.
	Digest uint64
	// Time is the highest Batch.Time so far, except that it follows a step back of more than maxClockSkew or maxVerifiedClockSkew.
	Time     int64
	Deleted  bool
	Settings Settings

	// Horizon is the lowest version that can be read or restored without a snapshot.
	Horizon uint64
	// HorizonTime is Time at Horizon.
	HorizonTime int64
	// PendingChunks counts the chunks of superseded paths of version Horizon that remain to be pruned.
	PendingChunks uint32
	// PrunedVersion is the highest version whose batch record is pruned. It is at most Horizon.
	PrunedVersion uint64
	// SummaryCount and SummarizedResultCount describe the summaries of the last pruned records.
	SummaryCount, SummarizedResultCount uint64
	// IdleRecordCount counts the last pruned versions that changed no file. It may be too low.
	IdleRecordCount uint64
	// KeptFileCount counts the earlier versions that the horizon has passed, and that are not released.
	KeptFileCount uint64

	// LastChangeVersion is the last version that changed a file.
	LastChangeVersion uint64
	// LastSupersedeVersion is the last version that overwrote or deleted a file, or deleted a snapshot.
	LastSupersedeVersion uint64
	// LastDeleteVersion is the last version that deleted a file.
	LastDeleteVersion uint64
	// TombstoneHorizon is the highest version of a deletion whose tombstone has expired.
	TombstoneHorizon uint64
	// LastContentVersion is the last File.ContentVersion that was assigned.
	LastContentVersion uint64

	// FileCount and FileBytes cover current files; UploadCount and UploadBytes cover incomplete uploads.
	FileCount, FileBytes     int64
	UploadCount, UploadBytes int64
	Usage                    Usage
	Spread                   SpreadState
	Snapshots                SnapshotState
	Renames                  RenameLogState
	Relocation               RelocationState
	Spans                    SpanState
	// IsRecounted is set by the second correction of Usage.
	IsRecounted bool
	// ExtentListBytes is the space of the long extent lists of earlier versions, as bytes of content. An answer adds it to Usage.
	ExtentListBytes uint64
	// RevokedTime is the highest File.Time that was ahead of Time when its file was replaced or deleted, in Unix nanoseconds.
	// A path may have changed after a time up to it, although its file has an earlier one.
	RevokedTime uint64
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Codec) {
	s.Head.Code(c)
	c.Fixed64(&s.Digest)
	fields := c.BeginTagged()
	fields.CodeUint(1, &s.Format)
	fields.CodeUint(2, &s.LastContentVersion)
	fields.CodeUint(3, &s.TombstoneHorizon)
	fields.CodeUint(8, &s.SummaryCount)
	fields.CodeUint(9, &s.SummarizedResultCount)
	fields.CodeUint(12, &s.KeptFileCount)
	fields.CodeField(13, s.Usage != Usage{}, func() { s.Usage.Code(c) })
	fields.CodeField(14, s.Spread != SpreadState{}, func() { s.Spread.Code(c) })
	fields.CodeField(20, s.Snapshots != SnapshotState{}, func() { s.Snapshots.Code(c) })
	fields.CodeUint(21, &s.IdleRecordCount)
	fields.CodeFlag(22, &s.IsRecounted)
	fields.CodeUint(23, &s.ExtentListBytes)
	fields.CodeUint(30, &s.RevokedTime)
	if c.HasVersion(5) {
		fields.CodeField(90, s.Renames != RenameLogState{}, func() { s.Renames.Code(c) })
		fields.CodeField(91, s.Relocation != RelocationState{}, func() { s.Relocation.Code(c) })
		fields.CodeField(92, s.Spans != SpanState{}, func() { s.Spans.Code(c) })
	}
	fields.End()
	codec.Int(c, &s.Time)
	c.Bool(&s.Deleted)
	s.Settings.Code(c)
	codec.Uint(c, &s.Horizon)
	codec.Int(c, &s.HorizonTime)
	codec.Uint(c, &s.PendingChunks)
	codec.Uint(c, &s.PrunedVersion)
	codec.Uint(c, &s.LastChangeVersion)
	codec.Uint(c, &s.LastSupersedeVersion)
	codec.Uint(c, &s.LastDeleteVersion)
	codec.Int(c, &s.FileCount)
	codec.Int(c, &s.FileBytes)
	codec.Int(c, &s.UploadCount)
	codec.Int(c, &s.UploadBytes)
}

// GetUsedBytes returns the usage that counts towards the quota. Earlier versions do not count.
func (s *State) GetUsedBytes() int64 { return s.FileBytes + s.UploadBytes }

// IsUnchangedBetween reports whether the versions above firstVersion, up to lastVersion, are known to have changed no file.
func (s *State) IsUnchangedBetween(firstVersion, lastVersion uint64) bool {
	return lastVersion <= s.Head.Version &&
		(s.LastChangeVersion <= firstVersion || (s.PrunedVersion-s.IdleRecordCount <= firstVersion && lastVersion <= s.PrunedVersion))
}

// IsStale reports whether the next batch would give StatusStale to an operation with knownVersion.
func (s *State) IsStale(knownVersion uint64) bool {
	return knownVersion < s.PrunedVersion || IsOutsideWindow(knownVersion, s.Head.Version)
}

// IsOutsideWindow reports whether an operation with knownVersion is certainly stale in a batch after version.
func IsOutsideWindow(knownVersion, version uint64) bool {
	return knownVersion < version && version-knownVersion > DuplicateWindow
}

// MayBeStale reports whether some State at version that is not deleted makes an operation with knownVersion stale.
func MayBeStale(knownVersion, version uint64) bool {
	return knownVersion < getPrunableVersion(version)
}

// getPrunableVersion returns the highest version whose record may be pruned in a State at version.
func getPrunableVersion(version uint64) uint64 { return version - min(version, RetainedRecords) }

// IsPrunedTo reports whether everything that only versions below horizon needed is released.
func (s *State) IsPrunedTo(horizon uint64) bool {
	return s.Snapshots.EndedCount == 0 && s.Renames.QueuedCount == 0 &&
		(s.Horizon > horizon || (s.Horizon == horizon && s.PendingChunks == 0 && !s.hasExpiredPin()))
}

// HasPrunableData reports whether pruning to the head would be worth a batch.
// It is false afterwards, so the prune batches of an idle allocation do not cause further ones.
func (s *State) HasPrunableData() bool {
	return !s.Deleted && (!s.IsPrunedTo(s.LastSupersedeVersion) || getPrunableVersion(s.Head.Version) > s.PrunedVersion+RetainedRecords)
}

// checkVersion reports whether files can be read at version.
func (s *State) checkVersion(reader kv.Reader, keys keyBuilder, version uint64) Status {
	switch {
	case version > s.Head.Version:
		return StatusVersionInFuture
	case version < s.Horizon && s.Snapshots.findPin(reader, keys, version, version) == 0:
		return StatusVersionPruned
	default:
		return StatusOK
	}
}
