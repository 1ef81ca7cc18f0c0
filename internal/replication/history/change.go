package history

import (
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// ChangeKind selects what a Change does. Values never change.
type ChangeKind uint8

// The kinds of change, each with the fields of Change that it uses.
const (
	// ChangePut sets Path to Content and Attributes.
	ChangePut ChangeKind = 1 + iota
	// ChangeDelete removes Path. An absent path is StatusNotFound unless IgnoreAbsent.
	ChangeDelete
	// ChangeRename moves Source to Path, and replaces any file there.
	ChangeRename
	// ChangeCopy sets Path to the content of Source, which may equal Path. With ReplaceAttributes it uses Attributes.
	ChangeCopy
	// ChangeDeletePrefix removes each path that starts with Path. No match is StatusNotFound unless IgnoreAbsent.
	ChangeDeletePrefix
	// ChangeRenamePrefix replaces the prefix Source by Path in each path, and replaces files at the new paths.
	ChangeRenamePrefix
	// ChangeRestore returns Path to its state at Version, which deletes it if it was absent then.
	ChangeRestore
	// ChangeRestorePrefix restores each path that starts with Path and changed above Version. The empty prefix is the whole allocation.
	ChangeRestorePrefix
	// ChangeCreateUpload starts the multipart upload (Path, Upload), with the Attributes of the future file.
	ChangeCreateUpload
	// ChangePutPart sets PartNumber of (Path, Upload) to Content and Attributes.
	ChangePutPart
	// ChangeCopyPart sets PartNumber of (Path, Upload) to Length bytes of Source from Offset. Length may be ToEnd.
	ChangeCopyPart
	// ChangeCompleteUpload sets Path to the concatenation of Parts and ends the upload. Attributes override the upload's by key.
	ChangeCompleteUpload
	// ChangeAbortUpload ends (Path, Upload) and releases its parts. If Version is not 0, a change of the upload above it is StatusConflict.
	ChangeAbortUpload
	// ChangeAbortBlob releases the staged blob Blob, and bars later operations from naming it. It does nothing if the blob
	// is named. The ID of an inline blob is invalid.
	ChangeAbortBlob
	// ChangeSettings applies Settings.
	ChangeSettings
	// ChangePrune advances the horizon towards Version.
	// Its work is bounded, also by WorkLimit unless that is 0: repeat it until State.IsPrunedTo(Version).
	ChangePrune
	// ChangeDeleteAllocation is final. With OnlyIfEmpty it needs an allocation without files.
	ChangeDeleteAllocation
	// ChangeCreateCheckedUpload is ChangeCreateUpload for an upload whose completion has this operation's BaseVersion too.
	ChangeCreateCheckedUpload
	// ChangeSetAttributes removes the RemovedAttributes of Path, and then sets Attributes by key. It keeps the content and its version.
	ChangeSetAttributes
	// ChangeWriteRanges sets Path to Attributes and the concatenation of Pieces, which refer to Content and to Source. That may equal Path.
	ChangeWriteRanges
	// ChangeCancelRequest gives StatusCanceled to the attempts of the operation's Request up to its own. Path is only shown in the log.
	ChangeCancelRequest
	// ChangeSetLock replaces the lock of Lock.Lease, and renews it. One without ranges is removed. Path only describes it.
	ChangeSetLock
	// ChangeCorrectUsage adds Usage to counts that omit earlier formats.
	ChangeCorrectUsage

	// The following kinds use Spread. The first four apply to an owner, and the others to a data allocation.

	// ChangeAddLocation permits reservations in the data allocation Peer, which must have committed ChangeSetOwner.
	ChangeAddLocation
	// ChangeReserveRange permits files to name the blobs of Range in Peer. A counter that was reserved before is StatusConflict.
	ChangeReserveRange
	// ChangeSealRange ends that permission, and queues the range.
	ChangeSealRange
	// ChangeFinishRelease removes Blobs, and Range unless it is empty, from the queue of Peer.
	ChangeFinishRelease
	// ChangeSetOwner makes an unused allocation a data allocation of Peer.
	ChangeSetOwner
	// ChangeStoreBlobs keeps each staged blob of Content until its owner releases it.
	ChangeStoreBlobs
	// ChangeDeleteBlobs releases Blobs.
	ChangeDeleteBlobs
	// ChangeCloseRange releases the blobs of Range that Blobs does not list, and refuses further ones.
	ChangeCloseRange

	// ChangeCreateSnapshot names Version, which may be CurrentVersion. It uses the Name, Lifetime and LockedUntil of Snapshot.
	ChangeCreateSnapshot
	// ChangeDeleteSnapshot deletes the snapshot with the Name of Snapshot. Its ID and Author must match too, unless they are zero.
	ChangeDeleteSnapshot
	// ChangeMaintainSnapshots deletes the expired snapshots, and follows the schedule. It is StatusNotFound unless that is due.
	ChangeMaintainSnapshots
	// ChangeCopyVersion is ChangeCopy of the file that Source had at Version.
	ChangeCopyVersion
)

// The kinds that need format 5.
const (
	// ChangeRelocateBlob replaces Blob, which the file at Source uses, by the only staged blob of Content. It changes no file.
	ChangeRelocateBlob ChangeKind = 90 + iota
	// ChangeReserveCopies is ChangeReserveRange for relocations. A full or read-only allocation accepts it.
	ChangeReserveCopies
	// ChangeSetShortage stores IsShortOfSpace.
	ChangeSetShortage
	// ChangeSumFiles gives the next files their spans, until State.NeedsSums is false.
	ChangeSumFiles
)

// ToEnd is the Change.Length that selects the remainder of the source.
const ToEnd = -1

// fieldSet says which fields of a Change a kind encodes and validates.
type fieldSet uint32

const (
	fieldPath fieldSet = 1 << iota
	fieldSource
	fieldContent
	fieldAttributes
	fieldFlags
	fieldVersion
	fieldUpload
	fieldPartNumber
	fieldRange
	fieldParts
	fieldBlob
	fieldSettings
	fieldWorkLimit
	fieldRemovedAttributes
	fieldPieces
	fieldLock
	fieldUsage
	fieldSpread
	fieldSnapshot
)

var changeKinds = [...]struct {
	name     string
	fields   fieldSet
	isPrefix bool
	addsData bool
	// minFormat is the lowest State.Format in which the kind has an effect.
	minFormat Format
}{
	ChangePut:           {name: "put", fields: fieldPath | fieldContent | fieldAttributes, addsData: true},
	ChangeDelete:        {name: "delete", fields: fieldPath | fieldFlags},
	ChangeRename:        {name: "rename", fields: fieldPath | fieldSource, addsData: true},
	ChangeCopy:          {name: "copy", fields: fieldPath | fieldSource | fieldAttributes | fieldFlags, addsData: true},
	ChangeDeletePrefix:  {name: "delete-prefix", fields: fieldPath | fieldFlags, isPrefix: true},
	ChangeRenamePrefix:  {name: "rename-prefix", fields: fieldPath | fieldSource, isPrefix: true, addsData: true},
	ChangeRestore:       {name: "restore", fields: fieldPath | fieldVersion, addsData: true},
	ChangeRestorePrefix: {name: "restore-prefix", fields: fieldPath | fieldVersion, isPrefix: true, addsData: true},
	ChangeCreateUpload:  {name: "create-upload", fields: fieldPath | fieldUpload | fieldAttributes, addsData: true},
	ChangePutPart: {
		name: "put-part", fields: fieldPath | fieldUpload | fieldPartNumber | fieldContent | fieldAttributes, addsData: true,
	},
	ChangeCopyPart:         {name: "copy-part", fields: fieldPath | fieldUpload | fieldPartNumber | fieldSource | fieldRange, addsData: true},
	ChangeCompleteUpload:   {name: "complete-upload", fields: fieldPath | fieldUpload | fieldParts | fieldAttributes, addsData: true},
	ChangeAbortUpload:      {name: "abort-upload", fields: fieldPath | fieldUpload | fieldVersion},
	ChangeAbortBlob:        {name: "abort-blob", fields: fieldBlob},
	ChangeSettings:         {name: "settings", fields: fieldSettings},
	ChangePrune:            {name: "prune", fields: fieldVersion | fieldWorkLimit},
	ChangeDeleteAllocation: {name: "delete-allocation", fields: fieldFlags},

	ChangeCreateCheckedUpload: {name: "create-upload", fields: fieldPath | fieldUpload | fieldAttributes, addsData: true},
	ChangeSetAttributes:       {name: "set-attributes", fields: fieldPath | fieldAttributes | fieldRemovedAttributes, addsData: true},
	ChangeSetLock:             {name: "set-lock", fields: fieldPath | fieldLock},
	ChangeWriteRanges: {
		name: "write-ranges", fields: fieldPath | fieldSource | fieldContent | fieldPieces | fieldAttributes, addsData: true,
	},
	ChangeCancelRequest: {name: "cancel-request", fields: fieldPath},

	ChangeCorrectUsage:  {name: "correct-usage", fields: fieldUsage},
	ChangeAddLocation:   {name: "add-location", fields: fieldSpread},
	ChangeReserveRange:  {name: "reserve-range", fields: fieldSpread, addsData: true},
	ChangeSealRange:     {name: "seal-range", fields: fieldSpread},
	ChangeFinishRelease: {name: "finish-release", fields: fieldSpread},
	ChangeSetOwner:      {name: "set-owner", fields: fieldSpread},
	ChangeStoreBlobs:    {name: "store-blobs", fields: fieldSpread | fieldContent, addsData: true},
	ChangeDeleteBlobs:   {name: "delete-blobs", fields: fieldSpread},
	ChangeCloseRange:    {name: "close-range", fields: fieldSpread},

	ChangeCreateSnapshot:    {name: "create-snapshot", fields: fieldSnapshot | fieldVersion},
	ChangeDeleteSnapshot:    {name: "delete-snapshot", fields: fieldSnapshot},
	ChangeMaintainSnapshots: {name: "maintain-snapshots"},
	ChangeCopyVersion:       {name: "copy", fields: fieldPath | fieldSource | fieldAttributes | fieldFlags | fieldVersion, addsData: true},

	ChangeRelocateBlob:  {name: "relocate-blob", fields: fieldSource | fieldBlob | fieldContent, minFormat: 5},
	ChangeReserveCopies: {name: "reserve-copies", fields: fieldSpread, minFormat: 5},
	ChangeSetShortage:   {name: "set-shortage", minFormat: 5},
	ChangeSumFiles:      {name: "sum-files", minFormat: 5},
}

func (k ChangeKind) isValid() bool { return int(k) < len(changeKinds) && changeKinds[k].name != "" }

func (k ChangeKind) hasField(field fieldSet) bool {
	return k.isValid() && changeKinds[k].fields&field != 0
}

func (k ChangeKind) String() string {
	if !k.isValid() {
		return fmt.Sprintf("change kind %d", uint8(k))
	}
	return changeKinds[k].name
}

// Content is the data of a put. It is empty if Size is 0, staged if Staged is set, and otherwise one inline blob.
type Content struct {
	Size   int64
	ETag   ETag
	Digest ContentDigest
	// Inline is set by Operation.AssignInlineBlobs.
	Inline cluster.UniqueID
	// Staged lists blobs that concatenate to Size bytes.
	Staged []Blob
}

// IsInline reports whether the content's fragments travel with the batch.
func (t *Content) IsInline() bool { return t.Size > 0 && len(t.Staged) == 0 }

// Code implements codec.Value.
func (t *Content) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.CodeField(1, t.Digest.IsSet(), func() { c.Array(t.Digest[:]) })
	fields.End()
	codec.Int(c, &t.Size)
	t.ETag.Code(c)
	codeBoundedSlice(c, &t.Staged, MaxExtents, (*Blob).Code, (*Blob).getEncodedSize)
	if t.IsInline() {
		t.Inline.Code(c)
	}
}

