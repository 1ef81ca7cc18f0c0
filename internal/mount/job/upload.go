//go:build linux

package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// An upload takes its size, within these bounds, from uploadCapacity. So 64 small files or 4 large ones are in transit.
const (
	minUploadWeight = 1 << 20
	maxUploadWeight = 16 << 20
	uploadCapacity  = 64 << 20
)

// uploader prepares the content of a plan.
type uploader struct {
	*job
	progress Progress
	// inlineBytes is the content that was offered to the operation itself.
	inlineBytes atomic.Int64

	mutex sync.Mutex
	// tracker has the read that finds where new content goes.
	tracker *engine.BaseTracker
}

func (u *uploader) refreshTracker() *engine.BaseTracker {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.tracker = u.tracker.RestartIfFailed()
	return u.tracker
}

// uploadBodies gives each put its body. The members keep staged content, and show it to nobody, while this process runs.
func (j *job) uploadBodies(ctx context.Context, p *plan) error {
	u := &uploader{job: j, progress: j.config.StartProgress(), tracker: j.store.Handle.TrackBatch()}
	var puts []*write
	for _, w := range p.writes {
		if w.body = nil; w.action == actionPut {
			puts = append(puts, w)
			u.progress.AddTotal(1, w.local.size)
		}
	}
	uploads, groupCtx := errgroup.WithContext(ctx)
	capacity := semaphore.NewWeighted(uploadCapacity)
	for _, w := range puts {
		weight := min(max(w.local.size, minUploadWeight), maxUploadWeight)
		if capacity.Acquire(groupCtx, weight) != nil {
			break
		}
		uploads.Go(func() error {
			defer capacity.Release(weight)
			return u.uploadBody(groupCtx, w)
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (u *uploader) uploadBody(ctx context.Context, w *write) error {
	reserveInline := func(size int) bool {
		return u.store.Handle.ShouldSendInline(ctx, size) && u.inlineBytes.Add(int64(size)) <= wire.MaxPayloadBytes
	}
	attempt := func() error {
		reader, err := w.local.openContent()
		if err != nil {
			return err
		}
		defer reader.Close()
		stream := engine.Stream{Reader: io.TeeReader(reader, u.progress), Size: w.local.size, ComputeMD5: true}
		body, err := u.store.Handle.BeginCall().PrepareBody(ctx, stream, u.refreshTracker(), reserveInline, w.makeBodyAttributes)
		if err == nil {
			body.TrimBuffer()
			w.body = &body
		}
		return engine.TranslateError(err)
	}
	// The timeout begins with the first failure, because a large file may take longer than that.
	err := attempt()
	if errors.Is(err, engine.ErrUnavailable) {
		err = engine.RepeatWhileUnavailable(ctx, u.config.Timeout, attempt)
	}
	if err != nil {
		return fmt.Errorf("upload %q: %w", w.path, err)
	}
	u.progress.AddDone(1, 0)
	return nil
}

// makeBodyAttributes is an engine.AttributeFunc.
func (w *write) makeBodyAttributes(history.Content) ([]history.Attribute, error) {
	return w.encodeAttributes(), nil
}
