package resource

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
)

// limitedListener keeps its open connections within a share of the descriptor limit.
type limitedListener struct {
	net.Listener
	getMaxCount func() int

	mutex     sync.Mutex
	openCount int
	// silent has each open *limitedConnection that has delivered no byte, oldest first.
	silent list.List
}

// LimitListener returns a listener that holds at most getMaxCount connections. At that limit, a new connection replaces
// the oldest one that has sent nothing, and is closed at once if there is none.
func LimitListener(listener net.Listener, getMaxCount func() int) net.Listener {
	return &limitedListener{Listener: listener, getMaxCount: getMaxCount}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection, excess := l.addConnection(accepted)
		if excess != nil {
			_ = excess.Close() // Its server gets the error of its next read.
		}
		if excess != connection {
			return connection, nil
		}
	}
}

// addConnection returns as excess the connection to close, if any. That may be the added one.
func (l *limitedListener) addConnection(accepted net.Conn) (added, excess *limitedConnection) {
	maxCount := l.getMaxCount()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added = &limitedConnection{Conn: accepted, listener: l}
	added.element = l.silent.PushBack(added)
	if l.openCount++; l.openCount > maxCount {
		excess = l.silent.Remove(l.silent.Front()).(*limitedConnection)
	}
	return added, excess
}

type limitedConnection struct {
	net.Conn
	listener *limitedListener
	// element is in listener.silent, or was removed from it.
	element            *list.Element
	hasInput, isClosed atomic.Bool
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 && !c.hasInput.Swap(true) {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.listener.silent.Remove(c.element)
	}
	return count, err
}

func (c *limitedConnection) Close() error {
	err := c.Conn.Close()
	if !c.isClosed.Swap(true) {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.listener.silent.Remove(c.element)
		c.listener.openCount--
	}
	return err
}
