// Package record defines what a fault test records, and its files.
//
// A record is a directory. Each process appends to its own NAME.jsonl, one
// Event per line. All times come from the monotonic clock of one machine.
package record

import (
	"math"
	"slices"
	"strings"
	"time"
)

// PathCount is the number of paths in a directory. No operation spans two
// directories, so each directory's history can be checked alone.
const PathCount = 4

// Never is the time of a return that was not recorded.
const Never = math.MaxInt64

// LastWriterWinsSuffix ends the name of an allocation with the last-writer-wins setting.
const LastWriterWinsSuffix = "-lww"

// TemporaryPrefix starts the name of an allocation that one worker creates, uses and deletes, one call at a time.
const TemporaryPrefix = "faults-temporary-"

// ScriptClient names the client in the injector's process. No partition separates it from any server.
const ScriptClient = "script"

// Retention is that of the permanent allocations. It is short, so that garbage collection runs during a test.
const Retention = 20 * time.Second

// IsTemporary reports whether allocation has TemporaryPrefix.
func IsTemporary(allocation string) bool { return strings.HasPrefix(allocation, TemporaryPrefix) }

// Kind is the API call of an operation, or the type of one change of a write.
type Kind string

// The kinds.
const (
	KindPut        Kind = "put"
	KindDelete     Kind = "delete"
	KindRename     Kind = "rename"
	KindCopy       Kind = "copy"
	KindMultipart  Kind = "multipart"
	KindBatch      Kind = "batch"
	KindGet        Kind = "get"
	KindGetRange   Kind = "get-range"
	KindStat       Kind = "stat"
	KindList       Kind = "list"
	KindGetVersion Kind = "get-version"
	KindRestore    Kind = "restore"
	// A request with KindDeleteAllocation has a change that deletes each path of the allocation's only directory.
	KindCreateAllocation Kind = "create-allocation"
	KindDeleteAllocation Kind = "delete-allocation"
)

// Value identifies the content of a file.
type Value struct {
	// ID follows from the ETag and the size, so that a listing reveals it. It is 0 for no file.
	ID   uint64 `json:"id"`
	Size int64  `json:"size"`
	// Seed generates the bytes. It is 0 if too few bytes were transferred to reveal it.
	Seed uint64 `json:"seed,omitempty"`
}

// ConditionKind is what a Condition compares.
type ConditionKind string

// The kinds of condition.
const (
	IfAbsent  ConditionKind = "absent"
	IfExists  ConditionKind = "exists"
	IfETag    ConditionKind = "etag"
	IfVersion ConditionKind = "version"
)

