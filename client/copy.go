package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// CopyOptions are the optional parameters of a copy.
type CopyOptions struct {
	Source, Target Condition
	// SourceVersion, unless 0, is Source.IfVersion for a caller that derived Attributes from that version.
	// It is no Condition, so the copy still returns ErrConcurrentWrite if another write changes the target meanwhile.
	SourceVersion uint64
	// ReplaceAttributes gives the copy Attributes instead of the source's.
	ReplaceAttributes bool
	Attributes        map[string]string
}

// CopyResult describes the new file.
type CopyResult struct {
	WriteResult
	ModTime time.Time `json:"mod_time"`
}

// Copy sets target to the content, ETag and attributes of source, atomically. The two share their
// fragments, so no data moves unless a stripe needs repair. target may equal source, to replace its attributes.
// It returns ErrUnavailable if the content of source is unreadable.
func (a *Allocation) Copy(ctx context.Context, source, target string, options CopyOptions) (CopyResult, error) {
	var m mutation
	m.addCopy(source, target, &options)
	result, err := a.beginCall().Commit(ctx, &m.Mutation)
	return makeCopyResult(&result), a.wrapError("copy to", target, err)
}

// CopyFrom is Copy with a source in any allocation and at any version. From another allocation, it streams one version of the
// source through this process in bounded memory, and options.Source applies when it opens that version.
func (a *Allocation) CopyFrom(
	ctx context.Context, sourceAllocation *Allocation, source, target string, options CopyOptions,
) (CopyResult, error) {
	if a.getHandle().CanShareContent(sourceAllocation.getHandle()) {
		return a.Copy(ctx, source, target, options)
	}
	call := a.beginCall()
	begun, err := call.BeginWrite(ctx, target)
	if err != nil {
		return CopyResult{}, a.wrapError("copy to", target, err)
	}
	length, sharesContent := int64(MaxFileSize), a.getHandle().IsSameAllocation(sourceAllocation.getHandle())
	if sharesContent {
		length = 0
	}
	file, err := sourceAllocation.openIf(ctx, call, source, 0, length, options.Source)
	if err != nil {
		return CopyResult{}, err
	}
	defer io.Closer(file).Close()
	if options.SourceVersion != 0 && options.SourceVersion != file.info.Version {
		return CopyResult{}, sourceAllocation.wrapError("open", source, ErrConditionFailed)
	}
	if sharesContent {
		// An earlier version never changes, so of the checks of the source above, only the lock needs a condition.
		options.Source, options.SourceVersion = Condition{IfLocked: options.Source.IfLocked}, 0
		var m mutation
		m.addCopy(source, target, &options)
		change := &m.Operation.Changes[0]
		change.Kind, change.Version = history.ChangeCopyVersion, *sourceAllocation.getHandle().GetPinnedVersion()
		result, err := call.WithHandle(begun).Commit(ctx, &m.Mutation)
		return makeCopyResult(&result), a.wrapError("copy to", target, err)
	}
	result, err := putCopy(ctx, call.WithHandle(begun), file, target, &options)
	return result, a.wrapError("copy to", target, err)
}

// Copy adds a copy within the allocation.
func (b *Batch) Copy(source, target string, options CopyOptions) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.mutation.addCopy(source, target, &options)
}

func (m *mutation) addCopy(source, target string, options *CopyOptions) {
	m.addCondition(source, options.Source)
	m.addCondition(target, options.Target)
	if options.SourceVersion != 0 {
		m.Operation.Conditions = append(m.Operation.Conditions, history.Condition{
			Kind: history.ConditionSourceVersion, Path: source, Version: options.SourceVersion,
		})
	}
	change := history.Change{Kind: history.ChangeCopy, Source: source, Path: target, ReplaceAttributes: options.ReplaceAttributes}
	if options.ReplaceAttributes {
		change.Attributes = engine.EncodeAttributes(options.Attributes)
	}
	m.AddChange(change)
}

func makeCopyResult(result *history.Result) CopyResult {
	if result.Version == 0 {
		return CopyResult{}
	}
	written := WriteResult{
		Version: result.GetFileVersion(), Size: result.Size, ETag: result.ETag.String(),
		FileID: result.FileID, ContentVersion: result.ContentVersion,
	}
	return CopyResult{WriteResult: written, ModTime: time.Unix(0, result.Time).UTC()}
}

// openIf is openRange that returns ErrConditionFailed unless the opened version satisfies condition.
func (a *Allocation) openIf(
	ctx context.Context, call engine.Call, path string, offset, length int64, condition Condition,
) (*File, error) {
	file, err := a.openRange(ctx, call, path, offset, length)
	isAbsent := errors.Is(err, ErrNotFound) && !errors.Is(err, ErrAllocationNotFound) && !errors.Is(err, ErrVersionPruned)
	if isAbsent && (condition.IfExists || condition.IfVersion != 0 || condition.IfETag != "" || condition.namesFile()) {
		return nil, a.wrapError("open", path, ErrPathAbsent)
	}
	if err != nil {
		return nil, err
	}
	etag, isValid := history.ParseETag(condition.IfETag)
	if condition.IfAbsent || (condition.IfVersion != 0 && condition.IfVersion != file.info.Version) ||
		!file.read.Answer.File.HasIdentity(condition.IfFileID, condition.IfContentVersion) ||
		(condition.IfETag != "" && (!isValid || etag != file.read.Answer.File.ETag)) {
		return nil, a.wrapError("open", path, ErrConditionFailed)
	}
	// A broken lock never returns, so one that is held after the open was held during it.
	if condition.IfLocked != nil {
		if err := condition.IfLocked.lock.CheckHeld(ctx); err != nil {
			return nil, a.wrapError("open", path, err)
		}
	}
	return file, nil
}

// putCopy keeps the source's ETag without computing an MD5, because file returns only verified data.
func putCopy(ctx context.Context, call engine.Call, file *File, target string, options *CopyOptions) (CopyResult, error) {
	putOptions := PutOptions{Attributes: file.info.Attributes, Size: file.info.Size, SkipMD5: true}
	if options.ReplaceAttributes {
		putOptions.Attributes = options.Attributes
	}
	// The content is the same, so the attributes that describe it stay.
	putOptions.BeforeCommit = func(content *Content) error {
		maps.Copy(content.Attributes, putOptions.Attributes)
		return nil
	}
	prepared, err := receiveBody(ctx, call, target, file, &putOptions, findFileSize(target))
	if err != nil {
		return CopyResult{}, err
	}
	prepared.Content.ETag = file.read.Answer.File.ETag
	return commitPut(ctx, call, target, options.Target, &prepared)
}
