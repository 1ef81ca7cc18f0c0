package netio

import (
	"errors"
	"net"
	"time"
)

// acceptRetryDelay paces Accept while the process lacks file descriptors or memory.
const acceptRetryDelay = 50 * time.Millisecond

// AcceptConnections passes each connection to start, and each transient error to reportError.
// It returns an error that wraps net.ErrClosed once listener is closed.
func AcceptConnections(listener net.Listener, start func(net.Conn), reportError func(error)) error {
	for {
		switch connection, err := listener.Accept(); {
		case err == nil:
			start(connection)
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			reportError(err)
			time.Sleep(acceptRetryDelay)
		}
	}
}
