package workload

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

// frontend sends a request through one interface, once.
type frontend interface {
	executeRequest(ctx context.Context, request *record.Request) (record.Response, error)
	// classifyError returns the outcome that the interface documents for err.
	classifyError(err error) record.Outcome
}

// nativeFrontend is the Go client.
type nativeFrontend struct{ client *client.Client }

func (nativeFrontend) classifyError(err error) record.Outcome {
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return record.OutcomeUnknown
	case errors.Is(err, client.ErrConditionFailed):
		return record.OutcomeConditionFailed
	case errors.Is(err, client.ErrConcurrentWrite):
		return record.OutcomeConflict
	case errors.Is(err, client.ErrAllocationExists):
		return record.OutcomeAllocationExists
	case errors.Is(err, client.ErrAllocationNotFound):
		return record.OutcomeNoAllocation
	case errors.Is(err, client.ErrVersionPruned):
		return record.OutcomePruned
	case errors.Is(err, client.ErrNotFound):
		return record.OutcomeNotFound
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return record.OutcomeUnavailable
	default:
		return record.OutcomeUnexpected
	}
}

func (f nativeFrontend) executeRequest(ctx context.Context, request *record.Request) (response record.Response, err error) {
	allocation := f.client.Allocation(request.Allocation)
	if request.Kind == record.KindCreateAllocation {
		_, err := f.client.CreateAllocation(ctx, request.Allocation)
		return record.Response{Outcome: record.OutcomeOK}, err
	}
	if !request.IsWrite() {
		return executeNativeRead(ctx, allocation, request)
	}
	change := request.Changes[0]
	path, condition := formatPath(request.Directory, change.Path), findCondition(request, change.Path)
	response.Outcome = record.OutcomeOK
	switch request.Kind {
	case record.KindPut:
		result, err := putValue(ctx, allocation, path, change.Value, condition)
		return makePutResponse(change.Value, result.ETag, result.Version), err
	case record.KindMultipart:
		result, err := uploadParts(ctx, allocation, path, change.Value, condition)
		return makePutResponse(change.Value, result.ETag, result.Version), err
	case record.KindCopy:
		options := client.CopyOptions{Source: findCondition(request, change.Source), Target: condition}
		result, err := allocation.Copy(ctx, formatPath(request.Directory, change.Source), path, options)
		response.Version = result.Version
		return response, err
	case record.KindRestore:
		result, err := allocation.Restore(ctx, path, change.Version)
		response.Version = result.Version
		return response, err
	case record.KindDeleteAllocation:
		err = f.client.DeleteAllocation(ctx, request.Allocation, client.DeleteAllocationOptions{Force: true})
	case record.KindDelete:
		response.Version, err = allocation.Delete(ctx, path, client.DeleteOptions{Condition: condition, IgnoreMissing: change.IgnoreMissing})
	case record.KindRename:
		options := client.RenameOptions{Source: findCondition(request, change.Source), Target: condition}
		response.Version, err = allocation.Rename(ctx, formatPath(request.Directory, change.Source), path, options)
	default:
		response.Version, err = commitBatch(ctx, allocation, request)
	}
	return response, err
}

func makePutOptions(value record.Value, condition client.Condition) client.PutOptions {
	return client.PutOptions{Condition: condition, SkipMD5: isOpaque(value.ID), Attributes: makeAttributes(metadataPrefix, value)}
}

// putValue uses Put or PutBytes. It then erases the content, which corrupts the file if the client has retained it.
func putValue(
	ctx context.Context, allocation *client.Allocation, path string, value record.Value, condition client.Condition,
) (client.WriteResult, error) {
	content := makeContent(value.Seed, 0, value.Size)
	defer clear(content)
	if gate := getStallGate(ctx); gate != nil {
		return allocation.Put(ctx, path, gate.wrapBody(bytes.NewReader(content)), makePutOptions(value, condition))
	}
	if value.Size%2 == 0 {
		return allocation.PutBytes(ctx, path, content, makePutOptions(value, condition))
	}
	return allocation.Put(ctx, path, bytes.NewReader(content), makePutOptions(value, condition))
}

