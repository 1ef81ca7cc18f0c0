package history

import (
	"math"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// ConditionKind selects what a Condition requires. Values never change.
type ConditionKind uint8

// The kinds of condition.
const (
	// ConditionAbsent requires that Path has no file.
	ConditionAbsent ConditionKind = 1 + iota
	// ConditionPresent requires that Path has a file.
	ConditionPresent
	// ConditionVersion requires that Path has a file with Version.
	ConditionVersion
	// ConditionETag requires that Path has a file with ETag.
	ConditionETag
	// ConditionAllocationVersion requires that Version exists and that no file has changed since.
	// Batches that change no file, such as those of recovery and pruning, do not fail it.
	ConditionAllocationVersion
	// ConditionSourceVersion is ConditionVersion for a path that the operation only reads. It leaves the check of BaseVersion in effect.
	ConditionSourceVersion
	// ConditionPrefixAbsent requires that no path starts with Path.
	ConditionPrefixAbsent
	// ConditionOtherPathsUnchanged always holds. Format 2 needed it to check the paths that no condition names.
	ConditionOtherPathsUnchanged
	// ConditionNotRenamedOnto requires that the file at Path, if any, did not arrive there by a rename above Version.
	// Like ConditionSourceVersion, it leaves the check of BaseVersion in effect.
	ConditionNotRenamedOnto
	// ConditionFile requires that Path has a file with FileID and ContentVersion. 0 matches any value.
	ConditionFile
	// ConditionDirectoryEmpty requires that no path but Path itself starts with Path.
	ConditionDirectoryEmpty
	// ConditionLease requires that Lease has a lock on FileID, with a Lock.Sequence of at least Version. Its Path is empty.
	ConditionLease

	conditionKindEnd
)

// Condition is a precondition, evaluated before any change of its operation.
type Condition struct {
	Kind                   ConditionKind
	Path                   string
	Version                uint64
	ETag                   ETag
	FileID, ContentVersion uint64
	Lease                  uint64
}

// Code implements codec.Value.
func (n *Condition) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.CodeUint(1, &n.FileID)
	fields.CodeUint(2, &n.ContentVersion)
	fields.CodeUint(5, &n.Lease)
	fields.End()
	codec.Uint(c, &n.Kind)
	c.String(&n.Path)
	codec.Uint(c, &n.Version)
	if n.Kind == ConditionETag {
		n.ETag.Code(c)
	}
}

func (n *Condition) getEncodedSize() int {
	const fixedSize, taggedSize = 34, 37
	if n.FileID != 0 || n.ContentVersion != 0 || n.Lease != 0 {
		return fixedSize + taggedSize + len(n.Path)
	}
	return fixedSize + len(n.Path)
}

// NoBaseVersion is the Operation.BaseVersion that disables the conflict check.
const NoBaseVersion = math.MaxUint64

// CollectorAuthor is the Author of the operations that members begin by themselves, such as prunes.
const CollectorAuthor = "collector"

// Operation is the unit of atomicity: all of its changes apply, in order, or none does.
type Operation struct {
	// ID makes the operation apply at most once.
	ID cluster.UniqueID
	// KnownVersion was decided before the operation was first sent, so only later batches can contain ID.
	// It is the same in every retry.
	KnownVersion uint64
	// BaseVersion makes the operation fail with StatusConflict if it writes a path that changed above that version,
	// unless a condition names the path, or the file there stays the same. Last-writer-wins ignores it.
	BaseVersion uint64
	// IsBaseUncertain says that BaseVersion may be too low.
	IsBaseUncertain bool
	// IsUnattended checks BaseVersion despite conditions and last-writer-wins, because the writer has stopped waiting,
	// and may have saved again.
	IsUnattended bool
	Request      Request
	// Author is shown in the log.
	Author     string
	Conditions []Condition
	Changes    []Change
}

// Code implements codec.Value.
func (o *Operation) Code(c *codec.Codec) {
	o.ID.Code(c)
	fields := c.BeginTagged()
	fields.CodeFlag(1, &o.IsBaseUncertain)
	fields.CodeField(5, !o.Request.ID.IsZero(), func() { o.Request.Code(c) })
	fields.CodeFlag(6, &o.IsUnattended)
	fields.End()
	codec.Uint(c, &o.KnownVersion)
	codec.Uint(c, &o.BaseVersion)
	c.String(&o.Author)
	codeBoundedSlice(c, &o.Conditions, MaxChanges, (*Condition).Code, (*Condition).getEncodedSize)
	codeBoundedSlice(c, &o.Changes, MaxChanges, (*Change).Code, (*Change).getEncodedSize)
}

// GetEncodedSize returns an upper bound of the encoded size of a valid operation.
// AssignInlineBlobs and the version fields do not change it.
func (o *Operation) GetEncodedSize() int {
	return 52 + requestEncodedSize + len(o.Author) +
		sumSizes(o.Conditions, (*Condition).getEncodedSize) + sumSizes(o.Changes, (*Change).getEncodedSize)
}

// AddsData is false for operations that must work on a full disk: deletes, prunes, aborts and settings.
func (o *Operation) AddsData() bool {
	for i := range o.Changes {
		if kind := o.Changes[i].Kind; kind.isValid() && changeKinds[kind].addsData {
			return true
		}
	}
	return false
}

// NeedsGroupSpace is AddsData without the steps of a save whose content goes to data groups. They add only a small record here.
func (o *Operation) NeedsGroupSpace() bool {
	return slices.ContainsFunc(o.Changes, func(change Change) bool {
		switch change.Kind {
		case ChangeReserveRange, ChangeCreateUpload, ChangeCreateCheckedUpload, ChangeCompleteUpload:
			return false
		case ChangePut, ChangePutPart, ChangeWriteRanges:
			blobs := change.Content.Staged
			return len(blobs) == 0 || slices.ContainsFunc(blobs, func(blob Blob) bool { return !blob.IsRemote() })
		default:
			return change.Kind.isValid() && changeKinds[change.Kind].addsData
		}
	})
}

// AssignInlineBlobs gives each inline blob a new ID, and returns the blobs in the order of Changes.
// It replaces Changes by a copy, so a batch that contains an earlier copy of the operation is unaffected.
func (o *Operation) AssignInlineBlobs(newID func() cluster.UniqueID) []Blob {
	o.Changes = slices.Clone(o.Changes)
	for i := range o.Changes {
		if change := &o.Changes[i]; change.hasInlineBlob() {
			change.Content.Inline = newID()
		}
	}
	return o.AppendInlineBlobs(nil)
}

// AppendInlineBlobs appends the inline blobs in the order of Changes.
func (o *Operation) AppendInlineBlobs(blobs []Blob) []Blob {
	for i := range o.Changes {
		if change := &o.Changes[i]; change.hasInlineBlob() {
			blobs = append(blobs, Blob{ID: change.Content.Inline, Size: change.Content.Size})
		}
	}
	return blobs
}