// CompletedPart selects one part for ChangeCompleteUpload.
type CompletedPart struct {
	Number uint32
	ETag   ETag
}

// Code implements codec.Value.
func (p *CompletedPart) Code(c *codec.Codec) {
	codec.Uint(c, &p.Number)
	p.ETag.Code(c)
}

// SettingsUpdate changes the settings whose fields are not nil.
type SettingsUpdate struct {
	LastWriterWins *bool
	// QuotaBytes of 0 removes the quota.
	QuotaBytes *int64
	Retention  *time.Duration
	// The following are tagged fields of the Change.
	ReadOnly         *bool
	SnapshotSchedule *SnapshotSchedule
	TotalQuotaBytes  *int64
	Placement        *Placement
}

// Code implements codec.Value.
func (u *SettingsUpdate) Code(c *codec.Codec) {
	codec.Optional(c, &u.LastWriterWins, func(value *bool, c *codec.Codec) { c.Bool(value) })
	codec.Optional(c, &u.QuotaBytes, func(value *int64, c *codec.Codec) { codec.Int(c, value) })
	codec.Optional(c, &u.Retention, func(value *time.Duration, c *codec.Codec) { codec.Int(c, value) })
}

// Change is one modification. Fields that its Kind does not use are ignored, and not encoded.
// Paths are arbitrary bytes; only a prefix may be empty.
type Change struct {
	Kind              ChangeKind
	IgnoreAbsent      bool
	ReplaceAttributes bool
	OnlyIfEmpty       bool
	// IsAppend states that the result of a ChangePut or a ChangeWriteRanges starts with the content that it replaces.
	IsAppend bool
	// IsShortOfSpace is Plan.IsShortOfSpace.
	IsShortOfSpace bool
	PartNumber     uint32
	// WorkLimit is in approximate bytes read and written.
	WorkLimit uint32

	// Path is the path or prefix that is written.
	Path       string
	Source     string
	Content    Content
	Attributes []Attribute
	Version    uint64
	// Upload is chosen by the creator of the upload.
	Upload         cluster.UniqueID
	Offset, Length int64
	Parts          []CompletedPart
	Pieces         []Piece
	Lock           *Lock
	Blob           cluster.UniqueID
	Settings       SettingsUpdate
	// FileID, unless 0, becomes the File.ID of new content: that of the file which it overwrites, or one with ProposedFileIDBit.
	FileID uint64
	// RetentionVersion, unless nil, is the version whose retention gave the horizon of a ChangePrune. See Operation.MarkExpiry.
	RetentionVersion *uint64
	// Prune, unless nil, limits a ChangePrune.
	Prune    *PruneOptions
	Usage    *Usage
	Spread   *SpreadChange
	Snapshot *Snapshot
	// RemovedAttributes lists keys.
	RemovedAttributes []string
}

