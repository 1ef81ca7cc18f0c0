package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxPreallocation keeps the stated size of a file from allocating memory before its data has arrived.
const maxPreallocation = 1 << 30

// FileInfo describes one version of a file.
type FileInfo struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Version is the allocation's version that last changed the path.
	Version uint64 `json:"version"`
	// ETag has no quotation marks. It is the content's MD5 in hexadecimal, unless it ends with "-N".
	ETag string `json:"etag"`
	// Digest is opaque. Unlike ETag it resists collisions, so files with the same one have the same content.
	// It is empty if the writer computed none.
	Digest string `json:"-"`
	// ModTime is when the path last changed.
	ModTime    time.Time         `json:"mod_time"`
	Attributes map[string]string `json:"attributes,omitempty"`
	// FileID is the file's inode number, and ContentVersion identifies the write of its content. A rename keeps both, and
	// ContentTime, the time of that write. A copy and a restore get new ones. Compare them only for equality.
	FileID         uint64    `json:"file_id,string"`
	ContentVersion uint64    `json:"content_version,string"`
	ContentTime    time.Time `json:"content_time"`
}

func makeFileInfo(path string, file *history.File) FileInfo {
	return FileInfo{
		Path: path, Size: file.Size, Version: file.Version, ETag: file.ETag.String(), Digest: engine.FormatDigest(file.Digest),
		ModTime: time.Unix(0, file.Time).UTC(), Attributes: engine.DecodeAttributes(file.Attributes),
		FileID: file.ID, ContentVersion: file.ContentVersion, ContentTime: time.Unix(0, file.ContentTime).UTC(),
	}
}

// Stat describes the current version of a file, or returns ErrNotFound.
func (a *Allocation) Stat(ctx context.Context, path string) (FileInfo, error) {
	info, err := statFile(ctx, a.beginCall(), path)
	return info, a.wrapError("stat", path, err)
}

func statFile(ctx context.Context, call engine.Call, path string) (FileInfo, error) {
	answer, err := call.RunQuery(ctx, history.Query{Kind: history.QueryFile, Path: path, HasRange: true})
	if err != nil {
		return FileInfo{}, err
	}
	return makeFileInfo(path, answer.File), nil
}

// Open returns the current version of a file. Later writes do not change what it reads, as long as the
// allocation retains that version. A file of up to 1.5 MiB usually arrives in the same round trip.
// ctx governs all reads of the File.
func (a *Allocation) Open(ctx context.Context, path string) (*File, error) {
	return a.OpenRange(ctx, path, 0, MaxFileSize)
}

// OpenRange is Open for a caller that reads only length bytes from offset. The File's position starts at offset,
// it ends with the range, and reading below offset is ErrInvalid. Neither metadata nor data outside the range is fetched.
func (a *Allocation) OpenRange(ctx context.Context, path string, offset, length int64) (*File, error) {
	return a.openRange(ctx, a.beginCall(), path, offset, length)
}

// openRange is OpenRange as a step of call, which may have begun on another allocation.
func (a *Allocation) openRange(ctx context.Context, call engine.Call, path string, offset, length int64) (*File, error) {
	query := history.Query{
		Kind: history.QueryFile, Path: path, HasRange: offset != 0 || length < MaxFileSize, Offset: offset, Length: length,
	}
	options := coordinator.ReadOptions{Query: query, WithData: true, WithFrame: !query.HasRange}
	result, err := call.WithHandle(a.getHandle()).Read(ctx, AccessRead, options)
	if err == nil {
		err = engine.ConvertStatus(result.Answer.Status)
	}
	if err != nil {
		return nil, a.wrapError("open", path, err)
	}
	info := makeFileInfo(path, result.Answer.File)
	return &File{
		ctx: ctx, allocation: a, read: result, info: info, start: offset, end: offset + min(length, info.Size-offset), position: offset,
	}, nil
}

// Get returns the whole content of a file. Use Open for one that may not fit in memory.
func (a *Allocation) Get(ctx context.Context, path string) ([]byte, FileInfo, error) {
	return a.GetRange(ctx, path, 0, history.MaxFileSize)
}

// GetRange returns length bytes from offset, or fewer if the file ends first.
func (a *Allocation) GetRange(ctx context.Context, path string, offset, length int64) ([]byte, FileInfo, error) {
	var data []byte
	var info FileInfo
	err := a.repeatPrunedRead(path, func() (err error) {
		data, info, err = a.downloadRange(ctx, path, offset, length)
		return err
	})
	return data, info, err
}

// repeatPrunedRead calls read again if the current file was replaced and pruned meanwhile, which says nothing about its successor.
func (a *Allocation) repeatPrunedRead(path string, read func() error) error {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		if err := read(); !errors.Is(err, ErrVersionPruned) || a.getHandle().GetPinnedVersion() != nil {
			return err
		}
	}
	return a.wrapError("get", path, fmt.Errorf("%w: the file was replaced during each of %d downloads", ErrUnavailable, maxAttemptCount))
}

func (a *Allocation) downloadRange(ctx context.Context, path string, offset, length int64) ([]byte, FileInfo, error) {
	file, err := a.OpenRange(ctx, path, offset, length)
	if err != nil {
		return nil, FileInfo{}, err
	}
	length, err = file.clipRange(offset, length)
	if err != nil {
		return nil, FileInfo{}, err
	}
	if data := file.read.Data; int64(len(data)) == length && length == file.info.Size && !file.read.IsDataShared {
		return data, file.info, nil
	}
	output := bytes.NewBuffer(make([]byte, 0, min(length, maxPreallocation)))
	if _, err := file.WriteRangeTo(output, offset, length); err != nil {
		return nil, FileInfo{}, err
	}
	return output.Bytes(), file.info, nil
}
