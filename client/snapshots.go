package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MaxSnapshots limits the snapshots of one allocation.
const MaxSnapshots = history.MaxSnapshots

// SnapshotSchedule has the numbers of Hourly, Daily and Weekly snapshots that the cluster creates and keeps.
type SnapshotSchedule = history.SnapshotSchedule

// Snapshot is a named version of an allocation, which stays readable after the retention.
type Snapshot struct {
	Name      string    `json:"name"`
	Version   uint64    `json:"version"`
	CreatedAt time.Time `json:"created_at"`
	// Author is an access key's ID, or the name of a cluster process.
	Author string `json:"author"`
	// AuthorName is the key's name. Only ListSnapshots sets it, and only if the controllers answer.
	AuthorName string `json:"author_name,omitempty"`
	// ExpiresAt is zero for a snapshot that is kept until it is deleted.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// LockedUntil is zero for a snapshot without a lock.
	LockedUntil time.Time `json:"locked_until,omitzero"`
}

// SnapshotOptions are the optional parameters of CreateSnapshot.
type SnapshotOptions struct {
	// Lifetime, unless 0, is the time after which the cluster deletes the snapshot. A lock extends it.
	Lifetime time.Duration
	// LockedUntil, unless zero, is the time before which nobody can delete the snapshot or its allocation. It needs an admin key.
	LockedUntil time.Time
}

func makeSnapshot(stored *history.Snapshot) Snapshot {
	convertTime := func(unixNanoseconds int64) time.Time {
		if unixNanoseconds == 0 {
			return time.Time{}
		}
		return time.Unix(0, unixNanoseconds).UTC()
	}
	return Snapshot{
		Name: stored.Name, Version: stored.Version, CreatedAt: convertTime(stored.CreationTime), Author: stored.Author,
		ExpiresAt: convertTime(stored.ExpiryTime), LockedUntil: convertTime(stored.LockedUntil),
	}
}

// CreateSnapshot names the current version, or that of a handle from AtVersion. It takes one commit for any number of files.
// A name has letters, digits, '.', '_' and '-'. One that is in use is ErrSnapshotExists.
func (a *Allocation) CreateSnapshot(ctx context.Context, name string, options SnapshotOptions) (Snapshot, error) {
	snapshot := history.Snapshot{Name: name, Lifetime: options.Lifetime}
	var err error
	if !options.LockedUntil.IsZero() {
		snapshot.LockedUntil, err = options.LockedUntil.UnixNano(), a.checkSnapshotLock(ctx, options.LockedUntil)
	}
	call := a.getHandle().AtCurrentVersion().BeginCall()
	change := history.Change{Kind: history.ChangeCreateSnapshot, Snapshot: new(snapshot), Version: history.CurrentVersion}
	if version := a.getHandle().GetPinnedVersion(); err == nil && version != nil {
		change.Version = *version
		err = checkVersionGranted(ctx, call, &change)
	}
	var result history.Result
	if err == nil {
		var m mutation
		m.AddChange(change)
		result, err = call.Commit(ctx, &m.Mutation)
	}
	if err != nil {
		return Snapshot{}, a.wrapSnapshotError("create", name, err)
	}
	snapshot.Version, snapshot.CreationTime, snapshot.Author = result.SnapshotVersion, result.Time, a.getHandle().GetAuthor()
	snapshot.ExpiryTime = snapshot.ComputeExpiryTime()
	return makeSnapshot(&snapshot), nil
}

func (a *Allocation) checkSnapshotLock(ctx context.Context, lockedUntil time.Time) error {
	if err := a.getEngine().RequireAdmin(ctx); err != nil {
		return err
	}
	const maxLockYears = 100
	now, err := a.beginCall().ReadGroupTime(ctx)
	if err == nil && (lockedUntil.Before(now) || lockedUntil.After(now.AddDate(maxLockYears, 0, 0))) {
		return engine.MakeInvalidError("lock time %s is not within the next %d years", lockedUntil.Format(time.RFC3339), maxLockYears)
	}
	return err
}

// GetSnapshot returns the snapshot with name, or ErrSnapshotNotFound.
func (a *Allocation) GetSnapshot(ctx context.Context, name string) (Snapshot, error) {
	stored, err := a.findSnapshot(ctx, name)
	return makeSnapshot(&stored), a.wrapSnapshotError("find", name, err)
}

func (a *Allocation) findSnapshot(ctx context.Context, name string) (history.Snapshot, error) {
	if err := history.ValidateSnapshotName(name); err != nil {
		return history.Snapshot{}, engine.MakeInvalidError("%v", err)
	}
	answer, err := a.beginCall().RunQuery(ctx, history.Query{Kind: history.QuerySnapshots, Path: name, Limit: 1})
	if err != nil || len(answer.Snapshots) == 0 || answer.Snapshots[0].Name != name {
		return history.Snapshot{}, cmp.Or(err, ErrSnapshotNotFound)
	}
	return answer.Snapshots[0], nil
}

// AtSnapshot is AtVersion for the version of the snapshot with name.
func (a *Allocation) AtSnapshot(ctx context.Context, name string) (*Allocation, error) {
	snapshot, err := a.GetSnapshot(ctx, name)
	if err != nil {
		return nil, err
	}
	return a.AtVersion(snapshot.Version), nil
}

// ListSnapshots returns the snapshots in order of version.
func (a *Allocation) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	snapshots, query := []Snapshot{}, history.Query{Kind: history.QuerySnapshots}
	names := authorNames{control: a.getEngine().GetControl(), names: map[string]string{}}
	for hasNextPage := true; hasNextPage; {
		answer, err := a.beginCall().RunQuery(ctx, query)
		if err != nil {
			return nil, a.wrapError("list the snapshots of", "", err)
		}
		for index := range answer.Snapshots {
			snapshot := makeSnapshot(&answer.Snapshots[index])
			snapshot.AuthorName = names.findName(ctx, snapshot.Author)
			snapshots, query.StartAfter = append(snapshots, snapshot), snapshot.Name
		}
		hasNextPage = answer.Truncated
	}
	slices.SortStableFunc(snapshots, func(a, b Snapshot) int { return cmp.Compare(a.Version, b.Version) })
	return snapshots, nil
}

// DeleteSnapshot deletes the snapshot with name, and returns it. That needs the key that created it, or an admin key.
// Its version stays readable for the allocation's retention, and its space is freed afterwards.
func (a *Allocation) DeleteSnapshot(ctx context.Context, name string) (Snapshot, error) {
	stored, err := a.findSnapshot(ctx, name)
	// The ID keeps a delayed deletion from applying to a later snapshot with the same name.
	target := &history.Snapshot{Name: name, ID: stored.ID, Author: a.getHandle().GetAuthor()}
	if err == nil && (stored.Author != target.Author || stored.LockedUntil != 0) {
		if err = a.getEngine().RequireAdmin(ctx); err == nil {
			target.Author = ""
		} else if errors.Is(err, ErrPermission) {
			err = nil // The members name the cause.
		}
	}
	if err == nil {
		var m mutation
		m.AddChange(history.Change{Kind: history.ChangeDeleteSnapshot, Snapshot: target})
		_, err = a.beginCall().Commit(ctx, &m.Mutation)
	}
	if err != nil {
		return Snapshot{}, a.wrapSnapshotError("delete", name, err)
	}
	return makeSnapshot(&stored), nil
}

func (a *Allocation) wrapSnapshotError(verb, name string, err error) error {
	return a.wrapError(fmt.Sprintf("%s snapshot %.200q of", verb, name), "", err)
}