// Code implements codec.Value.
func (h *Change) Code(c *codec.Codec) {
	h.codeTaggedFields(c)
	codec.Uint(c, &h.Kind)
	if c.IsDecoding() && !h.Kind.isValid() {
		c.Fail("unknown %s", h.Kind)
	}
	h.codeFileFields(c)
	h.codeUploadFields(c)
	if h.Kind.hasField(fieldFlags) {
		codeFlags(c, &h.IgnoreAbsent, &h.ReplaceAttributes, &h.OnlyIfEmpty)
	}
	if h.Kind.hasField(fieldVersion) {
		codec.Uint(c, &h.Version)
	}
	if h.Kind.hasField(fieldWorkLimit) {
		codec.Uint(c, &h.WorkLimit)
	}
	if h.Kind.hasField(fieldBlob) {
		h.Blob.Code(c)
	}
	if h.Kind.hasField(fieldSettings) {
		h.Settings.Code(c)
	}
}

func (h *Change) codeTaggedFields(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.CodeUint(1, &h.FileID)
	fields.CodeField(2, h.RetentionVersion != nil, func() {
		codec.Optional(c, &h.RetentionVersion, func(version *uint64, c *codec.Codec) { codec.Uint(c, version) })
	})
	fields.CodeField(6, h.Prune != nil, func() { codec.Optional(c, &h.Prune, (*PruneOptions).Code) })
	fields.CodeField(7, h.Usage != nil, func() { codec.Optional(c, &h.Usage, (*Usage).Code) })
	fields.CodeField(8, h.Spread != nil, func() { codec.Optional(c, &h.Spread, (*SpreadChange).Code) })
	fields.CodeFlag(10, &h.IsAppend)
	fields.CodeField(20, h.Snapshot != nil, func() { codec.Optional(c, &h.Snapshot, (*Snapshot).Code) })
	fields.CodeField(21, h.Settings.ReadOnly != nil, func() {
		codec.Optional(c, &h.Settings.ReadOnly, func(value *bool, c *codec.Codec) { c.Bool(value) })
	})
	fields.CodeField(22, h.Settings.SnapshotSchedule != nil, func() {
		codec.Optional(c, &h.Settings.SnapshotSchedule, codeSnapshotSchedule)
	})
	fields.CodeField(23, h.Settings.Placement != nil, func() {
		codec.Optional(c, &h.Settings.Placement, func(value *Placement, c *codec.Codec) { codec.Uint(c, value) })
	})
	fields.CodeField(30, h.Settings.TotalQuotaBytes != nil, func() {
		codec.Optional(c, &h.Settings.TotalQuotaBytes, func(value *int64, c *codec.Codec) { codec.Int(c, value) })
	})
	if c.HasVersion(5) {
		fields.CodeFlag(90, &h.IsShortOfSpace)
	}
	fields.End()
}

