package record

import (
	"encoding/json"
	"os"
	"sync"
)

const fileSuffix = ".jsonl"

// Writer appends the events of one process. It has no buffer, so that a
// request is in the file before it is sent, however the process ends.
type Writer struct {
	mutex   sync.Mutex
	file    *os.File
	encoder *json.Encoder
	lastID  uint64
}

// NewWriter adds a file for client to the record in directory.
func NewWriter(directory, client string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, client+"-*"+fileSuffix)
	if err != nil {
		return nil, err
	}
	writer := &Writer{file: file, encoder: json.NewEncoder(file)}
	return writer, writer.Append(&Event{Header: &Header{Client: client, ClockID: GetClockID()}})
}

// Append sets event.Time, and event.ID for a request, and writes the event.
func (w *Writer) Append(event *Event) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if event.Request != nil {
		w.lastID++
		event.ID = w.lastID
	}
	// Reading the clock under the mutex keeps the file sorted.
	event.Time = GetTime()
	return w.encoder.Encode(event)
}

// Record calls execute, between the events for request and for its response.
func (w *Writer) Record(request *Request, execute func() Response) (Response, error) {
	invocation := Event{Request: request}
	if err := w.Append(&invocation); err != nil {
		return Response{}, err
	}
	response := execute()
	return response, w.Append(&Event{ID: invocation.ID, Response: &response})
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }
