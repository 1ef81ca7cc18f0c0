package main

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"time"

	"github.com/picoleta/ostraka/client"
)

func getZero[T any]() (zero T) { return zero }

var _ = []error{
	client.ErrAllocationExists, client.ErrAllocationNotEmpty, client.ErrAllocationNotFound, client.ErrConcurrentWrite,
	client.ErrConditionFailed, client.ErrConflict, client.ErrInvalid, client.ErrInvalidPart,
	client.ErrInvalidPartOrder, client.ErrInvalidRange, client.ErrNoSpace, client.ErrNotFound,
	client.ErrOutcomeUnknown, client.ErrOverloaded, client.ErrPartTooSmall, client.ErrPathAbsent,
	client.ErrPermission, client.ErrQuotaExceeded, client.ErrSizeMismatch, client.ErrTooLarge,
	client.ErrTooManyFiles, client.ErrUnavailable, client.ErrUploadNotFound, client.ErrVersionPruned,
}

const (
	_ client.Access    = client.AccessNone
	_ client.Access    = client.AccessRead
	_ client.Access    = client.AccessWrite
	_ int64            = client.DefaultCacheBytes
	_ client.Health    = client.HealthDegraded
	_ client.Health    = client.HealthHealthy
	_ client.Health    = client.HealthUnavailable
	_ int64            = client.MaxBatchBytes
	_ int64            = client.MaxChangedFiles
	_ int64            = client.MaxFileSize
	_ int64            = client.MaxPageSize
	_ int64            = client.MaxPartNumber
	_ int64            = client.MinPartSize
	_ client.NodeState = client.NodeActive
	_ client.NodeState = client.NodeDraining
	_ client.NodeState = client.NodeRemoved
)