func (h *Change) codeFileFields(c *codec.Codec) {
	if h.Kind.hasField(fieldPath) {
		c.String(&h.Path)
	}
	if h.Kind.hasField(fieldSource) {
		c.String(&h.Source)
	}
	if h.Kind.hasField(fieldContent) {
		h.Content.Code(c)
	}
	if h.Kind.hasField(fieldAttributes) {
		codeBoundedSlice(c, &h.Attributes, MaxAttributes, (*Attribute).Code, (*Attribute).getEncodedSize)
	}
	if h.Kind.hasField(fieldLock) {
		codec.Optional(c, &h.Lock, (*Lock).Code)
	}
	if h.Kind.hasField(fieldPieces) {
		codeBoundedSlice(c, &h.Pieces, MaxExtents, (*Piece).Code, func(*Piece) int { return pieceEncodedSize })
	}
	if h.Kind.hasField(fieldRemovedAttributes) {
		codeBoundedSlice(c, &h.RemovedAttributes, MaxAttributes, func(key *string, c *codec.Codec) { c.String(key) }, getEncodedKeySize)
	}
}

func (h *Change) codeUploadFields(c *codec.Codec) {
	if h.Kind.hasField(fieldUpload) {
		h.Upload.Code(c)
	}
	if h.Kind.hasField(fieldPartNumber) {
		codec.Uint(c, &h.PartNumber)
	}
	if h.Kind.hasField(fieldRange) {
		codec.Int(c, &h.Offset)
		codec.Int(c, &h.Length)
	}
	if h.Kind.hasField(fieldParts) {
		codeBoundedSlice(c, &h.Parts, MaxParts, (*CompletedPart).Code, func(*CompletedPart) int { return partEncodedSize })
	}
}

