package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/transfer"
)

// prunedCheckTimeout bounds what wrapDownloadError adds to a read that fails in an outage.
const prunedCheckTimeout = time.Second

// File reads one immutable version of a file, and returns only verified data. ReadAt and
// WriteRangeTo are safe for concurrent use. Read, Seek, WriteTo and Close share a position, and are not.
type File struct {
	ctx        context.Context
	allocation *Allocation
	read       engine.ReadResult
	info       FileInfo
	isClosed   atomic.Bool
	// start and end bound the readable bytes. The extents of read begin at start, but its data at 0.
	start, end int64

	position int64
	// download is nil, or continues after unread, which starts at position.
	download *transfer.Download
	unread   []byte
}

// GetInfo describes the version that the File reads.
func (f *File) GetInfo() FileInfo { return f.info }

func (f *File) wrapError(err error) error { return f.allocation.wrapError("read", f.info.Path, err) }

// wrapDownloadError tells pruned fragments from unreachable ones, because no retry brings the former back.
func (f *File) wrapDownloadError(err error) error {
	if err = f.wrapError(err); !errors.Is(err, ErrUnavailable) {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, prunedCheckTimeout)
	defer cancel()
	opened := engine.ReadFile{Path: f.info.Path, ContentVersion: f.info.ContentVersion, Version: f.read.Answer.Version}
	if !f.allocation.getHandle().IsFilePruned(ctx, f.read.GetAllocation(), opened) {
		return err
	}
	return f.wrapError(ErrVersionPruned)
}

// clipRange returns the part of length that is readable.
func (f *File) clipRange(offset, length int64) (int64, error) {
	if f.isClosed.Load() {
		return 0, f.wrapError(fs.ErrClosed)
	}
	if offset < f.start || length < 0 {
		return 0, f.wrapError(
			engine.MakeInvalidError("range has offset %d and length %d; the lowest offset is %d", offset, length, f.start),
		)
	}
	return max(min(length, f.end-offset), 0), nil
}

func (f *File) stopDownload() {
	if f.download != nil {
		f.download.Close()
	}
	f.download, f.unread = nil, nil
}

// Read implements io.Reader. Sequential reads fetch ahead.
func (f *File) Read(buffer []byte) (int, error) {
	remaining, err := f.clipRange(f.position, f.info.Size)
	switch {
	case err != nil || len(buffer) == 0:
		return 0, err
	case remaining == 0:
		return 0, io.EOF
	case f.read.Data != nil:
		f.unread = f.read.Data[f.position:f.end]
	case len(f.unread) == 0:
		if f.download == nil {
			f.download = f.allocation.getHandle().StartDownload(f.ctx, &f.read, f.position-f.start, remaining, true)
		}
		if f.unread, err = f.download.ReadSegment(); err != nil {
			f.stopDownload()
			return 0, f.wrapDownloadError(err)
		}
	}
	readCount := copy(buffer, f.unread)
	f.unread = f.unread[readCount:]
	f.position += int64(readCount)
	return readCount, nil
}

// Seek implements io.Seeker. It performs no I/O.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += f.position
	case io.SeekEnd:
		offset += f.info.Size
	default:
		return 0, f.wrapError(engine.MakeInvalidError("whence is %d", whence))
	}
	if _, err := f.clipRange(offset, 0); err != nil {
		return 0, err
	}
	if distance := offset - f.position; distance >= 0 && distance <= int64(len(f.unread)) {
		f.unread = f.unread[distance:]
	} else {
		f.stopDownload()
	}
	f.position = offset
	return offset, nil
}

// ReadAt implements io.ReaderAt. It fetches the range itself, or for a long one the 256 KiB fragments that cover it.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	output := sliceWriter(buffer)
	readCount, err := f.WriteRangeTo(&output, offset, int64(len(buffer)))
	if err == nil && int(readCount) < len(buffer) {
		err = io.EOF
	}
	return int(readCount), err
}

// sliceWriter is the part of a buffer that is not written yet.
type sliceWriter []byte

func (w *sliceWriter) Write(data []byte) (int, error) {
	writtenCount := copy(*w, data)
	*w = (*w)[writtenCount:]
	return writtenCount, nil
}

// WriteTo implements io.WriterTo, which makes io.Copy fetch ahead at once and saves it a copy.
func (f *File) WriteTo(output io.Writer) (int64, error) {
	f.stopDownload()
	writtenCount, err := f.WriteRangeTo(output, f.position, f.info.Size)
	f.position += writtenCount
	return writtenCount, err
}

// WriteRangeTo writes length bytes from offset, or fewer if the file ends first, and fetches
// nothing beyond them. It returns an error of output unchanged.
func (f *File) WriteRangeTo(output io.Writer, offset, length int64) (int64, error) {
	length, err := f.clipRange(offset, length)
	if length == 0 {
		return 0, err
	}
	if data := f.read.Data; data != nil {
		return writeFully(output, data[offset:offset+length])
	}
	download := f.allocation.getHandle().StartDownload(f.ctx, &f.read, offset-f.start, length, false)
	defer download.Close()
	var totalCount int64
	for totalCount < length {
		data, err := download.ReadSegment()
		if err != nil {
			return totalCount, f.wrapDownloadError(err)
		}
		writtenCount, err := writeFully(output, data)
		totalCount += writtenCount
		if err != nil {
			return totalCount, err
		}
	}
	return totalCount, nil
}

func writeFully(output io.Writer, data []byte) (int64, error) {
	writtenCount, err := output.Write(data)
	if err == nil && writtenCount < len(data) {
		err = io.ErrShortWrite
	}
	return int64(writtenCount), err
}

// Close abandons the read-ahead. Later reads return fs.ErrClosed.
func (f *File) Close() error {
	f.isClosed.Store(true)
	f.stopDownload()
	return nil
}
