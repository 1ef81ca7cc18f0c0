package apply

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// localReadError is a failure of an upload that is due to its local file.
type localReadError struct{ error }

// uploadBody hashes local content while an upload reads it. It fails once ctx is done.
type uploadBody struct {
	ctx     context.Context
	content io.Reader
	hash    *xxh3.Hasher
	// file and local are nil unless the content is a regular file.
	file  *os.File
	local *plan.Local
}

// newUploadBody reads the state of a file before its content, so any later write differs from that state.
func newUploadBody(ctx context.Context, content io.Reader) (*uploadBody, error) {
	body := &uploadBody{ctx: ctx, content: content, hash: xxh3.New()}
	file, isFile := content.(*os.File)
	if !isFile {
		return body, nil
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		body.file, body.local = file, localfs.NewLocal(info)
	}
	return body, err
}

// Read implements io.Reader.
func (b *uploadBody) Read(buffer []byte) (int, error) {
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	readCount, err := b.content.Read(buffer)
	_, _ = b.hash.Write(buffer[:readCount])
	if err != nil && !errors.Is(err, io.EOF) {
		err = localReadError{err}
	}
	return readCount, err
}

func (b *uploadBody) getDigest() plan.Digest { return b.hash.Sum128().Bytes() }

// checkUnchanged runs before the commit, and fails if the content that was read may be a mixture of two saves.
func (b *uploadBody) checkUnchanged() error {
	if b.file == nil {
		return nil
	}
	info, err := b.file.Stat()
	if err != nil {
		return localReadError{err}
	}
	current := localfs.NewLocal(info)
	if current.Size != b.local.Size {
		return localReadError{localfs.ErrLocalEdit}
	}
	// A file of /proc has the size 0, and new content for each read.
	if isStatSufficient := current.HasSameStat(b.local) && !b.local.IsRecent; isStatSufficient || current.Size == 0 {
		return nil
	}
	// A rename or a new hard link changes the times too, and a write that began before the first stat call does not.
	hash := xxh3.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(b.file, 0, current.Size), current.Size); err != nil {
		return localReadError{err}
	}
	if hash.Sum128() != b.hash.Sum128() || current.ModTime != b.local.ModTime {
		return localReadError{localfs.ErrLocalEdit}
	}
	return nil
}