// Upper bounds of encoded sizes, for values that are within the limits.
const (
	blobEncodedSize   = 25
	usageEncodedSize  = 36
	partEncodedSize   = 26
	changeEncodedSize = 52
	uploadEncodedSize = 21
	digestEncodedSize = 36
	// taggedEncodedSize covers Change.codeTaggedFields.
	taggedEncodedSize = 29
)

func getEncodedKeySize(key *string) int { return 3 + len(*key) }

func (h *Change) getEncodedSize() int {
	size := changeEncodedSize + len(h.Path) + len(h.Source) + sumSizes(h.Attributes, (*Attribute).getEncodedSize) +
		sumSizes(h.Content.Staged, (*Blob).getEncodedSize) + partEncodedSize*len(h.Parts) + pieceEncodedSize*len(h.Pieces) +
		h.Lock.getEncodedSize()
	if h.Kind.hasField(fieldUpload) {
		size += uploadEncodedSize
	}
	if h.Content.Digest.IsSet() {
		size += digestEncodedSize
	}
	if h.FileID != 0 || h.IsAppend || h.IsShortOfSpace || h.RetentionVersion != nil {
		size += taggedEncodedSize
	}
	if h.Settings.TotalQuotaBytes != nil || h.Settings.Placement != nil {
		size += taggedEncodedSize
	}
	if h.Usage != nil {
		size += usageEncodedSize
	}
	size += h.Prune.getEncodedSize() + h.Spread.getEncodedSize() + h.Snapshot.getEncodedSize()
	return size + sumSizes(h.RemovedAttributes, getEncodedKeySize)
}

func (h *Change) hasInlineBlob() bool { return h.Kind.hasField(fieldContent) && h.Content.IsInline() }
