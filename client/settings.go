package client

import (
	"context"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// UnlimitedRetention is the Settings.Retention that keeps every version.
const UnlimitedRetention time.Duration = math.MaxInt64

// Placement says whether an allocation stores the content of its large files in other groups than its own. The zero value acts as
// PlacementAuto, and below cluster version 5 as PlacementSingle.
type Placement = history.Placement

// The values of SettingsUpdate.Placement.
const (
	// PlacementSingle keeps content on the allocation's own 10 nodes, and moves spread content back.
	PlacementSingle = history.PlacementSingle
	// PlacementAuto spreads content once the allocation takes 2% of a member, or 0.2% of a full one.
	PlacementAuto = history.PlacementAuto
	// PlacementSpread spreads content at any size.
	PlacementSpread = history.PlacementSpread
)

// Settings are the replicated options of an allocation.
type Settings struct {
	// LastWriterWins turns ErrConcurrentWrite off, except for an Edit or Append. Conditions still apply.
	// It is off by default, because one of two overlapping saves is then lost without an error.
	// Set it for applications that rely on that behaviour of S3: journal/design-review.md.
	LastWriterWins bool `json:"last_writer_wins"`
	// QuotaBytes is 0 for no limit.
	QuotaBytes int64 `json:"quota_bytes"`
	// Retention is how long overwritten and deleted versions stay readable.
	Retention time.Duration `json:"retention"`
	// ReadOnly refuses each change of a file, and the deletion of the allocation, with ErrReadOnly.
	ReadOnly         bool             `json:"read_only,omitempty"`
	SnapshotSchedule SnapshotSchedule `json:"snapshot_schedule,omitzero"`
	// TotalQuotaBytes limits Summary.StoredByteCount, which includes earlier versions and snapshots. It is 0 for no limit.
	TotalQuotaBytes int64     `json:"total_quota_bytes,omitempty"`
	Placement       Placement `json:"placement,omitzero"`
}

// SettingsUpdate changes the settings whose fields are not nil.
type SettingsUpdate struct {
	LastWriterWins   *bool             `json:"last_writer_wins,omitempty"`
	QuotaBytes       *int64            `json:"quota_bytes,omitempty"`
	Retention        *time.Duration    `json:"retention,omitempty"`
	ReadOnly         *bool             `json:"read_only,omitempty"`
	SnapshotSchedule *SnapshotSchedule `json:"snapshot_schedule,omitempty"`
	TotalQuotaBytes  *int64            `json:"total_quota_bytes,omitempty"`
	Placement        *Placement        `json:"placement,omitempty"`
}

// Summary is the state of an allocation at one version.
type Summary struct {
	Version uint64 `json:"version"`
	// OldestVersion is the lowest version that this key can read or restore, apart from those of snapshots.
	OldestVersion uint64 `json:"oldest_version"`
	FileCount     int64  `json:"files"`
	ByteCount     int64  `json:"bytes"`
	// UploadByteCount is the size of the incomplete multipart uploads. The quota limits its sum with ByteCount.
	UploadByteCount int64 `json:"upload_bytes"`
	// StoredByteCount is the size of all content, with that of earlier versions, before erasure coding. Shared content counts once.
	// RetainedByteCount is the sum of the sizes of the earlier versions.
	// Both are -1 for an allocation of an earlier format, until about a minute after the upgrade.
	StoredByteCount   int64 `json:"stored_bytes"`
	RetainedByteCount int64 `json:"retained_bytes"`
	// SpreadByteCount is the part of StoredByteCount that other groups store.
	SpreadByteCount int64    `json:"spread_bytes,omitempty"`
	Settings        Settings `json:"settings"`
}

// GetSummary returns the allocation's version, usage and settings.
func (a *Allocation) GetSummary(ctx context.Context) (Summary, error) {
	answer, err := a.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil {
		return Summary{}, a.wrapError("read the state of", "", err)
	}
	state := answer.State
	settings := Settings{
		LastWriterWins: state.Settings.LastWriterWins, QuotaBytes: state.Settings.QuotaBytes, Retention: state.Settings.GetRetention(),
		ReadOnly: state.Settings.ReadOnly, SnapshotSchedule: state.Settings.SnapshotSchedule, TotalQuotaBytes: state.Settings.TotalQuotaBytes,
		Placement: state.Settings.Placement,
	}
	usage := state.Usage
	if !usage.IsCounted && answer.Version > 0 {
		usage = history.Usage{StoredBytes: -1, RetainedBytes: -1}
	}
	return Summary{
		Version: answer.Version, OldestVersion: state.Horizon, FileCount: state.FileCount, ByteCount: state.FileBytes,
		UploadByteCount: state.UploadBytes, StoredByteCount: usage.GetTotalBytes(), RetainedByteCount: usage.RetainedBytes,
		SpreadByteCount: usage.RemoteBytes, Settings: settings,
	}, nil
}

// GetVersion returns the latest acknowledged version of the allocation, or a newer one.
func (a *Allocation) GetVersion(ctx context.Context) (uint64, error) {
	summary, err := a.GetSummary(ctx)
	return summary.Version, err
}

// UpdateSettings commits update as a version of the allocation. It needs an admin key.
func (a *Allocation) UpdateSettings(ctx context.Context, update SettingsUpdate) error {
	var m mutation
	m.AddChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate(update)})
	err := a.getEngine().RequireAdmin(ctx)
	if err == nil {
		_, err = a.beginCall().Commit(ctx, &m.Mutation)
	}
	return a.wrapError("update the settings of", "", err)
}
