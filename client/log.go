package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	logPageSize = 256
	// authorNameTimeout keeps the log readable while the controllers are down.
	authorNameTimeout = 2 * time.Second
)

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
	// Author is an access key's ID, or the name of a cluster process.
	Author string `json:"author"`
	// AuthorName is the key's name, if it has one and the controllers answer.
	AuthorName string `json:"author_name,omitempty"`
	// FileCount is the number of files that were written, deleted or renamed.
	FileCount int `json:"files"`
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
	// ToVersion is the version that a restore returned to.
	ToVersion *uint64 `json:"to_version,omitempty"`
	// SourceVersion is the earlier version that a copy read.
	SourceVersion *uint64 `json:"source_version,omitempty"`
	// Snapshot is the name of the snapshot that was created or deleted.
	Snapshot string `json:"snapshot,omitempty"`
	// Settings has the values that a change of kind "settings" set.
	Settings *SettingsUpdate `json:"settings,omitempty"`
}

// Log iterates over the retained history, newest first, and ends after an error.
func (a *Allocation) Log(ctx context.Context) iter.Seq2[LogRecord, error] {
	return func(yield func(LogRecord, error) bool) {
		query := history.Query{Kind: history.QueryLog, Descending: true, Limit: logPageSize}
		if pinned := a.getHandle().GetPinnedVersion(); pinned != nil {
			if err := a.checkVersionIsReadable(ctx, *pinned); err != nil {
				yield(LogRecord{}, a.wrapError("read the log of", "", err))
				return
			}
			query.AtVersion, query.Version = true, *pinned
		}
		names := authorNames{control: a.getEngine().GetControl(), names: map[string]string{}}
		for {
			answer, err := a.beginCall().RunQuery(ctx, query)
			if err != nil {
				yield(LogRecord{}, a.wrapError("read the log of", "", err))
				return
			}
			for index := range answer.Log {
				if !yield(names.makeRecord(ctx, &answer.Log[index]), nil) {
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

// checkVersionIsReadable looks up an arbitrary path, because a query of the log accepts any version, and clamps it to the retained ones.
func (a *Allocation) checkVersionIsReadable(ctx context.Context, version uint64) error {
	answer, err := a.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryFile, Path: "/", AtVersion: true, Version: version})
	if answer != nil && answer.Status == history.StatusNotFound {
		return nil
	}
	return err
}

func (n *authorNames) makeRecord(ctx context.Context, entry *history.LogEntry) LogRecord {
	record := makeLogRecord(entry)
	for index := range record.Operations {
		record.Operations[index].AuthorName = n.findName(ctx, record.Operations[index].Author)
	}
	return record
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
	changes := operation.Changes
	if changes[0].Kind == history.ChangeCompleteUpload && changes[len(changes)-1].IsForConflictMarker() {
		changes = changes[:1]
	}
	if index := slices.IndexFunc(changes, engine.IsQueueChange); index > 0 {
		changes = changes[:index]
	}
	logged := LogOperation{
		Author: operation.Author, Result: "applied", FileCount: int(result.FileCount), Changes: make([]LogChange, len(changes)),
	}
	if result.Duplicate {
		logged.Result = "duplicate"
	} else if result.Status != history.StatusOK {
		logged.Result = result.Status.String()
	}
	for index := range changes {
		change := &changes[index]
		logged.Changes[index] = LogChange{Kind: change.Kind.String(), Path: change.Path, Source: change.Source, Size: change.Content.Size}
		switch change.Kind {
		case history.ChangeRestore, history.ChangeRestorePrefix:
			logged.Changes[index].ToVersion = new(change.Version)
		case history.ChangeCopyVersion:
			logged.Changes[index].SourceVersion = new(change.Version)
		case history.ChangeCreateSnapshot, history.ChangeDeleteSnapshot:
			logged.Changes[index].Snapshot = change.Snapshot.Name
		case history.ChangeCreateUpload:
			if change.IsForConflictMarker() {
				logged.Changes[index].Kind = "mark-upload-conflict"
			}
		case history.ChangeSettings:
			logged.Changes[index].Settings = new(SettingsUpdate(change.Settings))
		}
	}
	return logged
}

// authorNames looks up each key's name once, and none after a failure.
type authorNames struct {
	control   *api.Client
	names     map[string]string
	hasFailed bool
}

func (n *authorNames) findName(ctx context.Context, author string) string {
	name, isKnown := n.names[author]
	if !isKnown && !n.hasFailed {
		ctx, cancel := context.WithTimeout(ctx, authorNameTimeout)
		defer cancel()
		var err error
		name, err = n.control.GetKeyName(ctx, author)
		n.names[author], n.hasFailed = name, err != nil && !errors.Is(err, api.ErrNotFound)
	}
	return name
}
