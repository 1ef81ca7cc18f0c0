package history

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

// ErrLimit is wrapped by validation errors for a value above one of the limits.
var ErrLimit = errors.New("exceeds the limit")

func checkLimit[T ~int | ~int64](name string, value, limit T) error {
	if value < 0 {
		return fmt.Errorf("%s %d is negative", name, value)
	}
	if value > limit {
		return fmt.Errorf("%s %d %w of %d", name, value, ErrLimit, limit)
	}
	return nil
}

func validatePath(path string, isPrefix bool) error {
	if path == "" && !isPrefix {
		return errors.New("path is empty")
	}
	return checkLimit("path length", len(path), MaxPathLength)
}

func validateID(name string, id cluster.UniqueID) error {
	if id.IsZero() {
		return fmt.Errorf("%s ID is zero", name)
	}
	return nil
}

// ValidateAttributes checks MaxAttributes and MaxAttributeBytes.
func ValidateAttributes(attributes []Attribute) error {
	totalLength := sumSizes(attributes, func(attribute *Attribute) int { return len(attribute.Key) + len(attribute.Value) })
	return cmp.Or(checkLimit("attribute count", len(attributes), MaxAttributes), checkLimit("attribute size", totalLength, MaxAttributeBytes))
}

// Validate checks everything that does not depend on the allocation's state.
// The operation's ID, its versions and its inline blob IDs may still be unset.
func (o *Operation) Validate() error {
	if len(o.Changes) == 0 {
		return errors.New("operation has no changes")
	}
	if err := cmp.Or(
		checkLimit("author length", len(o.Author), MaxAuthorLength),
		checkLimit("condition count", len(o.Conditions), MaxChanges),
		checkLimit("change count", len(o.Changes), MaxChanges),
	); err != nil {
		return err
	}
	for i := range o.Conditions {
		if err := o.Conditions[i].validate(); err != nil {
			return fmt.Errorf("condition %d: %w", i, err)
		}
	}
	for i := range o.Changes {
		if err := o.Changes[i].validate(); err != nil {
			return fmt.Errorf("change %d (%s): %w", i, o.Changes[i].Kind, err)
		}
	}
	return checkLimit("operation size", o.GetEncodedSize(), MaxBatchBytes)
}

func (n *Condition) validate() error {
	if n.Kind < ConditionAbsent || n.Kind >= conditionKindEnd {
		return fmt.Errorf("unknown kind %d", n.Kind)
	}
	mayBeEmpty := n.Kind == ConditionAllocationVersion || n.Kind == ConditionPrefixAbsent || n.Kind == ConditionOtherPathsUnchanged
	return validatePath(n.Path, mayBeEmpty || n.Kind == ConditionLease)
}

func (h *Change) validate() error {
	if !h.Kind.isValid() {
		return errors.New("unknown kind")
	}
	if h.Prune != nil {
		if err := checkLimit("released path count", len(h.Prune.ReleasedPaths)+len(h.Prune.ReleasedRanges), MaxReleasedPaths); err != nil {
			return err
		}
	}
	for fields := changeKinds[h.Kind].fields; fields != 0; fields &= fields - 1 {
		if err := h.validateField(fields & -fields); err != nil {
			return err
		}
	}
	return nil
}

func (h *Change) validateField(field fieldSet) error {
	switch field {
	case fieldPath:
		return validatePath(h.Path, changeKinds[h.Kind].isPrefix)
	case fieldSource:
		return validatePath(h.Source, changeKinds[h.Kind].isPrefix)
	case fieldContent:
		return h.Content.validate()
	case fieldAttributes:
		return ValidateAttributes(h.Attributes)
	case fieldRemovedAttributes:
		return checkLimit("removed attribute count", len(h.RemovedAttributes), MaxAttributes)
	case fieldUpload:
		return validateID("upload", h.Upload)
	case fieldPartNumber:
		if h.PartNumber < 1 || h.PartNumber > MaxParts {
			return fmt.Errorf("part number %d is not between 1 and %d", h.PartNumber, MaxParts)
		}
	case fieldRange:
		if h.Offset < 0 || h.Length < ToEnd {
			return fmt.Errorf("range has offset %d and length %d", h.Offset, h.Length)
		}
	case fieldParts:
		if len(h.Parts) == 0 {
			return errors.New("part list is empty")
		}
		return checkLimit("part count", len(h.Parts), MaxParts)
	case fieldLock:
		return h.Lock.validate()
	case fieldPieces:
		return validatePieces(h.Pieces)
	case fieldBlob:
		if h.Kind == ChangeRelocateBlob {
			return h.validateRelocation()
		}
		if h.Blob.IsInline() {
			return fmt.Errorf("blob %s is inline", h.Blob)
		}
		return validateID("blob", h.Blob)
	case fieldUsage:
		if h.Usage == nil {
			return errors.New("usage is absent")
		}
	case fieldSnapshot:
		return h.Snapshot.validate(h.Kind)
	case fieldSpread:
		return h.Spread.validate(h.Kind)
	case fieldSettings:
		return h.Settings.validate()
	case fieldFlags, fieldVersion, fieldWorkLimit:
	}
	return nil
}

func (t *Content) validate() error {
	if len(t.Staged) == 0 {
		return checkLimit("inline size", t.Size, erasure.InlineLimit)
	}
	if err := cmp.Or(checkLimit("size", t.Size, MaxFileSize), checkLimit("staged blob count", len(t.Staged), MaxExtents)); err != nil {
		return err
	}
	var stagedSize int64
	for _, blob := range t.Staged {
		if blob.ID.IsZero() || blob.Size <= 0 || blob.Size > t.Size {
			return fmt.Errorf("staged blob %s of %d bytes is invalid in content of %d bytes", blob.ID, blob.Size, t.Size)
		}
		stagedSize += blob.Size
	}
	if stagedSize != t.Size {
		return fmt.Errorf("staged blobs have %d bytes, but the size is %d", stagedSize, t.Size)
	}
	return nil
}

func (u *SettingsUpdate) validate() error {
	if err := u.Placement.validate(); err != nil {
		return err
	}
	if u.SnapshotSchedule != nil {
		if err := u.SnapshotSchedule.validate(); err != nil {
			return err
		}
	}
	if u.Retention != nil && *u.Retention < 0 {
		return fmt.Errorf("retention %s is negative", *u.Retention)
	}
	if u.TotalQuotaBytes != nil {
		if err := checkLimit("total quota", *u.TotalQuotaBytes, maxUsedBytes); err != nil {
			return err
		}
	}
	if u.QuotaBytes != nil {
		return checkLimit("quota", *u.QuotaBytes, maxUsedBytes)
	}
	return nil
}
