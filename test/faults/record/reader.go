package record

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// chunkSize is the number of events that a file's decoder passes to the merge at once.
const chunkSize = 128

// Visitor receives a record in the order of time. Each function may be nil.
type Visitor struct {
	OnInvoke func(*Operation)
	// OnReturn gets the pointer that OnInvoke got. An operation without a response
	// arrives at the end of its file, with OutcomeUnknown and Returned set to Never.
	OnReturn     func(*Operation)
	OnInspection func(*Inspection)
	OnMount      func(*MountOperation)
}

// source is the unread part of one file.
type source struct {
	path   string
	client string
	chunks chan []Event
	events []Event
	// err is valid once chunks is closed.
	err     error
	pending map[uint64]*Operation
}

// ListFiles returns the paths of the event files of the record in directory.
func ListFiles(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var paths []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == fileSuffix {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// Scan merges the files of the record in directory. Its memory does not depend on their length.
func Scan(directory string, visitor Visitor) error {
	paths, err := ListFiles(directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	merge := merger{visitor: visitor}
	for _, path := range paths {
		file := &source{path: path, chunks: make(chan []Event, 2), pending: map[uint64]*Operation{}}
		go func() {
			defer close(file.chunks)
			file.err = file.decodeEvents(ctx)
		}()
		if err := merge.enqueueSource(file); err != nil {
			return err
		}
	}
	for len(merge.queue) > 0 {
		last := len(merge.queue) - 1
		file := merge.queue[last]
		merge.queue = merge.queue[:last]
		if err := merge.visitEvent(file, &file.events[0]); err != nil {
			return fmt.Errorf("%s: %w", file.path, err)
		}
		file.events = file.events[1:]
		if err := merge.enqueueSource(file); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) decodeEvents(ctx context.Context) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer io.Closer(file).Close()
	reader := bufio.NewReader(file)
	chunk := make([]Event, 0, chunkSize)
	for lineNumber := 1; ctx.Err() == nil; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		// SIGKILL can leave a partial last line. It counts as not written.
		isEnd := errors.Is(err, io.EOF)
		if err == nil {
			chunk = append(chunk, Event{})
			err = json.Unmarshal(line, &chunk[len(chunk)-1])
		}
		if err != nil && !isEnd {
			return fmt.Errorf("%s:%d: %w", s.path, lineNumber, err)
		}
		if isEnd || len(chunk) == chunkSize {
			select {
			case s.chunks <- chunk:
			case <-ctx.Done():
			}
			chunk = make([]Event, 0, chunkSize)
		}
		if isEnd {
			break
		}
	}
	return nil
}

type merger struct {
	visitor Visitor
	clockID string
	// queue is sorted by descending time of each source's next event.
	queue []*source
}

// enqueueSource adds file to the queue, or ends its pending operations if it has no further event.
func (m *merger) enqueueSource(file *source) error {
	if len(file.events) == 0 {
		file.events = <-file.chunks
	}
	if len(file.events) > 0 {
		index, _ := slices.BinarySearchFunc(m.queue, file, func(a, b *source) int { return cmp.Compare(b.events[0].Time, a.events[0].Time) })
		m.queue = slices.Insert(m.queue, index, file)
		return nil
	}
	<-file.chunks // An empty last chunk precedes the close.
	for _, id := range slices.Sorted(maps.Keys(file.pending)) {
		m.finishOperation(file, id, Never, Response{Outcome: OutcomeUnknown, Error: "the client did not record a response"})
	}
	return file.err
}

func (m *merger) visitEvent(file *source, event *Event) error {
	switch {
	case event.Header != nil:
		file.client, m.clockID = event.Header.Client, cmp.Or(m.clockID, event.Header.ClockID)
		if event.Header.ClockID != m.clockID {
			return fmt.Errorf("clock %q differs from clock %q of other files; a record must come from one machine and boot",
				event.Header.ClockID, m.clockID)
		}
	case event.Request != nil:
		operation := &Operation{Client: file.client, Invoked: event.Time, Request: *event.Request}
		file.pending[event.ID] = operation
		if m.visitor.OnInvoke != nil {
			m.visitor.OnInvoke(operation)
		}
	case event.Response != nil:
		if file.pending[event.ID] == nil {
			return fmt.Errorf("response %d has no request", event.ID)
		}
		m.finishOperation(file, event.ID, event.Time, *event.Response)
	case event.Inspection != nil && m.visitor.OnInspection != nil:
		m.visitor.OnInspection(event.Inspection)
	case event.Mount != nil && m.visitor.OnMount != nil:
		m.visitor.OnMount(event.Mount)
	}
	return nil
}

func (m *merger) finishOperation(file *source, id uint64, time int64, response Response) {
	operation := file.pending[id]
	delete(file.pending, id)
	operation.Returned, operation.Response = time, response
	if m.visitor.OnReturn != nil {
		m.visitor.OnReturn(operation)
	}
}