// The fields.
var (
	_ = client.Access(getZero[string]())
	_ = client.AllocationID{Group: getZero[client.GroupID](), CreationEpoch: getZero[client.Epoch](), Serial: getZero[uint64]()}
	_ = client.AllocationInfo{Name: getZero[string](), CreatedAt: getZero[time.Time]()}
	_ = client.BatchSummary{
		Time: getZero[time.Time](), FirstKind: getZero[string](), FirstPath: getZero[string](), ChangeCount: getZero[int](),
		RollbackCount: getZero[int](),
	}
	_ = client.ChangeResult{Version: getZero[uint64](), FileCount: getZero[int]()}
	_ = client.ComparedVersion{Version: getZero[uint64](), Hashes: getZero[[]string](), Batch: getZero[*client.BatchSummary]()}
	_ = client.CompleteOptions{Condition: getZero[client.Condition](), Attributes: getZero[map[string]string]()}
	_ = client.Condition{
		IfAbsent: getZero[bool](), IfExists: getZero[bool](), IfVersion: getZero[uint64](), IfETag: getZero[string](),
	}
	_ = client.Config{
		Controllers: getZero[[]string](), AccessKey: getZero[string](), SecretKey: getZero[client.Secret](),
		CertificateAuthority: getZero[string](), CacheBytes: getZero[*int64](), Logger: getZero[*slog.Logger](),
	}
	_ = client.Content{Size: getZero[int64](), MD5: getZero[[]byte](), Attributes: getZero[map[string]string]()}
	_ = client.CopyOptions{
		Source: getZero[client.Condition](), Target: getZero[client.Condition](), SourceVersion: getZero[uint64](),
		ReplaceAttributes: getZero[bool](), Attributes: getZero[map[string]string](),
	}
	_ = client.CopyPartOptions{Source: getZero[client.Condition](), Offset: getZero[int64](), Length: getZero[int64]()}
	_ = client.CopyResult{WriteResult: getZero[client.WriteResult](), ModTime: getZero[time.Time]()}
	_ = client.DeleteAllocationOptions{Force: getZero[bool]()}
	_ = client.DeleteOptions{Condition: getZero[client.Condition](), IgnoreMissing: getZero[bool]()}
	_ = client.DomainCost{Name: getZero[string](), UnwritableAllocations: getZero[int](), UnreadableAllocations: getZero[int]()}
	_ = client.Entry{FileInfo: getZero[client.FileInfo](), IsPrefix: getZero[bool]()}
	_ = client.Epoch(getZero[uint32]())
	_ = client.FileInfo{
		Path: getZero[string](), Size: getZero[int64](), Version: getZero[uint64](), ETag: getZero[string](),
		ModTime: getZero[time.Time](), Attributes: getZero[map[string]string](),
	}
	_ = client.Gateway{
		ID: getZero[client.GatewayID](), Name: getZero[string](), Address: getZero[string](), Up: getZero[bool](),
		IsRemoved: getZero[bool](),
	}
	_ = client.GatewayID(getZero[uint32]())
	_ = client.Grant{Name: getZero[string](), Allocation: getZero[client.AllocationID](), Access: getZero[client.Access]()}
	_ = client.GroupID(getZero[uint32]())
	_ = client.Health(getZero[string]())
	_ = client.HistoryComparison{Inspection: getZero[client.Inspection](), Versions: getZero[[]client.ComparedVersion]()}
	_ = client.Inspection{Members: getZero[[]client.MemberReport]()}
	_ = client.Key{
		ID: getZero[string](), Secret: getZero[client.Secret](), PublicKey: getZero[[]byte](), Name: getZero[string](),
		Admin: getZero[bool](), Grants: getZero[[]client.Grant](), CreatedAt: getZero[time.Time](),
	}
	_ = client.KeyOptions{Name: getZero[string](), Admin: getZero[bool](), Grants: getZero[map[string]client.Access]()}
	_ = client.ListOptions{
		Prefix: getZero[string](), Delimiter: getZero[string](), StartAfter: getZero[string](), PageSize: getZero[int](),
		WithAttributes: getZero[bool](),
	}
	_ = client.ListUploadsOptions{
		Prefix: getZero[string](), Delimiter: getZero[string](), StartAfter: getZero[string](), StartAfterID: getZero[string](),
		PageSize: getZero[int](),
	}
	_ = client.LogChange{
		Kind: getZero[string](), Path: getZero[string](), Source: getZero[string](), Size: getZero[int64](),
		ToVersion: getZero[*uint64](), Settings: getZero[*client.SettingsUpdate](),
	}
	_ = client.LogOperation{
		Author: getZero[string](), AuthorName: getZero[string](), FileCount: getZero[int](), Result: getZero[string](),
		Changes: getZero[[]client.LogChange](),
	}
	_ = client.LogRecord{
		Version: getZero[uint64](), Hash: getZero[string](), ParentHash: getZero[string](), Time: getZero[time.Time](),
		RolledBack: getZero[[]string](), Operations: getZero[[]client.LogOperation](),
	}
	_ = client.MemberReport{
		Node: getZero[string](), State: getZero[string](), Version: getZero[uint64](), HistoryHash: getZero[string](),
		TentativeBatches: getZero[uint64](), MissingFragments: getZero[uint64](), Error: getZero[string](),
	}
	_ client.NodeID    = client.Node{}.ID
	_ string           = client.Node{}.Name
	_ string           = client.Node{}.Address
	_ string           = client.Node{}.FailureDomain
	_ int64            = client.Node{}.CapacityBytes
	_ bool             = client.Node{}.Up
	_ client.NodeState = client.Node{}.State
	_                  = client.Node{
		Groups: getZero[int](), Allocations: getZero[int](), IncomingGroups: getZero[int](), FormerGroups: getZero[int](),
	}
	_                      = client.NodeID(getZero[uint32]())
	_ client.RepairBacklog = client.NodeRepair{}.RepairBacklog
	_ float64              = client.NodeRepair{}.ItemsPerSecond
	_ float64              = client.NodeRepair{}.ThrottleShare
	_                      = client.NodeRepair{Node: getZero[string]()}
	_                      = client.NodeState(getZero[string]())
	_                      = client.Page{Entries: getZero[[]client.Entry](), Version: getZero[uint64](), Next: getZero[string]()}
	_                      = client.PartInfo{
		Number: getZero[int](), Size: getZero[int64](), ETag: getZero[string](), ModTime: getZero[time.Time](),
		Attributes: getZero[map[string]string](),
	}
	_ = client.PutOptions{
		Condition: getZero[client.Condition](), Attributes: getZero[map[string]string](), Size: getZero[int64](),
		ComputeMD5: getZero[bool](), BeforeCommit: getZero[func(*client.Content) error](),
	}
	_ = client.RenameOptions{Source: getZero[client.Condition](), Target: getZero[client.Condition]()}
	_ = client.RenamePrefixOptions{IfAbsent: getZero[bool]()}
	_ = client.RepairBacklog{
		LaggingAllocations: getZero[int](), JoiningAllocations: getZero[int](), MissingFragments: getZero[int](),
	}
	_ = client.RepairStatus{
		IsPaused: getZero[bool](), RepairBacklog: getZero[client.RepairBacklog](), EstimatedSeconds: getZero[*float64](),
		Nodes: getZero[[]client.NodeRepair](), DownNodes: getZero[[]string](), Scrub: getZero[client.ScrubStatus](),
		UnrebuildableFiles: getZero[[]client.UnrebuildableFile](),
	}
	_ uint64 = client.ScrubStatus{}.CheckedFragments
	_ uint64 = client.ScrubStatus{}.DamagedFragments
	_        = client.ScrubStatus{PendingNodes: getZero[int]()}
	_        = client.Secret(getZero[string]())
	_        = client.Settings{LastWriterWins: getZero[bool](), QuotaBytes: getZero[int64](), Retention: getZero[time.Duration]()}
	_        = client.SettingsUpdate{LastWriterWins: getZero[*bool](), QuotaBytes: getZero[*int64](), Retention: getZero[*time.Duration]()}
	_        = client.Status{
		Health: getZero[client.Health](), NodesUp: getZero[int](), NodesTotal: getZero[int](), Allocations: getZero[int](),
		LaggingAllocations: getZero[int](), MissingFragments: getZero[int](), TentativeAllocations: getZero[int](),
		UnavailableAllocations: getZero[int](), Groups: getZero[int](), GatewaysUp: getZero[int](), GatewaysTotal: getZero[int](),
		UsedBytes: getZero[int64](), CapacityBytes: getZero[int64](), MaxMembersPerDomain: getZero[int](),
		TolerableLosses: getZero[int](), TolerableWriteLosses: getZero[int](), WorstDomain: getZero[client.DomainCost](),
		DownNodes: getZero[[]string](), SlowNodes: getZero[[]string](), MovingGroups: getZero[int](),
		UnrebuildableFiles: getZero[[]client.UnrebuildableFile](), IsRepairPaused: getZero[bool](), Causes: getZero[[]string](),
	}
	_ = client.Summary{
		Version: getZero[uint64](), OldestVersion: getZero[uint64](), FileCount: getZero[int64](), ByteCount: getZero[int64](),
		Settings: getZero[client.Settings](),
	}
	_ = client.UnrebuildableFile{
		Allocation: getZero[string](), AllocationID: getZero[client.AllocationID](), Path: getZero[string](),
		Kind: getZero[string](),
	}
	_ = client.UploadEntry{UploadInfo: getZero[client.UploadInfo](), IsPrefix: getZero[bool]()}
	_ = client.UploadInfo{
		Path: getZero[string](), ID: getZero[string](), CreatedAt: getZero[time.Time](), Author: getZero[string](),
		Attributes: getZero[map[string]string](),
	}
	_ = client.UploadPage{Entries: getZero[[]client.UploadEntry](), IsTruncated: getZero[bool]()}
	_ = client.WriteResult{Version: getZero[uint64](), Size: getZero[int64](), ETag: getZero[string]()}
)

