// Package apply carries out the plan of a transfer, and notes its intents and results in the record.
package apply

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/scan"
)

// saveInterval bounds the transfers that a killed command leaves unrecorded.
const saveInterval = time.Second

// Transfer is what an upload and a download have in common.
type Transfer struct {
	scan.Pair
	Policy plan.Policy
	Record *record.Record
	Group  *Group
}

// runWithIntents calls write once the intent of each write is on the disk, and saves the results as they arrive.
func (t *Transfer) runWithIntents(ctx context.Context, files []*plan.File, write func() error) error {
	var begun []*plan.File
	getSummary := sync.OnceValues(func() (client.Summary, error) { return t.Allocation.GetSummary(ctx) })
	for _, file := range files {
		// A directory has no content to lose, so only its creation in the allocation needs an intent.
		if file.NeedsWrite() && (!file.Type.IsDir() || (t.Policy.IsUpload && file.Stored == nil)) {
			if file.BeginTransfer(t.Policy.IsUpload); file.Intent.IsUpload && file.Stored == nil {
				summary, err := getSummary()
				if err != nil {
					return fmt.Errorf("nothing was transferred: %w", err)
				}
				file.SetCreationBase(summary.Version)
			}
			t.Record.UpdateEntry(file)
			begun = append(begun, file)
		}
	}
	if err := t.Record.Save(); err != nil {
		return fmt.Errorf("nothing was transferred: %w", err)
	}
	stopSaving := t.startSaving()
	err := write()
	stopSaving()
	for _, file := range begun {
		if file.Intent != (plan.Intent{}) && t.isDestinationIntact(file, err) {
			file.Intent = plan.Intent{}
			t.Record.UpdateEntry(file)
		}
	}
	if saveErr := t.Record.Save(); errors.Is(saveErr, record.ErrNotDurable) {
		return errors.Join(err, saveErr)
	} else if saveErr != nil {
		t.Group.Progress.PrintMessage("the next change of a transferred file can be a conflict: %v", saveErr)
	}
	return err
}

// isDestinationIntact reports whether a transfer without a result, and an interrupted one that it repeats, have certainly had no effect.
func (t *Transfer) isDestinationIntact(file *plan.File, err error) bool {
	if t.Policy.IsUpload {
		return !errors.Is(err, client.ErrOutcomeUnknown) && !file.IsRepeatedCreation
	}
	current, _ := localfs.StatFile(file.LocalPath)
	return current != nil || file.Local == nil
}

func (t *Transfer) startSaving() (stop func()) {
	isStopped := make(chan struct{})
	var saver sync.WaitGroup
	saver.Go(func() {
		for {
			select {
			case <-isStopped:
				return
			case <-time.After(saveInterval):
				_ = t.Record.Save() // The last Save repeats its error.
			}
		}
	})
	return func() {
		close(isStopped)
		saver.Wait()
	}
}

// PreviewFiles adds the planned changes to the summary, in place of making them.
func (t *Transfer) PreviewFiles(files []*plan.File) {
	for _, file := range files {
		change := Change{Path: t.GetStoredPath(file)}
		switch {
		case file.IsDeletion():
			if change.Action = DeleteAction; !t.Policy.IsUpload {
				change.Path = t.GetLocalPath(file.Name)
			}
			t.Group.countDeletion(file.Type)
		case file.Action == plan.Conflict:
			change.Action = "conflict"
		case file.Action != plan.Transfer:
			continue
		case t.Policy.IsUpload:
			change.Action = "store"
			t.Group.recordResult(file.Type, file.Local.Size, nil)
		default:
			change.Action = "fetch"
			t.Group.recordResult(file.Type, file.Stored.Size, nil)
		}
		t.Group.Summary.Changes = append(t.Group.Summary.Changes, change)
	}
}
