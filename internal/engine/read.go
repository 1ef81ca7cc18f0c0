package engine

import (
	"cmp"
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ReadResult is the result of a quorum read.
type ReadResult struct {
	Answer     *history.Answer
	allocation cluster.AllocationID
	// Data is the content of a file that is one inline blob, if it was requested.
	Data []byte
	// IsDataShared means that Data is in the cache, and must not be modified.
	IsDataShared bool
	// HasFrame means that the file's content is arriving, for a download of all of it that begins soon.
	HasFrame bool
}

// GetAllocation returns the ID that was read.
func (r *ReadResult) GetAllocation() cluster.AllocationID { return r.allocation }

// Read returns an error only if there is no answer. The caller checks the answer's status.
func (c Call) Read(ctx context.Context, access api.Access, options coordinator.ReadOptions) (result ReadResult, err error) {
	if err := options.Query.Validate(); err != nil {
		return ReadResult{}, MakeInvalidError("%v", err)
	}
	err = c.runResolved(ctx, access, func(id cluster.AllocationID) (err error) {
		if access == api.AccessWrite {
			options.Deadline = c.getRefusalTime()
		}
		result, err = c.ReadAllocation(ctx, id, options)
		return err
	})
	return result, err
}

// ReadAllocation is Read for a resolved ID. It checks no grant.
func (c Call) ReadAllocation(ctx context.Context, id cluster.AllocationID, options coordinator.ReadOptions) (ReadResult, error) {
	if query := &options.Query; c.version != nil &&
		(query.Kind == history.QueryFile || query.Kind == history.QueryList || query.Kind == history.QueryUsage) {
		query.AtVersion, query.Version = true, *c.version
	}
	endStep, err := c.waitForAdmission(ctx, id)
	if err != nil {
		return ReadResult{}, err
	}
	defer endStep()
	key := blobcache.Key{Allocation: id, Path: options.Query.Path}
	var cached blobcache.Blob
	if options.WithData {
		cached = c.engine.cache.Get(key)
		options.CachedBlob = cmp.Or(options.CachedBlob, cached.ID)
	}
	if options.WithFrame && !transfer.IsDownloadingInBulk() {
		options.Frames = &c.engine.frames
	}
	_, areLocationsRecent := c.engine.locations.GetLocations(id)
	options.Query.WithLocations = !areLocationsRecent
	options.Query.IsScanBounded = options.Query.AtVersion
	startedAt := c.engine.env.Clock.GetElapsed()
	read, err := c.readQuorum(ctx, id, options)
	if err == nil {
		c.engine.latencies.RecordReadLatency(c.engine.env.Clock.GetElapsed() - startedAt)
	}
	for err == nil && read.Answer.ScanPosition != "" {
		// The steps agree, because the files of a version never change.
		options.Query.ScanPosition = read.Answer.ScanPosition
		read, err = c.readQuorum(ctx, id, options)
	}
	if err != nil {
		return ReadResult{}, err
	}
	if options.Query.WithLocations {
		c.engine.locations.SetLocations(id, read.Answer.Locations)
		c.engine.locations.SetShortOfSpace(id, read.Answer.IsShortOfSpace)
	}
	if read.Answer.Deleted {
		return ReadResult{}, ErrAllocationNotFound
	}
	result := ReadResult{Answer: &read.Answer, allocation: id, Data: read.Data, HasFrame: read.HasFrame}
	switch blob, isInline := read.Answer.GetInlineBlob(); {
	case !isInline || !options.WithData:
	case blob.ID == cached.ID:
		result.Data, result.IsDataShared = cached.Data, true
	case c.engine.cache != nil:
		c.engine.cache.Put(key, blobcache.Blob{ID: blob.ID, Data: read.Data})
		result.IsDataShared = true
	}
	return result, nil
}

// RunQuery returns an answer with StatusOK, or an error.
func (c Call) RunQuery(ctx context.Context, query history.Query) (*history.Answer, error) {
	return c.RunRead(ctx, coordinator.ReadOptions{Query: query})
}

// RunRead is RunQuery with options.
func (c Call) RunRead(ctx context.Context, options coordinator.ReadOptions) (*history.Answer, error) {
	result, err := c.Read(ctx, api.AccessRead, options)
	if err != nil {
		return nil, err
	}
	return result.Answer, ConvertStatus(result.Answer.Status)
}

// StartDownload fetches length bytes of the file in result. offset counts from the first of its extents.
func (h *Handle) StartDownload(ctx context.Context, result *ReadResult, offset, length int64, mayStopEarly bool) *transfer.Download {
	extents := history.SliceExtents(result.Answer.File.Extents, offset, length)
	options := transfer.DownloadOptions{MayStopEarly: mayStopEarly, Latencies: &h.engine.latencies, Frames: &h.engine.frames}
	return transfer.NewDownload(ctx, h.engine.env, result.allocation, extents, options)
}

// DownloadExtent returns the bytes of one extent of the allocation id, in a new buffer. sequence is that of transfer.DownloadOptions.
func (h *Handle) DownloadExtent(ctx context.Context, id cluster.AllocationID, extent, sequence history.Extent) ([]byte, error) {
	defer h.BeginCall().recordRead(id, h.engine.env.Clock.GetElapsed())
	options := transfer.DownloadOptions{Latencies: &h.engine.latencies, Frames: &h.engine.frames, Sequence: sequence}
	download := transfer.NewDownload(ctx, h.engine.env, id, []history.Extent{extent}, options)
	defer download.Close()
	data := make([]byte, 0, extent.Length)
	for len(data) < cap(data) {
		segment, err := download.ReadSegment()
		if err != nil {
			return nil, err
		}
		data = append(data, segment...)
	}
	return data, nil
}
