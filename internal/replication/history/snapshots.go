package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// MaxSnapshots limits the snapshots of an allocation. A schedule may exceed it, so that no user can stop one.
	MaxSnapshots = 4096
	// MaxSnapshotNameLength is in bytes.
	MaxSnapshotNameLength = 128
	// CurrentVersion is the Version of a ChangeCreateSnapshot that selects the parent of its batch.
	CurrentVersion = latestVersion

	snapshotEncodedSize = 80
)

// A name is valid as that of a directory, and is never a version number.
var (
	snapshotNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._-]*$`)
	numberPattern       = regexp.MustCompile(`^\d+$`)
)

// Snapshot names a version, and keeps it readable past the horizon.
type Snapshot struct {
	Name string
	// ID ascends in order of creation, and is never reused.
	ID      uint64
	Version uint64
	Author  string
	// The times are in Unix nanoseconds. ExpiryTime and LockedUntil are 0 if unset.
	CreationTime, ExpiryTime, LockedUntil int64
	// Lifetime, unless 0, gives the ExpiryTime of a new snapshot by the members' clocks.
	Lifetime time.Duration
}

// Code implements codec.Value.
func (s *Snapshot) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.End()
	codec.Uint(c, &s.ID)
	c.String(&s.Name)
	codec.Uint(c, &s.Version)
	c.String(&s.Author)
	codec.Int(c, &s.CreationTime)
	codec.Int(c, &s.ExpiryTime)
	codec.Int(c, &s.LockedUntil)
	codec.Int(c, &s.Lifetime)
}

func (s *Snapshot) getEncodedSize() int {
	if s == nil {
		return 0
	}
	return snapshotEncodedSize + len(s.Name) + len(s.Author)
}

// ValidateSnapshotName checks the length and the characters of name.
func ValidateSnapshotName(name string) error {
	switch {
	case len(name) > MaxSnapshotNameLength:
		return checkLimit("snapshot name length", len(name), MaxSnapshotNameLength)
	case numberPattern.MatchString(name):
		return fmt.Errorf("snapshot name %q has only digits, like a version number", name)
	case !snapshotNamePattern.MatchString(name):
		return fmt.Errorf("snapshot name %q must start with a letter or digit, and contain only those and '.', '_' or '-'", name)
	default:
		return nil
	}
}

func (s *Snapshot) validate(kind ChangeKind) error {
	switch {
	case s == nil:
		return errors.New("snapshot is absent")
	case s.Lifetime < 0 || s.LockedUntil < 0:
		return fmt.Errorf("snapshot lifetime %v or lock time %d is negative", s.Lifetime, s.LockedUntil)
	case kind == ChangeCreateSnapshot && findSchedulePeriod(s.Name) >= 0:
		return fmt.Errorf("snapshot name %q is reserved for the schedule", s.Name)
	default:
		return cmp.Or(ValidateSnapshotName(s.Name), checkLimit("author length", len(s.Author), MaxAuthorLength))
	}
}

// SnapshotState is the part of State that describes snapshots.
type SnapshotState struct {
	LastID uint64
	// Count omits the deleted snapshots that are still pinned, which DeletedCount counts.
	Count, DeletedCount uint64
	// EndedCount counts the removed pins whose files a prune has yet to expire.
	EndedCount uint64
	// FileCount counts the earlier versions that only pins keep.
	FileCount uint64
	// HighestVersion is an upper bound of the pinned versions.
	HighestVersion uint64
	// FirstDeletionVersion is the lowest version that deleted a snapshot which is still pinned, or 0.
	FirstDeletionVersion uint64
	// LockedUntil is the highest of any snapshot so far.
	LockedUntil int64
	// MaintenanceTime is when the next ChangeMaintainSnapshots is due, or 0.
	MaintenanceTime int64
}

// Code implements codec.Value.
func (s *SnapshotState) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.End()
	codec.Uint(c, &s.LastID)
	codec.Uint(c, &s.Count)
	codec.Uint(c, &s.DeletedCount)
	codec.Uint(c, &s.EndedCount)
	codec.Uint(c, &s.FileCount)
	codec.Uint(c, &s.HighestVersion)
	codec.Uint(c, &s.FirstDeletionVersion)
	codec.Int(c, &s.LockedUntil)
	codec.Int(c, &s.MaintenanceTime)
}

func (k keyBuilder) makeSnapshotKey(name string) []byte {
	return k.makeEscapedPrefix(kv.SpaceOld, tagSnapshot, name)
}

func decodeSnapshot(value []byte) (snapshot Snapshot) {
	decodeStored(value, &snapshot)
	return snapshot
}

// hasTimePassed uses only the batch's own time, because State.Time may come from an earlier coordinator with a wrong clock.
func (a *applier) hasTimePassed(unixNanoseconds int64) bool { return unixNanoseconds <= a.verifiedTime }

func (a *applier) applyCreateSnapshot(change *Change) Status {
	snapshot := *change.Snapshot
	if snapshot.Version = change.Version; change.Version == CurrentVersion {
		snapshot.Version = a.state.Head.Version
	}
	switch status := a.state.checkVersion(a.effects.Writes, a.keys, snapshot.Version); {
	case status != StatusOK:
		return status
	case a.getValue(a.keys.makeSnapshotKey(snapshot.Name)) != nil:
		return StatusSnapshotExists
	case a.state.Snapshots.Count >= MaxSnapshots:
		return StatusTooManySnapshots
	}
	a.addSnapshot(&snapshot)
	a.result.SnapshotVersion = snapshot.Version
	return StatusOK
}

// ComputeExpiryTime returns the ExpiryTime of a snapshot with that CreationTime, Lifetime and LockedUntil.
func (s *Snapshot) ComputeExpiryTime() int64 {
	if s.Lifetime == 0 {
		return 0
	}
	start := max(s.CreationTime, 0)
	return max(start+min(int64(s.Lifetime), math.MaxInt64-start), s.LockedUntil)
}

// addSnapshot sets the fields that the members choose.
func (a *applier) addSnapshot(snapshot *Snapshot) {
	state := &a.state.Snapshots
	state.LastID++
	state.Count++
	snapshot.ID, snapshot.Author, snapshot.CreationTime = state.LastID, a.operation.Author, a.state.Time
	snapshot.ExpiryTime = snapshot.ComputeExpiryTime()
	state.HighestVersion, state.LockedUntil = max(state.HighestVersion, snapshot.Version), max(state.LockedUntil, snapshot.LockedUntil)
	state.requestMaintenance(snapshot.ExpiryTime)
	a.setValue(a.keys.makeSnapshotKey(snapshot.Name), codec.Encode(snapshot))
	a.setValue(a.keys.makePinKey(snapshot.Version, snapshot.ID), []byte{0})
}

func (a *applier) applyDeleteSnapshot(change *Change) Status {
	value := a.getValue(a.keys.makeSnapshotKey(change.Snapshot.Name))
	if value == nil {
		return StatusNoSuchSnapshot
	}
	snapshot, owner := decodeSnapshot(value), change.Snapshot.Author
	switch {
	case change.Snapshot.ID != 0 && change.Snapshot.ID != snapshot.ID:
		return StatusNoSuchSnapshot
	case !a.hasTimePassed(snapshot.LockedUntil):
		return StatusSnapshotLocked
	case owner != "" && (owner != snapshot.Author || snapshot.LockedUntil != 0):
		// A user's own coordinator chooses the batch's time, so no lock ends for a user.
		return StatusNotSnapshotOwner
	}
	a.removeSnapshot(&snapshot)
	return StatusOK
}

// removeSnapshot leaves the pin until the horizon reaches this batch, as the deletion of a file leaves an earlier version.
func (a *applier) removeSnapshot(snapshot *Snapshot) {
	state := &a.state.Snapshots
	state.Count--
	state.DeletedCount++
	state.FirstDeletionVersion, a.state.LastSupersedeVersion = cmp.Or(state.FirstDeletionVersion, a.version), a.version
	a.setValue(a.keys.makeSnapshotKey(snapshot.Name), nil)
	a.setValue(a.keys.makeDeletedPinKey(a.version, snapshot.ID), binary.BigEndian.AppendUint64(nil, snapshot.Version))
}

func (q *queryContext) listSnapshots() {
	page, prefix := q.newPage(), q.keys.makeSnapshotKey(q.query.Path)
	lower := q.keys.makeSnapshotKey(max(q.query.Path, getNextPath(q.query.StartAfter)))
	iterator := newPrefixIterator(q.reader, prefix)
	defer iterator.Close()
	for isValid := iterator.SeekGE(lower); isValid && page.reserveEntry(); isValid = iterator.Next() {
		page.remainingBytes -= len(iterator.Value())
		q.answer.Snapshots = append(q.answer.Snapshots, decodeSnapshot(iterator.Value()))
	}
}
