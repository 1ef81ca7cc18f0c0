package audit

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// flushDelay collects the records of one write, and so bounds what a killed process loses.
	flushDelay = 10 * time.Millisecond
	// syncInterval bounds what a power loss loses. A failed write is repeated after the same time.
	syncInterval = time.Second
	// defaultMaxBacklog is the length of the unwritten records from which requests are refused.
	// Those in progress may add as much again, and only then is a record dropped.
	defaultMaxBacklog = 32 << 20
	// closeTimeout lets a process with a hung log disk end.
	closeTimeout = 10 * time.Second

	// FindingFailing means that a process cannot write its audit log.
	FindingFailing api.FindingKind = "audit_log_failing"
)

// ErrBacklogFull refuses a request that could not be recorded.
var ErrBacklogFull = errors.New("the server cannot write its audit log")

// Log is safe for concurrent use. No request waits for its disk. A nil Log is turned off, and admits every request.
type Log struct {
	server     string
	logger     *slog.Logger
	maxBacklog int64
	// backlog is the length of queued and unwritten.
	backlog atomic.Int64
	// droppedCount has the refused requests and dropped records that no record of a gap covers yet.
	droppedCount atomic.Uint64
	failure      atomic.Pointer[error]
	wake, stop   chan struct{}
	stopped      chan error

	mutex  sync.Mutex
	queued []byte

	// These belong to the goroutine of runWriter.
	file      logFile
	unwritten []byte
}

// Open starts the log of the process with the name server. An empty path returns nil.
func Open(path, server string, logger *slog.Logger) (*Log, error) {
	if path == "" {
		return nil, nil
	}
	return openWithLimit(path, server, logger, defaultMaxBacklog)
}

func openWithLimit(path, server string, logger *slog.Logger, maxBacklog int64) (*Log, error) {
	l := &Log{
		server: server, logger: logger, maxBacklog: maxBacklog, file: logFile{path: path},
		wake: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan error, 1),
	}
	if _, err := l.file.openCurrent(); err != nil {
		return nil, fmt.Errorf("open the audit log: %w", err)
	}
	l.Append(&Record{Action: ActionLog, Call: "start", Result: ResultOK})
	go l.runWriter()
	return l, nil
}

// Close writes the remaining records. A start without a preceding record of the stop shows that some may be missing.
func (l *Log) Close() error {
	if l == nil {
		return nil
	}
	close(l.stop)
	select {
	case err := <-l.stopped:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("the disk of the audit log has not answered for %v, and %d bytes of records are lost", closeTimeout, l.backlog.Load())
	}
}

// AdmitRequest precedes each request of a user. The log has only the number of those that it refuses.
func (l *Log) AdmitRequest() error {
	if l == nil || l.backlog.Load() < l.maxBacklog {
		return nil
	}
	l.droppedCount.Add(1)
	return ErrBacklogFull
}

// Append sets the time and the server of record, and queues it.
func (l *Log) Append(record *Record) {
	if l == nil {
		return
	}
	record.Time, record.Server = time.Now().UTC(), l.server
	if line, err := record.encodeLine(); err != nil || l.backlog.Load() >= 2*l.maxBacklog {
		l.droppedCount.Add(max(1, record.DroppedCount))
	} else {
		l.backlog.Add(int64(len(line)))
		l.mutex.Lock()
		l.queued = append(l.queued, line...)
		l.mutex.Unlock()
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// ListFindings describes a failure of the log for the status.
func (l *Log) ListFindings() []api.Finding {
	if l == nil {
		return nil
	}
	cause, backlog := "its disk is too slow", l.backlog.Load()
	if err := l.failure.Load(); err != nil {
		cause = (*err).Error()
	} else if backlog < l.maxBacklog/2 {
		return nil
	}
	return []api.Finding{{
		Kind: FindingFailing, Severity: api.HealthDegraded,
		Description: fmt.Sprintf("cannot write its audit log (%q); the waiting records fill %d%% of their buffer",
			cause, min(100, 100*backlog/l.maxBacklog)),
		NextStep: "free space for the log or repair its disk, without a restart; with a full buffer, a node or gateway refuses users",
	}}
}

func (l *Log) runWriter() {
	// syncTimer is nil while all records are synced, so an idle process does not wake.
	var syncTimer <-chan time.Time
	for {
		select {
		case <-l.stop:
			l.stopped <- l.finishLog()
			return
		case <-l.wake:
			time.Sleep(flushDelay)
			if l.failure.Load() == nil {
				l.setFailure(l.writeBacklog())
			}
		case <-syncTimer:
			l.setFailure(errors.Join(l.writeBacklog(), l.file.syncFile()))
			if syncTimer = nil; l.failure.Load() == nil {
				continue
			}
		}
		if syncTimer == nil {
			syncTimer = time.After(syncInterval)
		}
	}
}

func (l *Log) writeBacklog() error {
	l.mutex.Lock()
	if len(l.unwritten) == 0 {
		l.unwritten, l.queued = l.queued, l.unwritten
	} else {
		l.unwritten, l.queued = append(l.unwritten, l.queued...), l.queued[:0]
	}
	l.mutex.Unlock()
	length, err := l.file.appendLines(l.unwritten)
	l.unwritten = l.unwritten[:copy(l.unwritten, l.unwritten[length:])]
	l.backlog.Add(-int64(length))
	if err != nil {
		return err
	}
	if droppedCount := l.droppedCount.Swap(0); droppedCount > 0 {
		l.logger.Error("the audit log has a gap", "dropped_count", droppedCount)
		l.Append(&Record{Action: ActionLog, Call: "gap", Result: ResultFailed, DroppedCount: droppedCount})
	}
	return nil
}

// setFailure logs the beginning and the end of a failure.
func (l *Log) setFailure(err error) {
	if err != nil && l.failure.Swap(&err) == nil {
		l.logger.Error("cannot write the audit log, so its records wait in memory", "error", err)
	} else if err == nil && l.failure.Swap(nil) != nil {
		l.logger.Info("the audit log is written again")
	}
}

func (l *Log) finishLog() error {
	err := l.writeBacklog()
	if err == nil {
		l.Append(&Record{Action: ActionLog, Call: "stop", Result: ResultOK})
		err = l.writeBacklog()
	}
	if err != nil {
		err = fmt.Errorf("the audit log lacks %d bytes of records, and %d further ones: %w", l.backlog.Load(), l.droppedCount.Load(), err)
	}
	return errors.Join(err, l.file.closeFile())
}