// Condition guards a write.
type Condition struct {
	Kind ConditionKind `json:"kind"`
	Path int           `json:"path"`
	// ValueID and Version describe the file from which IfETag or IfVersion was taken.
	ValueID uint64 `json:"value,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// ETag is only sent. ValueID stands for it in the record.
	ETag string `json:"-"`
}

// Change is a put, a delete, a rename, a copy or a restore. A multipart upload is one put. The changes of one write have no path in common.
type Change struct {
	Kind          Kind  `json:"kind"`
	Path          int   `json:"path"`
	Source        int   `json:"source,omitempty"`
	Value         Value `json:"value,omitzero"`
	IgnoreMissing bool  `json:"ignore_missing,omitempty"`
	// Version is the argument of a restore. An earlier read has shown that Path had Value at that version.
	Version uint64 `json:"version,omitempty"`
}

// HasSource reports whether the change takes its value from the path Source.
func (c Change) HasSource() bool { return c.Kind == KindRename || c.Kind == KindCopy }

// Directory is a set of PathCount paths in one allocation. It is empty before the first recorded write.
type Directory struct {
	Allocation string `json:"allocation"`
	Name       string `json:"directory"`
}

// Request is what a client sends.
type Request struct {
	Kind Kind `json:"kind"`
	// Gateway names the S3 endpoint, and is empty for the Go client.
	Gateway string `json:"gateway,omitempty"`
	Directory
	// Path, Offset and Length are the arguments of a read.
	Path       int         `json:"path,omitempty"`
	Offset     int64       `json:"offset,omitempty"`
	Length     int64       `json:"length,omitempty"`
	Conditions []Condition `json:"conditions,omitempty"`
	Changes    []Change    `json:"changes,omitempty"`
	// CancelAfter, unless 0, is the time after which the client gives up on purpose.
	CancelAfter time.Duration `json:"cancel_after,omitempty"`
	// IsStalled marks an upload that stops before its last bytes, or before its completion, until the injector resumes it.
	IsStalled bool `json:"stalled,omitempty"`
	// IsFinal marks a read of the final verification.
	IsFinal bool `json:"final,omitempty"`
}

// IsWrite reports whether the request has changes.
func (r *Request) IsWrite() bool { return len(r.Changes) > 0 }

// FormatName returns the name under which a report counts the request.
func (r *Request) FormatName() string {
	if r.IsFinal {
		return "final " + string(r.Kind)
	}
	name := "go " + string(r.Kind)
	if r.Gateway != "" {
		name = "s3 " + string(r.Kind)
	}
	if r.IsStalled {
		name += " stalled"
	}
	return name
}

// SharesContent reports whether the request makes stored content current under a further path or version.
func (r *Request) SharesContent() bool {
	return slices.ContainsFunc(r.Changes, func(change Change) bool { return change.Kind == KindCopy || change.Kind == KindRestore })
}

// Outcome classifies a response. Only a write with OutcomeOK or OutcomeUnknown may take effect.
type Outcome string

// The outcomes.
const (
	OutcomeOK              Outcome = "ok"
	OutcomeNotFound        Outcome = "not-found"
	OutcomeConditionFailed Outcome = "condition-failed"
	OutcomeConflict        Outcome = "conflict"
	// OutcomeInvalidRange is S3's answer to a range that starts at or after the end of the file.
	OutcomeInvalidRange Outcome = "invalid-range"
	// OutcomePruned is the answer to a restore whose version is no longer retained.
	OutcomePruned           Outcome = "pruned"
	OutcomeNoAllocation     Outcome = "no-allocation"
	OutcomeAllocationExists Outcome = "allocation-exists"
	OutcomeUnavailable      Outcome = "unavailable"
	OutcomeUnknown          Outcome = "unknown"
	// OutcomeUnexpected is an error that no fault justifies, such as a denied permission.
	OutcomeUnexpected Outcome = "unexpected"
)

// IsAnswer reports whether the cluster evaluated the request.
func (o Outcome) IsAnswer() bool {
	return o != OutcomeUnavailable && o != OutcomeUnknown && o != OutcomeUnexpected
}

// File is a file that a read returned.
type File struct {
	Path int `json:"path"`
	Value
	// Version is 0 through S3.
	Version uint64 `json:"version,omitempty"`
	// ETag is only kept for later conditions. Value.ID stands for it in the record.
	ETag string `json:"-"`
}

// Response is what a client gets back.
type Response struct {
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	// Version is the result of a write, of KindList or of KindGetVersion. It is 0 through S3.
	Version uint64 `json:"version,omitempty"`
	Files   []File `json:"files,omitempty"`
	// Corruption describes a response that contradicts itself, such as bytes of two values.
	Corruption string `json:"corruption,omitempty"`
	// Stall is the time for which a request with IsStalled sent nothing. It is zero if the request failed earlier.
	Stall Period `json:"stall,omitzero"`
	// AbortBegun is the start of the further call that aborts a refused multipart upload through S3, or 0.
	AbortBegun int64 `json:"abort_begun,omitempty"`
}

// Period is a closed range of times.
type Period struct {
	Begun int64 `json:"begun"`
	Ended int64 `json:"ended"`
}

// Operation is a request with its response.
type Operation struct {
	Client   string   `json:"client"`
	Invoked  int64    `json:"invoked"`
	Returned int64    `json:"returned"`
	Request  Request  `json:"request"`
	Response Response `json:"response"`
}

// MaxGatewayStall is the longest stall that a gateway must tolerate. It closes a transfer with too few bytes in a minute.
const MaxGatewayStall = 55 * time.Second
