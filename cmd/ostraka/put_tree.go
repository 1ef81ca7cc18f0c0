package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

// treeUpload is one run of put -r.
type treeUpload struct {
	allocation         *client.Allocation
	isAtomic, ifAbsent bool
	group              *transferGroup
	// batch is nil unless isAtomic.
	batch *client.Batch
}

func (u *treeUpload) putDirectory(command *cobra.Command, directory, prefix string) error {
	u.group = newTransferGroup(command)
	entries, err := scanTree(command.Context(), u.allocation, u.group, directory, prefix)
	if err != nil {
		return u.group.finish("stored", err)
	}
	if u.ifAbsent {
		for _, entry := range entries {
			// A stored file must fail the condition, and a stored directory must neither fail it nor change.
			entry.isUnchanged, entry.replacedPaths = entry.metadata.mode.IsDir() && entry.storedVersion != 0, nil
		}
	}
	if !u.isAtomic {
		return u.group.finish("stored", u.putEntries(command.Context(), entries))
	}
	if err = u.publishEntries(command.Context(), entries); err != nil {
		u.group.summary = transferSummary{}
	}
	return u.group.finish("stored", err)
}

func (e *uploadEntry) needsWrite() bool { return !e.isUnchanged || len(e.replacedPaths) > 0 }

// publishEntries requires every path to be as the scan saw it, so that the new version has exactly the local tree's files.
func (u *treeUpload) publishEntries(ctx context.Context, entries []*uploadEntry) (err error) {
	if err := checkAtomicSize(entries); err != nil {
		return err
	}
	u.batch = u.allocation.NewBatch()
	defer u.batch.Abort()
	for _, entry := range entries {
		if !u.ifAbsent {
			u.batch.RequirePath(entry.path, client.Condition{IfAbsent: entry.storedVersion == 0, IfVersion: entry.storedVersion})
		}
	}
	if u.group.skippedCount == 0 {
		err = u.putEntries(ctx, entries)
	}
	if err == nil && u.group.skippedCount > 0 {
		err = fmt.Errorf("nothing was stored, because --atomic cannot skip %d entries", u.group.skippedCount)
	}
	if err == nil && slices.ContainsFunc(entries, (*uploadEntry).needsWrite) {
		u.group.summary.Version, err = u.batch.Commit(ctx)
	}
	return err
}

// checkAtomicSize refuses before the upload what the commit would refuse after it.
func checkAtomicSize(entries []*uploadEntry) error {
	// entryOverheadBytes bounds the encoding of a put with its attributes and its condition, apart from the path.
	const entryOverheadBytes = 200
	byteCount := 0
	for _, entry := range entries {
		byteCount += (entryOverheadBytes + 2*len(entry.path)) * (1 + len(entry.replacedPaths))
	}
	if byteCount > client.MaxBatchBytes {
		return fmt.Errorf("nothing was stored: the metadata of %d entries has %d bytes, and the limit of --atomic is %d; "+
			"publish subdirectories separately, or put the tree under a temporary name and rename it with 'ostraka mv'", len(entries), byteCount, client.MaxBatchBytes)
	}
	return nil
}

func (u *treeUpload) putEntries(ctx context.Context, entries []*uploadEntry) error {
	for _, entry := range entries {
		if entry.needsWrite() {
			u.group.progress.addTotal(1, entry.size)
		} else if !entry.metadata.mode.IsDir() {
			u.group.summary.UnchangedCount++
		}
	}
	for _, entry := range entries {
		if entry.needsWrite() && !u.group.startTask(entry.metadata.mode, entry.size, func() error { return u.putEntry(ctx, entry) }) {
			break
		}
	}
	return u.group.waitForTasks()
}

func (u *treeUpload) putEntry(ctx context.Context, entry *uploadEntry) (err error) {
	isOpened := false
	put := func(body io.Reader, options client.PutOptions) error {
		if isOpened = true; u.batch != nil {
			return u.batch.Put(ctx, entry.path, body, options)
		}
		_, err := u.allocation.Put(ctx, entry.path, body, options)
		return err
	}
	options := client.PutOptions{Condition: client.Condition{IfAbsent: u.ifAbsent}}
	if entry.metadata.mode.IsRegular() {
		err = uploadFile(entry.local, options, u.group.progress, put)
	} else {
		options.Attributes = entry.metadata.encodeAttributes()
		err = put(u.group.progress.wrapReader(strings.NewReader(entry.linkTarget)), options)
	}
	switch {
	case !isOpened:
		return skipError{entry.local, err}
	case entry.metadata.mode.IsDir() && errors.Is(err, client.ErrConflict):
		// Jobs may store different files in one directory at the same time.
		return nil
	case err != nil:
		return err
	}
	return u.deletePaths(ctx, entry.replacedPaths)
}

func (u *treeUpload) deletePaths(ctx context.Context, paths []string) error {
	options := client.DeleteOptions{IgnoreMissing: true}
	for _, path := range paths {
		if u.batch != nil {
			u.batch.Delete(path, options)
		} else if _, err := u.allocation.Delete(ctx, path, options); err != nil {
			return err
		}
	}
	return nil
}
