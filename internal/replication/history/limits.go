package history

import "time"

// Limits of the state machine. Members must agree on them, so they are part of the format.
const (
	// MaxBatchOperations limits the operations of one batch.
	MaxBatchOperations = 4096
	// MaxBatchBytes limits the sum of GetEncodedSize over the operations of one batch. Only validation uses it, so it may rise.
	MaxBatchBytes = 16<<20 + MaxDigestBytes
	// MaxDigestBytes is the part of MaxBatchBytes that the digests of MaxChanges puts need.
	MaxDigestBytes = 4 << 20
	// MaxEncodedBatchBytes adds space for the header and the rollback record.
	MaxEncodedBatchBytes = MaxBatchBytes + 1<<20
	// MaxChanges limits the changes, and separately the conditions, of one operation.
	MaxChanges = MaxChangedFiles
	// MaxChangedFiles limits the files that one operation writes, deletes, renames or restores. A member
	// serves no other request of the allocation meanwhile, so this must take well under a write's timeout.
	MaxChangedFiles = 100_000

	// MaxPathLength limits a path, prefix or delimiter, in bytes.
	MaxPathLength = 4096
	// MaxAuthorLength limits Operation.Author, in bytes.
	MaxAuthorLength = 256
	// MaxAttributes limits the attributes of a file, upload or part.
	MaxAttributes = 1024
	// MaxAttributeBytes limits the total length of their keys and values.
	MaxAttributeBytes = 16 << 10
	// MaxFileSize limits a file, part or blob, in bytes.
	MaxFileSize = 5 << 40
	// MaxExtents limits the extents of a file, and of all parts of an upload together.
	MaxExtents = 50_000
	// MaxParts is the highest part number.
	MaxParts = 10_000
	// MinPartSize is S3's minimum for each part but the last.
	MinPartSize = 5 << 20

	// DuplicateWindow is the number of batches by which Operation.KnownVersion may lag.
	DuplicateWindow = 4096
	// RetainedRecords is the number of latest batch records that no prune removes.
	RetainedRecords = 32
	// DefaultRetention applies until a ChangeSettings sets another. Stored settings are relative to it, so it never changes.
	DefaultRetention = 24 * time.Hour

	// maxClockSkew separates skew between coordinators, which State.Time hides, from a wrong clock,
	// which would otherwise fix the modification time of all later files.
	maxClockSkew = time.Hour
	// maxVerifiedClockSkew replaces it for a batch with a verified time, which is late by at most one reply's delay.
	maxVerifiedClockSkew = 5 * time.Second
	// maxTimeSteps bounds the steps back that a search by time accounts for.
	maxTimeSteps = 1024

	// MaxQueryLimit caps the entries of one answer.
	MaxQueryLimit = 10_000
	// MaxAnswerBytes ends a page early. The entry that exceeds it is still included.
	MaxAnswerBytes = 2 << 20
)

// Work measures the cost of applying a batch, in approximate bytes read and
// written. Limiting it bounds a member's time and memory for any input.
const (
	// maxWork limits one operation. Also, no operation starts after its batch has used this much.
	maxWork = 512 << 20
	// maxPruneWork limits a ChangePrune, which then takes about 12 ms.
	maxPruneWork = 1 << 20
	// keyWork is the fixed cost of accessing one key.
	keyWork = 48
	// scannedPathWork is the least cost of a path that a change of a prefix reads. It limits a restore to a prefix of about 2 million paths.
	scannedPathWork = 256
	// iteratorWork is the fixed cost of an iterator.
	iteratorWork = 4 << 10
	// stagedBytesPerWork accounts for the member's check of each stripe of a newly named blob.
	stagedBytesPerWork = 32 << 10
)

// maxUsedBytes is the quota of an allocation that has none. It keeps the usage counters from overflowing.
const maxUsedBytes = 1 << 61
