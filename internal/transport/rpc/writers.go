package rpc

import (
	"runtime"
	"sync"
)

// connectionsPerWriter is the backlog that one writer works off. It covers the members of one group.
const connectionsPerWriter = 12

// writerPool writes the small requests of a pool's connections, on as few goroutines as keep up.
//
// A writer visits the connections in turn, so under load each system call carries the requests that arrived
// during one round, and each peer wakes once for all of them. No timer is involved, and no writer waits for a peer.
type writerPool struct {
	mutex sync.Mutex
	// ready[head:] are the connections that wait for a writer, oldest first.
	ready       []*clientConnection
	head        int
	writerCount int
}

// addConnection takes over the responsibility for emptying the queue of connection.
func (p *writerPool) addConnection(connection *clientConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ready = append(p.ready, connection)
	p.startWriterIfNeeded()
}

func (p *writerPool) startWriterIfNeeded() {
	if len(p.ready)-p.head > p.writerCount*connectionsPerWriter {
		p.writerCount++
		go p.runWriter()
	}
}

// takeConnection returns nil, and counts the caller out, if no connection is ready.
func (p *writerPool) takeConnection() *clientConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.head == len(p.ready) {
		p.writerCount--
		return nil
	}
	connection := p.ready[p.head]
	p.head++
	if 2*p.head >= len(p.ready) {
		count := copy(p.ready, p.ready[p.head:])
		clear(p.ready[count:])
		p.ready, p.head = p.ready[:count], 0
	}
	return connection
}

func (p *writerPool) runWriter() {
	// A new goroutine runs ahead of all others. Yielding lets those that are runnable add their requests to this round.
	runtime.Gosched()
	for connection := p.takeConnection(); connection != nil; connection = p.takeConnection() {
		connection.mutex.Lock()
		connection.writeAndUnlock()
	}
}
