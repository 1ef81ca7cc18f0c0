package feed

import (
	"sort"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxBufferBytes holds about 1,500 events. It also bounds a reply.
	maxBufferBytes     = 256 << 10
	eventOverheadBytes = 96
)

// buffer has the newest events of an allocation. Only its follower writes, and readers take no lock.
type buffer struct {
	window atomic.Pointer[window]
	// requestedAt is guarded by the hub's mutex.
	requestedAt time.Time
}

// window is an immutable state of a buffer. With wire.StatusOK, it has all events in (after, last].
type window struct {
	status      wire.Status
	after, last uint64
	events      []history.Event
	byteCount   int
	// isReplaced is nil for a closed buffer.
	isReplaced chan struct{}
}

func newBuffer() *buffer {
	b := new(buffer)
	b.window.Store(&window{status: wire.StatusNotReady, isReplaced: make(chan struct{})})
	return b
}

func (b *buffer) replaceWindow(next *window) { close(b.window.Swap(next).isReplaced) }

func (b *buffer) startAfter(version uint64) {
	b.replaceWindow(&window{after: version, last: version, isReplaced: make(chan struct{})})
}

func (b *buffer) close() { b.replaceWindow(&window{status: wire.StatusNotReady}) }

func (b *buffer) getLastVersion() uint64 { return b.window.Load().last }

// appendLog reports false if entries does not continue the buffer, because a prune has passed it.
func (b *buffer) appendLog(entries []history.LogEntry) bool {
	next := *b.window.Load()
	if len(entries) == 0 || entries[0].Batch.Version != next.last+1 {
		return len(entries) == 0
	}
	start := len(next.events)
	for index := range entries {
		next.events, next.last = entries[index].AppendEvents(next.events), entries[index].Batch.Version
	}
	for index := start; index < len(next.events); index++ {
		next.byteCount += countEventBytes(&next.events[index])
	}
	for ; next.byteCount > maxBufferBytes; next.events = next.events[1:] {
		next.after, next.byteCount = next.events[0].Version, next.byteCount-countEventBytes(&next.events[0])
	}
	next.isReplaced = make(chan struct{})
	b.replaceWindow(&next)
	return true
}

func countEventBytes(event *history.Event) int {
	return eventOverheadBytes + len(event.Author) + len(event.Path) + len(event.Source)
}

// readEvents returns a channel too if a later call may give a better reply.
func (b *buffer) readEvents(after uint64, prefix string) (_ *wire.WatchReply, isChanged <-chan struct{}) {
	w := b.window.Load()
	if after < w.after {
		return &wire.WatchReply{Status: wire.StatusBehind}, nil
	}
	start := sort.Search(len(w.events), func(index int) bool { return w.events[index].Version > after })
	reply := &wire.WatchReply{Status: w.status, Version: max(after, w.last), Events: SelectEvents(w.events[start:], prefix)}
	if len(reply.Events) > 0 {
		return reply, nil
	}
	return reply, w.isReplaced
}

// SelectEvents returns a copy of the events that may affect prefix.
func SelectEvents(events []history.Event, prefix string) (selected []history.Event) {
	for index := range events {
		if events[index].MayAffectPrefix(prefix) {
			selected = append(selected, events[index])
		}
	}
	return selected
}