// The functions and methods.
var (
	_ interface {
		AtVersion(uint64) *client.Allocation
		CompareHistories(context.Context) (client.HistoryComparison, error)
		Copy(context.Context, string, string, client.CopyOptions) (client.CopyResult, error)
		CopyFrom(context.Context, *client.Allocation, string, string, client.CopyOptions) (client.CopyResult, error)
		CreateUpload(context.Context, string, map[string]string) (*client.Upload, error)
		Delete(context.Context, string, client.DeleteOptions) (uint64, error)
		DeletePrefix(context.Context, string) (client.ChangeResult, error)
		FS(context.Context) fs.FS
		FindVersionAtTime(context.Context, time.Time) (uint64, error)
		Get(context.Context, string) ([]byte, client.FileInfo, error)
		GetName() string
		GetRange(context.Context, string, int64, int64) ([]byte, client.FileInfo, error)
		GetSummary(context.Context) (client.Summary, error)
		GetVersion(context.Context) (uint64, error)
		Inspect(context.Context) (client.Inspection, error)
		List(context.Context, client.ListOptions) iter.Seq2[client.Entry, error]
		ListPage(context.Context, client.ListOptions) (client.Page, error)
		ListUploads(context.Context, client.ListUploadsOptions) (client.UploadPage, error)
		Log(context.Context) iter.Seq2[client.LogRecord, error]
		NewBatch() *client.Batch
		Open(context.Context, string) (*client.File, error)
		OpenRange(context.Context, string, int64, int64) (*client.File, error)
		OpenUpload(context.Context, string, string) (*client.Upload, error)
		Put(context.Context, string, io.Reader, client.PutOptions) (client.WriteResult, error)
		PutBytes(context.Context, string, []byte, client.PutOptions) (client.WriteResult, error)
		Rename(context.Context, string, string, client.RenameOptions) (uint64, error)
		RenamePrefix(context.Context, string, string, client.RenamePrefixOptions) (client.ChangeResult, error)
		Restore(context.Context, string, uint64) (client.ChangeResult, error)
		RestorePrefix(context.Context, string, uint64) (client.ChangeResult, error)
		Stat(context.Context, string) (client.FileInfo, error)
		UpdateSettings(context.Context, client.SettingsUpdate) error
	} = new(client.Allocation)
	_ interface {
		Abort()
		Commit(context.Context) (uint64, error)
		Copy(string, string, client.CopyOptions)
		Delete(string, client.DeleteOptions)
		Put(context.Context, string, io.Reader, client.PutOptions) error
		Rename(string, string, client.RenameOptions)
		RequireAllocationVersion(uint64)
		RequirePath(string, client.Condition)
	} = new(client.Batch)
	_ interface {
		Allocation(string) *client.Allocation
		CancelDrain(context.Context, string) error
		Close() error
		CreateAllocation(context.Context, string) (client.AllocationInfo, error)
		CreateKey(context.Context, client.KeyOptions) (*client.Key, error)
		DeleteAllocation(context.Context, string, client.DeleteAllocationOptions) error
		DrainNode(context.Context, string) error
		GetRepairStatus(context.Context) (*client.RepairStatus, error)
		GetStatus(context.Context) (*client.Status, error)
		ListAllocations(context.Context) iter.Seq2[client.AllocationInfo, error]
		ListGateways(context.Context) ([]client.Gateway, error)
		ListKeys(context.Context) iter.Seq2[client.Key, error]
		ListNodes(context.Context) ([]client.Node, error)
		RemoveGateway(context.Context, string) error
		RemoveNode(context.Context, string, bool) error
		RevokeKey(context.Context, string) error
		SetRepairPaused(context.Context, bool) error
		StartScrub(context.Context) error
		StatAllocation(context.Context, string) (client.AllocationInfo, error)
		UpdateGrants(context.Context, string, map[string]client.Access) (*client.Key, error)
		WaitUntilHealthy(context.Context) (*client.Status, error)
	} = new(client.Client)
	_ interface {
		Close() error
		GetInfo() client.FileInfo
		Read([]byte) (int, error)
		ReadAt([]byte, int64) (int, error)
		Seek(int64, int) (int64, error)
		WriteRangeTo(io.Writer, int64, int64) (int64, error)
		WriteTo(io.Writer) (int64, error)
	} = new(client.File)
	_ func(string) (client.Config, error)                          = client.LoadConfig
	_ func(context.Context, client.Config) (*client.Client, error) = client.Open
	_ interface {
		Equals(client.Secret) bool
		GoString() string
		LogValue() slog.Value
		Reveal() string
		String() string
	} = new(client.Secret)
	_ interface {
		Abort(context.Context) error
		Complete(context.Context, []client.PartInfo, client.CompleteOptions) (client.WriteResult, error)
		CopyPart(context.Context, int, *client.Allocation, string, client.CopyPartOptions) (client.PartInfo, error)
		GetInfo() client.UploadInfo
		ListParts(context.Context, int) iter.Seq2[client.PartInfo, error]
		PutPart(context.Context, int, io.Reader, client.PutOptions) (client.PartInfo, error)
	} = new(client.Upload)
)
