package client

import (
	"context"
	"iter"
	"time"

	"github.com/picoleta/ostraka/internal/history"
)

const logPageSize = 256

// LogRecord is one batch of the hash-linked history.
type LogRecord struct {
	Version    uint64    `json:"version"`
	Hash       string    `json:"hash"`
	ParentHash string    `json:"parent_hash"`
	Time       time.Time `json:"time"`
	// RolledBack has the IDs of the unacknowledged batches that this record undid.
	RolledBack []string       `json:"rollback,omitempty"`
	Operations []LogOperation `json:"operations"`
}

// LogOperation is one atomic write within a batch.
type LogOperation struct {
	Author string `json:"author"`
	// Result is "applied", or the reason why the operation changed nothing.
	Result  string      `json:"result"`
	Changes []LogChange `json:"changes"`
}

// LogChange is one change of an operation.
type LogChange struct {
	// Kind is "put", "delete", "rename" and so on.
	Kind   string `json:"kind"`
	Path   string `json:"path,omitempty"`
	Source string `json:"source,omitempty"`
	Size   int64  `json:"size,omitempty"`
}

// Log iterates over the retained history, newest first, and ends after an error.
func (a *Allocation) Log(ctx context.Context) iter.Seq2[LogRecord, error] {
	return func(yield func(LogRecord, error) bool) {
		query := history.Query{Kind: history.QueryLog, Descending: true, Limit: logPageSize}
		for {
			answer, err := a.runQuery(ctx, query)
			if err != nil {
				yield(LogRecord{}, a.wrapError("read the log of", "", err))
				return
			}
			for index := range answer.Log {
				if !yield(makeLogRecord(&answer.Log[index]), nil) {
					return
				}
				query.AtVersion, query.Version = true, answer.Log[index].Batch.Version-1
			}
			if !answer.Truncated {
				return
			}
		}
	}
}

func makeLogRecord(entry *history.LogEntry) LogRecord {
	batch := &entry.Batch
	record := LogRecord{
		Version: batch.Version, Hash: entry.Hash.String(), ParentHash: batch.Parent.String(),
		Time: time.Unix(0, entry.Time).UTC(), Operations: make([]LogOperation, 0, len(batch.Operations)),
	}
	for _, id := range batch.Undone {
		record.RolledBack = append(record.RolledBack, id.String())
	}
	for index := range min(len(batch.Operations), len(entry.Results)) {
		record.Operations = append(record.Operations, makeLogOperation(&batch.Operations[index], &entry.Results[index]))
	}
	return record
}

func makeLogOperation(operation *history.Operation, result *history.Result) LogOperation {
	logged := LogOperation{Author: operation.Author, Result: "applied", Changes: make([]LogChange, len(operation.Changes))}
	if result.Duplicate {
		logged.Result = "duplicate"
	} else if result.Status != history.StatusOK {
		logged.Result = result.Status.String()
	}
	for index := range operation.Changes {
		change := &operation.Changes[index]
		logged.Changes[index] = LogChange{Kind: change.Kind.String(), Path: change.Path, Source: change.Source, Size: change.Content.Size}
	}
	return logged
}
