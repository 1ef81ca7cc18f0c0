package main

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logStallTimeout is how long a line waits for its output before the output counts as stalled.
	logStallTimeout = 500 * time.Millisecond
	// maxQueuedLogLines bounds the memory for a stalled output.
	maxQueuedLogLines = 16 << 10
)

// logWriter keeps a stalled reader of the log from stopping a server. A write is synchronous, so that an exit
// loses no line, unless the output is stalled. Lines are then queued, and dropped beyond maxQueuedLogLines.
type logWriter struct {
	queue        chan logLine
	isStalled    atomic.Bool
	droppedCount atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// startLogWriter calls reportDrops once output has caught up after lines were dropped.
func startLogWriter(output io.Writer, reportDrops func(lineCount int64)) *logWriter {
	w := &logWriter{queue: make(chan logLine, maxQueuedLogLines)}
	go func() {
		for line := range w.queue {
			_, _ = output.Write(line.text) // No other output could take the error.
			close(line.written)
			if len(w.queue) > 0 {
				continue
			}
			w.isStalled.Store(false)
			if lineCount := w.droppedCount.Swap(0); lineCount > 0 {
				go reportDrops(lineCount)
			}
		}
	}()
	return w
}

func (w *logWriter) Write(text []byte) (int, error) {
	line := logLine{text: bytes.Clone(text), written: make(chan struct{})}
	select {
	case w.queue <- line:
	default:
		w.droppedCount.Add(1)
		return len(text), nil
	}
	if !w.isStalled.Load() {
		select {
		case <-line.written:
		case <-time.After(logStallTimeout):
			w.isStalled.Store(true)
		}
	}
	return len(text), nil
}