func newContentReader(value record.Value) *bytes.Reader {
	return bytes.NewReader(makeContent(value.Seed, 0, value.Size))
}

func splitParts(value record.Value) [][]byte {
	return slices.Collect(slices.Chunk(makeContent(value.Seed, 0, value.Size), partSize))
}

func uploadParts(
	ctx context.Context, allocation *client.Allocation, path string, value record.Value, condition client.Condition,
) (client.WriteResult, error) {
	upload, err := allocation.CreateUpload(ctx, path, makeAttributes(metadataPrefix, value))
	if err != nil {
		return client.WriteResult{}, err
	}
	var parts []client.PartInfo
	for index, content := range splitParts(value) {
		part, err := upload.PutPart(ctx, index+1, bytes.NewReader(content), client.PutOptions{})
		if err != nil {
			return client.WriteResult{}, err
		}
		parts = append(parts, part)
	}
	getStallGate(ctx).waitForResumption()
	result, err := upload.Complete(ctx, parts, client.CompleteOptions{Condition: condition})
	if errors.Is(err, client.ErrConflict) {
		_ = upload.Abort(ctx) // It only frees space.
	}
	return result, err
}

func findCondition(request *record.Request, path int) client.Condition {
	for _, condition := range request.Conditions {
		if condition.Path == path {
			return client.Condition{
				IfAbsent: condition.Kind == record.IfAbsent, IfExists: condition.Kind == record.IfExists,
				IfVersion: condition.Version, IfETag: condition.ETag,
			}
		}
	}
	return client.Condition{}
}

func commitBatch(ctx context.Context, allocation *client.Allocation, request *record.Request) (uint64, error) {
	batch := allocation.NewBatch()
	defer batch.Abort()
	for _, condition := range request.Conditions {
		batch.RequirePath(formatPath(request.Directory, condition.Path), findCondition(request, condition.Path))
	}
	for _, change := range request.Changes {
		switch path := formatPath(request.Directory, change.Path); change.Kind {
		case record.KindPut:
			if err := batch.Put(ctx, path, newContentReader(change.Value), makePutOptions(change.Value, client.Condition{})); err != nil {
				return 0, err
			}
		case record.KindDelete:
			batch.Delete(path, client.DeleteOptions{IgnoreMissing: change.IgnoreMissing})
		case record.KindCopy:
			batch.Copy(formatPath(request.Directory, change.Source), path, client.CopyOptions{})
		default:
			batch.Rename(formatPath(request.Directory, change.Source), path, client.RenameOptions{})
		}
	}
	return batch.Commit(ctx)
}

func executeNativeRead(ctx context.Context, allocation *client.Allocation, request *record.Request) (response record.Response, err error) {
	path := formatPath(request.Directory, request.Path)
	convertInfo := func(info client.FileInfo) record.File {
		return makeFile(request.Path, info.ETag, info.Size, info.Version)
	}
	// Erasing data corrupts later reads if the client shares it with its cache or a buffer pool.
	convertData := func(data []byte, info client.FileInfo, err error) (record.Response, error) {
		defer clear(data)
		return addAttributes(makeDataResponse(request, convertInfo(info), data), metadataPrefix, info.Attributes), err
	}
	response.Outcome = record.OutcomeOK
	switch request.Kind {
	case record.KindGet:
		return convertData(allocation.Get(ctx, path))
	case record.KindGetRange:
		return convertData(allocation.GetRange(ctx, path, request.Offset, request.Length))
	case record.KindStat:
		info, err := allocation.Stat(ctx, path)
		response.Files = []record.File{convertInfo(info)}
		return addAttributes(response, metadataPrefix, info.Attributes), err
	case record.KindList:
		page, err := allocation.ListPage(ctx, client.ListOptions{Prefix: request.Name + "/"})
		response.Version = page.Version
		for _, entry := range page.Entries {
			addListedFile(&response, request.Directory, entry.Path, convertInfo(entry.FileInfo))
		}
		return response, err
	default:
		response.Version, err = allocation.GetVersion(ctx)
		return response, err
	}
}
