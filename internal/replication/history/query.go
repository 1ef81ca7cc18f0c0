package history

import (
	"cmp"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// QueryKind selects what a Query reads. Values never change.
type QueryKind uint8

// The kinds of query, each with the fields of Query that it uses and the fields of Answer that it sets.
const (
	// QueryFile reads Path, optionally AtVersion and with HasRange. It sets File, or StatusNotFound.
	QueryFile QueryKind = 1 + iota
	// QueryList lists the files whose paths start with Path, by Delimiter, StartAfter and Limit, optionally AtVersion. It sets Entries.
	QueryList
	// QueryState sets State.
	QueryState
	// QueryLog lists up to Limit retained batches in ascending or Descending order. With AtVersion it
	// starts at Version, inclusive; otherwise at the first batch in that order. It sets Log.
	QueryLog
	// QueryVersionAtTime sets FoundVersion to the last version whose time is at most Time.
	QueryVersionAtTime
	// QueryUploads lists the uploads whose paths start with Path, by Delimiter and Limit. It starts
	// after (StartAfter, Upload), or after all uploads of StartAfter if Upload is zero. It sets Uploads.
	QueryUploads
	// QueryParts lists up to Limit parts of (Path, Upload) above AfterPart. It sets Upload and Parts, or StatusNoSuchUpload.
	QueryParts
	// QueryLocks lists the locks on up to Limit files with IDs from FirstFileID to LastFileID. It sets Locks.
	QueryLocks
	// QuerySnapshots lists the snapshots whose names start with Path, by StartAfter and Limit. It sets Snapshots.
	QuerySnapshots
)

// The kinds that need cluster version 5. All but the first set Scan, and continue at its Position.
const (
	// QueryCopy sets File to one extent, of the copy that now has the content of the relocated Blob, or StatusNotFound.
	QueryCopy QueryKind = 90 + iota
	// QueryUsage sums the files whose paths start with Path for each subdirectory, by Limit, optionally AtVersion.
	QueryUsage
	// QueryDiff lists up to Limit paths that start with Path, and differ between Version and ToVersion. That may be CurrentVersion.
	QueryDiff
	// QueryPathVersions finds the versions in the log that changed the file at Path, or any below a Path that ends with a slash.
	// Limit counts stored files.
	QueryPathVersions
)

func (k QueryKind) setsScan() bool { return k >= QueryUsage && k <= QueryPathVersions }

// Query is a read of the replicated state.
type Query struct {
	Kind QueryKind
	// Path is a path or a prefix.
	Path string
	// AtVersion selects Version instead of the current version.
	AtVersion          bool
	Version, ToVersion uint64
	// HasRange reduces File.Extents to those of Length bytes from Offset, unless the file is one inline blob.
	// Otherwise each read of a small range would transfer up to MaxExtents from every member.
	HasRange       bool
	Offset, Length int64
	// FallbackSuffix, unless empty, adds Entries to the StatusNotFound of a QueryFile: any file at Path with that suffix, with its
	// extents, and then the file at Path with a slash, or else that prefix if a path has it.
	FallbackSuffix string
	// WithMarkers replaces a common prefix by the file whose path it is, if there is one.
	WithMarkers bool
	// Delimiter groups the paths that contain it after the prefix into one entry for each common prefix.
	Delimiter string
	// StartAfter excludes the entries, also common prefixes, that do not sort after it. The next page starts after the last entry.
	StartAfter string
	// IsScanBounded lets a member stop after maxSkippedPaths paths that are absent at Version. It then truncates
	// a page that has entries, or sets Answer.ScanPosition. The same query with that ScanPosition continues the search.
	IsScanBounded bool
	ScanPosition  string
	// Limit is the maximum number of entries. 0 and values above MaxQueryLimit mean MaxQueryLimit.
	Limit uint32
	// WithoutAttributes omits the attributes from Entries. It reduces the changes in Log to the kinds and paths
	// of those that may write the prefix Path, unless the member is of the format 3 release.
	WithoutAttributes bool
	// WithExtents adds the extents to Parts.
	WithExtents bool
	Descending  bool
	// WithSummaries extends Log to the pruned batches whose results are kept. Their operations have only an ID.
	WithSummaries bool
	// WithLocations adds Locations to the answer of any kind: the data allocations that take new blobs.
	WithLocations bool
	// Time is in Unix nanoseconds.
	Time      int64
	Upload    cluster.UniqueID
	AfterPart uint32
	Blob      cluster.UniqueID

	FirstFileID, LastFileID uint64
	// OldestVersion is not encoded. The member's node sets it to that of the sender's Rights.
	OldestVersion uint64
}

// Code implements codec.Value.
func (q *Query) Code(c *codec.Codec) {
	codec.Uint(c, &q.Kind)
	c.String(&q.Path)
	codeFlags(c, &q.AtVersion, &q.WithoutAttributes, &q.Descending, &q.HasRange, &q.WithExtents, &q.WithSummaries, &q.WithMarkers)
	c.Bool(&q.WithLocations)
	codec.Uint(c, &q.Version)
	if q.HasRange {
		codec.Int(c, &q.Offset)
		codec.Int(c, &q.Length)
	}
	if q.AtVersion {
		c.Bool(&q.IsScanBounded)
		c.String(&q.ScanPosition)
	}
	if q.Kind == QueryFile {
		c.String(&q.FallbackSuffix)
		return
	}
	c.String(&q.Delimiter)
	c.String(&q.StartAfter)
	codec.Uint(c, &q.Limit)
	codec.Int(c, &q.Time)
	q.Upload.Code(c)
	codec.Uint(c, &q.AfterPart)
	if c.HasVersion(5) {
		q.Blob.Code(c)
		codec.Uint(c, &q.ToVersion)
	}
	if q.Kind == QueryLocks {
		codec.Uint(c, &q.FirstFileID)
		codec.Uint(c, &q.LastFileID)
	}
}

// Validate checks the kind, the range and the lengths.
func (q *Query) Validate() error {
	if (q.Kind < QueryFile || q.Kind > QuerySnapshots) && q.Kind != QueryCopy && !q.Kind.setsScan() {
		return fmt.Errorf("unknown query kind %d", q.Kind)
	}
	if q.FirstFileID > q.LastFileID {
		return fmt.Errorf("first file ID %d is above the last, %d", q.FirstFileID, q.LastFileID)
	}
	if q.Offset < 0 || q.Length < 0 {
		return fmt.Errorf("range has offset %d and length %d", q.Offset, q.Length)
	}
	maxStartLength := MaxPathLength
	if q.Kind == QueryPathVersions {
		maxStartLength *= 3 // Its position is a key with an escaped path.
	}
	return cmp.Or(
		validatePath(q.Path, q.Kind != QueryFile && q.Kind != QueryParts),
		checkLimit("suffix length", len(q.FallbackSuffix), MaxPathLength),
		checkLimit("delimiter length", len(q.Delimiter), MaxPathLength),
		checkLimit("start path length", len(q.StartAfter), maxStartLength),
		checkLimit("scan position length", len(q.ScanPosition), MaxPathLength),
	)
}

// IsSinglePath reports whether the answer is small enough for every member to return it.
func (q *Query) IsSinglePath() bool {
	return q.Kind == QueryFile || q.Kind == QueryState || q.Kind == QueryVersionAtTime || q.Kind == QueryCopy
}

// Entry is a file without its extents, or a common prefix.
type Entry struct {
	Path     string
	IsPrefix bool
	File     File
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Codec) {
	c.String(&e.Path)
	c.Bool(&e.IsPrefix)
	if !e.IsPrefix {
		e.File.Code(c)
	}
}

// LogEntry is one batch with its results. It is a rollback record if Batch.Undone is set.
type LogEntry struct {
	Batch Batch
	Hash  Hash
	// Time is State.Time after the batch.
	Time    int64
	Results []Result
}

// Code implements codec.Value.
func (e *LogEntry) Code(c *codec.Codec) {
	e.Batch.Code(c)
	e.Hash.Code(c)
	codec.Int(c, &e.Time)
	codec.Slice(c, &e.Results, (*Result).Code)
}

// Upload is an incomplete multipart upload, or in a listing a common prefix.
type Upload struct {
	Path     string
	IsPrefix bool
	ID       cluster.UniqueID
	// Time is the creation time in Unix nanoseconds.
	Time       int64
	Author     string
	Attributes []Attribute
}

// Code implements codec.Value.
func (u *Upload) Code(c *codec.Codec) {
	c.String(&u.Path)
	c.Bool(&u.IsPrefix)
	u.ID.Code(c)
	codec.Int(c, &u.Time)
	c.String(&u.Author)
	codec.Slice(c, &u.Attributes, (*Attribute).Code)
}

// Part is one part of an upload. It has its extents only for Query.WithExtents.
type Part struct {
	Number uint32
	File   File
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Codec) {
	codec.Uint(c, &p.Number)
	p.File.Code(c)
}

// Answer is the reply to a Query.
type Answer struct {
	Status Status
	// Version is that of the State that answered, also for a query AtVersion.
	Version uint64
	// Deleted is set exactly if Status is StatusDeleted.
	Deleted bool
	// Truncated means that more entries follow, or with Query.IsScanBounded that they may. The page is then never empty.
	Truncated bool
	// IsShortOfSpace is Result.IsShortOfSpace, if there are Locations.
	IsShortOfSpace bool
	// ScanPosition, unless empty, means that the search has not ended, and that Entries is incomplete.
	ScanPosition string

	File         *File
	State        *State
	FoundVersion uint64
	Entries      []Entry
	Log          []LogEntry
	Uploads      []Upload
	Upload       *Upload
	Parts        []Part
	Locks        []Lock
	Snapshots    []Snapshot
	Locations    []Location
	Scan         *Scan
}

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	if c.HasVersion(5) {
		fields.CodeFlag(90, &a.IsShortOfSpace)
		fields.CodeField(91, a.Scan != nil, func() { codec.Optional(c, &a.Scan, (*Scan).Code) })
	}
	fields.End()
	codec.Uint(c, &a.Status)
	codec.Uint(c, &a.Version)
	codeFlags(c, &a.Deleted, &a.Truncated)
	codec.Optional(c, &a.File, (*File).Code)
	codec.Optional(c, &a.State, (*State).Code)
	codec.Uint(c, &a.FoundVersion)
	codec.Slice(c, &a.Entries, (*Entry).Code)
	codec.Slice(c, &a.Log, (*LogEntry).Code)
	codec.Slice(c, &a.Uploads, (*Upload).Code)
	codec.Optional(c, &a.Upload, (*Upload).Code)
	codec.Slice(c, &a.Parts, (*Part).Code)
	codec.Slice(c, &a.Locks, (*Lock).Code)
	codec.Slice(c, &a.Snapshots, (*Snapshot).Code)
	codec.Slice(c, &a.Locations, (*Location).Code)
	if c.HasTrailingFields(a.ScanPosition != "") {
		c.String(&a.ScanPosition)
	}
}

// GetFrameBlob returns the blob of a file that is exactly one Blob.IsFrame.
func (a *Answer) GetFrameBlob() (Blob, bool) {
	if a.File == nil || len(a.File.Extents) != 1 {
		return Blob{}, false
	}
	extent := a.File.Extents[0]
	return extent.Blob, extent == makeWholeExtent(extent.Blob) && extent.Length == a.File.Size && extent.Blob.IsFrame()
}

// GetInlineBlob returns the blob of a file that is exactly one blob of up to erasure.InlineLimit bytes.
func (a *Answer) GetInlineBlob() (Blob, bool) {
	if a.File == nil || len(a.File.Extents) != 1 {
		return Blob{}, false
	}
	extent := a.File.Extents[0]
	if !extent.isInlineBlob() || extent.Length != a.File.Size {
		return Blob{}, false
	}
	return extent.Blob, true
}
