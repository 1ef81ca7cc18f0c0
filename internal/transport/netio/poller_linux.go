package netio

import (
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The replies of a quorum arrive together, and the runtime wakes a thread for each of their readers, which costs more than
// the reply. A poller instead runs those readers as coroutines of one goroutine, for as long as that keeps up.

const (
	// maxPollerDelay is the wait of a ready connection from which a further worker starts.
	maxPollerDelay = 150 * time.Microsecond
	maxEventCount  = 64
)

var processStart = time.Now()

// sharedReader is the coroutine that reads one connection.
type sharedReader struct {
	id      int32
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
	// isEnding is set once either side may have closed. A short read then no longer implies that a further event follows.
	isEnding atomic.Bool
	// isDrained belongs to the coroutine.
	isDrained bool
	// The poller's mutex guards the rest. isScheduled holds while the reader is ready or running.
	isScheduled, hasEvent bool
}

type poller struct {
	descriptor int

	mutex   sync.Mutex
	readers map[int32]*sharedReader
	lastID  int32
	// ready[head:] wait for a worker. polledAt is the time at which the first of them was added.
	ready       []*sharedReader
	head        int
	polledAt    time.Duration
	workerCount int
	events      [maxEventCount]unix.EpollEvent
}

// getPoller returns the poller of the process, or nil if it could not be created.
var getPoller = sync.OnceValue(func() *poller {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil || unix.SetNonblock(descriptor, true) != nil {
		return nil
	}
	file := os.NewFile(uintptr(descriptor), "epoll")
	events, err := file.SyscallConn()
	// Only a file that the runtime polls accepts a deadline.
	if err != nil || file.SetDeadline(time.Time{}) != nil {
		return nil
	}
	p := &poller{descriptor: descriptor, readers: map[int32]*sharedReader{}}
	go events.Read(func(uintptr) (isDone bool) { //nolint:errcheck // The file is never closed.
		p.mutex.Lock()
		p.workerCount++
		p.runWorker()
		return false
	})
	return p
})

// ShareReader runs read, which does all further reading, on a goroutine that it shares with other connections. It may return
// before read does. Reads then ignore deadlines. If read may block elsewhere, some goroutine must call UnblockSharedReaders.
func (c *Conn) ShareReader(read func()) {
	if p := getPoller(); p == nil || c.raw == nil || !p.addReader(c, read) {
		read()
	}
}

func (p *poller) addReader(c *Conn, read func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.lastID++; p.readers[p.lastID] != nil; {
		p.lastID++
	}
	r := &sharedReader{id: p.lastID}
	// A Close that does not find the reader precedes the registration, which then fails.
	c.shared.Store(r)
	_ = c.raw.Control(func(descriptor uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: r.id}
		isAdded = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, int(descriptor), &event) == nil
	})
	if !isAdded {
		c.shared.Store(nil)
		return false
	}
	r.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		r.suspend = suspend
		read()
	})
	p.readers[r.id] = r
	// The layer above may have buffered input.
	p.scheduleReader(r)
	p.startWorker()
	return true
}

// UnblockSharedReaders lets the other shared readers continue if one of them is blocked or slow.
func UnblockSharedReaders() {
	if p := getPoller(); p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.workerCount > 0 {
			p.startWorkerIfLate()
		}
	}
}

// readShared is Read within the coroutine.
func (r *sharedReader) readShared(c *Conn, output []byte) (int, error) {
	for mustWait := r.isDrained && !r.isEnding.Load(); ; mustWait = true {
		if mustWait {
			r.suspend(struct{}{})
		}
		c.reader.beginCall(output, false)
		err := c.raw.Read(c.reader.attempt)
		if c.reader.errno != syscall.EAGAIN {
			r.isDrained = c.reader.count < min(len(output), maxTransferSize)
			return c.endRead(err)
		}
		c.reader.mutex.Unlock()
	}
}

// reportClose follows the closing of the descriptor, which causes no event.
func (r *sharedReader) reportClose() {
	p := getPoller()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.isEnding.Store(true)
	if p.readers[r.id] == r {
		p.scheduleReader(r)
		p.startWorker()
	}
}

// The remaining methods require the mutex.

func (p *poller) scheduleReader(r *sharedReader) {
	r.hasEvent = true
	if !r.isScheduled {
		r.isScheduled, p.ready = true, append(p.ready, r)
	}
}

func (p *poller) startWorkerIfLate() {
	if now := time.Since(processStart); now-p.polledAt > maxPollerDelay {
		p.polledAt = now
		p.startWorker()
	}
}

func (p *poller) startWorker() {
	p.workerCount++
	go func() {
		p.mutex.Lock()
		p.runWorker()
	}()
}

// runWorker returns, without the mutex, once no reader is ready.
func (p *poller) runWorker() {
	for p.head < len(p.ready) || p.pollEvents() {
		r := p.ready[p.head]
		p.ready[p.head], r.hasEvent = nil, false
		if p.head++; p.head < len(p.ready) {
			p.startWorkerIfLate()
		}
		p.mutex.Unlock()
		_, isAlive := r.resume()
		p.mutex.Lock()
		r.isScheduled = false
		if !isAlive {
			delete(p.readers, r.id)
		} else if r.hasEvent {
			p.scheduleReader(r)
		}
	}
	p.workerCount--
	p.mutex.Unlock()
}

// pollEvents refills the empty list of ready readers, and reports whether it has any.
func (p *poller) pollEvents() bool {
	p.ready, p.head, p.polledAt = p.ready[:0], 0, time.Since(processStart)
	for mayHaveEvents := true; mayHaveEvents; {
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)),
			maxEventCount, 0, 0, 0)
		mayHaveEvents = errno == syscall.EINTR || count == maxEventCount
		for _, event := range p.events[:max(int(count), 0)] {
			if r := p.readers[event.Fd]; r != nil {
				if event.Events != unix.EPOLLIN {
					r.isEnding.Store(true)
				}
				p.scheduleReader(r)
			}
		}
	}
	return len(p.ready) > 0
}
