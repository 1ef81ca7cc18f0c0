package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/resource"
)

const (
	// The block cache may take 1/blockCacheDivisor of the node's memory. It is filled on demand.
	blockCacheDivisor = 32
	minBlockCacheSize = 96 << 20
	// maxTableSize keeps a table's filter, which is one block, well below the smallest shard of the cache: journal/index-memory.md.
	maxTableSize    = 16 << 20
	bloomBitsPerKey = 10
	maxOpenTables   = 16 << 10
	// maxLevel0Sublevels bounds read amplification. Pebble stalls writes, but not ingestion.
	maxLevel0Sublevels = 24
)

// index is the Pebble database that holds the checkpoint. It receives only
// complete tables, which bypass Pebble's WAL, memtable and flush.
type index struct {
	db        *pebble.DB
	options   *pebble.Options
	directory *directory
	// isServing is false during Open, which returns errors instead of calling OnFatal.
	isServing atomic.Bool
}

// indexMode says what openIndex may do.
type indexMode uint8

const (
	indexReadOnly indexMode = iota
	indexReadWrite
	indexCreate
)

func (x *index) newPebbleOptions(filesystem *indexFS, logger *slog.Logger, memorySize int64, fail func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                         filesystem,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		DisableWAL:                 true,
		MemTableSize:               64 << 10,
		CacheSize:                  max(memorySize/blockCacheDivisor, minBlockCacheSize),
		MaxOpenFiles:               min(maxOpenTables, resource.ShareFileCache.CountDescriptors()),
		L0CompactionThreshold:      8,
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              128 << 20,
		MaxManifestFileSize:        4 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     pebbleLogger{logger, fail},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) && x.isServing.Load() {
					fail(classifyReadError(fmt.Errorf("compact the index: %w", err)))
				}
				logger.Warn("index compaction failed", "error", err)
				filesystem.hasFailed.Store(true)
			},
			// The failed read or compaction reports the error. The default handler is fatal.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	// The default scheduler is this one plus a 100 ms ticker, which only notices
	// a higher concurrency limit before the running compaction ends.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(8<<20)<<level, maxTableSize)
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Levels[0].IndexBlockSize = 256 << 10
	options.EnsureDefaults()
	return options
}

// openIndex opens the index. Pebble calls fail, which must not return, if it cannot continue.
func openIndex(d *directory, mode indexMode, options *Options, waiting *stall, fail func(error)) (*index, error) {
	x := &index{directory: d}
	filesystem := &indexFS{FS: d.fs, directory: d, isServing: &x.isServing, readRetryTimeout: options.limits.readRetryTimeout}
	filesystem.metadata.stall, filesystem.metadata.isServing = waiting, &x.isServing
	x.options = x.newPebbleOptions(filesystem, options.Logger, options.MemorySize, fail)
	x.options.ReadOnly, x.options.ErrorIfNotExists = mode == indexReadOnly, mode != indexCreate
	x.options.DisableTableStats, x.options.DisableAutomaticCompactions = options.DisablesIndexJobs, options.DisablesIndexJobs
	var err error
	if x.db, err = pebble.Open(d.getPath(indexDirectoryName), x.options); err != nil {
		return nil, classifyReadError(fmt.Errorf("open the index: %w", err))
	}
	return x, nil
}

// ingestTable atomically and durably adds the entries that fill passes to add, in key order.
func (x *index) ingestTable(fill func(add func(key, value []byte))) error {
	path := x.directory.getPath(temporaryFileName)
	file, err := x.directory.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Incremental write-back keeps the final sync from delaying the log's.
	file = vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: x.options.BytesPerSync})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), x.options.MakeWriterOptions(0, x.db.TableFormat()))
	fill(func(key, value []byte) {
		switch {
		case err != nil:
		case value == nil:
			err = writer.Delete(key)
		default:
			err = writer.Set(key, value)
		}
	})
	if err := errors.Join(err, writer.Close()); err != nil {
		return errors.Join(err, x.directory.fs.Remove(path))
	}
	return x.db.Ingest(context.Background(), []string{path})
}

// countEntries includes overwritten and deleted ones.
func (x *index) countEntries() (count int64, err error) {
	levels, err := x.db.SSTables(pebble.WithProperties())
	for _, table := range slices.Concat(levels...) {
		count += int64(table.Properties.NumEntries)
	}
	return count, err
}

type pebbleLogger struct {
	logger *slog.Logger
	fail   func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("index", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("index", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fail(fmt.Errorf("index: %s", fmt.Sprintf(format, arguments...)))
}
