package bench

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/picoleta/ostraka/client"
)

// request addresses one call of a store.
type request struct {
	allocation string
	// path is a prefix for a listing.
	path     string
	keyIndex int
	deadline time.Time
}

type fileEntry struct {
	path string
	size int64
	etag string
}

// store is one worker's interface to the system under test. It returns the errors of package client, with their
// meaning: a write that fails with anything but ErrOutcomeUnknown was not applied.
type store interface {
	createAllocation(ctx context.Context, target request) error
	putFile(ctx context.Context, target request, body *content) (etag string, err error)
	getFile(ctx context.Context, target request, output io.Writer) (fileEntry, error)
	statFile(ctx context.Context, target request) (fileEntry, error)
	// deleteFile succeeds if the file is absent.
	deleteFile(ctx context.Context, target request) error
	listFiles(ctx context.Context, target request, output []fileEntry) ([]fileEntry, error)
	close()
}

func isFileAbsent(err error) bool {
	return errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrAllocationNotFound)
}

// nativeStore uses one Go client for each access key. Workers share the clients.
type nativeStore []*client.Client

func (s nativeStore) beginRequest(ctx context.Context, target request) (context.Context, *client.Allocation, context.CancelFunc) {
	ctx, cancel := context.WithDeadline(ctx, target.deadline)
	return ctx, s[target.keyIndex].Allocation(target.allocation), cancel
}

func (s nativeStore) createAllocation(ctx context.Context, target request) error {
	ctx, cancel := context.WithDeadline(ctx, target.deadline)
	defer cancel()
	_, err := s[target.keyIndex].CreateAllocation(ctx, target.allocation)
	return err
}

func (s nativeStore) putFile(ctx context.Context, target request, body *content) (string, error) {
	ctx, allocation, cancel := s.beginRequest(ctx, target)
	defer cancel()
	if body.data != nil {
		result, err := allocation.PutBytes(ctx, target.path, body.data, client.PutOptions{})
		return result.ETag, err
	}
	result, err := allocation.Put(ctx, target.path, body.newReader(), client.PutOptions{Size: body.size})
	return result.ETag, err
}

func (s nativeStore) getFile(ctx context.Context, target request, output io.Writer) (fileEntry, error) {
	ctx, allocation, cancel := s.beginRequest(ctx, target)
	defer cancel()
	file, err := allocation.Open(ctx, target.path)
	if err != nil {
		return fileEntry{}, err
	}
	_, err = file.WriteTo(output)
	return convertFileInfo(file.GetInfo()), errors.Join(err, file.Close())
}

func (s nativeStore) statFile(ctx context.Context, target request) (fileEntry, error) {
	ctx, allocation, cancel := s.beginRequest(ctx, target)
	defer cancel()
	info, err := allocation.Stat(ctx, target.path)
	return convertFileInfo(info), err
}

func (s nativeStore) deleteFile(ctx context.Context, target request) error {
	ctx, allocation, cancel := s.beginRequest(ctx, target)
	defer cancel()
	_, err := allocation.Delete(ctx, target.path, client.DeleteOptions{IgnoreMissing: true})
	return err
}

func (s nativeStore) listFiles(ctx context.Context, target request, output []fileEntry) ([]fileEntry, error) {
	ctx, allocation, cancel := s.beginRequest(ctx, target)
	defer cancel()
	for entry, err := range allocation.List(ctx, client.ListOptions{Prefix: target.path}) {
		if err != nil {
			return output, err
		}
		output = append(output, convertFileInfo(entry.FileInfo))
	}
	return output, nil
}

func (nativeStore) close() {}

func convertFileInfo(info client.FileInfo) fileEntry {
	return fileEntry{info.Path, info.Size, info.ETag}
}
