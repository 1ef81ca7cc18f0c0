package rpc

import (
	"crypto/x509"
	"errors"
	"fmt"
)

// errSuperseded closes a connection to a process that no longer represents its peer. That process may still run and answer.
var errSuperseded = errors.New("the process was superseded")

// errNewIncarnation also follows each plain restart, if the connection to the new process was dialed before its registration.
// So it replaces the connection without failing a call.
var errNewIncarnation = fmt.Errorf("%w: another process has registered for its address", errSuperseded)

// PeerDirectory tells a Pool which processes no longer represent their peers.
type PeerDirectory interface {
	// WatchPeers returns a channel that is closed when a result of PoolConfig.Resolve or IsCertificateReplaced may have changed.
	WatchPeers() <-chan struct{}
	IsCertificateReplaced(certificate *x509.Certificate) bool
}

// followDirectory closes the connections to superseded processes after each change, until the pool is closed.
func (p *Pool[K]) followDirectory(changed <-chan struct{}) {
	for {
		select {
		case <-p.closing:
			return
		case <-changed:
		}
		changed = p.directory.WatchPeers()
		for _, peer := range *p.peers.Load() {
			for _, connection := range peer.listConnections() {
				connection.closeIfSuperseded()
			}
		}
	}
}

// closeIfSuperseded skips a connection that is dialing, because adoptStream checks that one.
func (c *clientConnection) closeIfSuperseded() {
	c.mutex.Lock()
	s := c.stream
	c.mutex.Unlock()
	if s == nil {
		return
	}
	if err := c.peer.checkProcess(s); errors.Is(err, errNewIncarnation) {
		// The pending calls end as if the directory had changed after their replies.
		c.drain()
	} else if err != nil {
		// The successor is not known to be down, so the next call dials it at once.
		c.peer.detachConnection(c, nil)
		c.close(c.peer.wrapError(err))
	}
}

// checkProcess returns errSuperseded unless s has the peer's current address, incarnation and certificate.
func (p *peer) checkProcess(s *stream) error {
	if p.pool.directory == nil {
		return nil
	}
	switch address, _, err := p.resolve(); {
	case err != nil:
		return fmt.Errorf("%w: %w", errSuperseded, err)
	case address != s.dialedAddress:
		return fmt.Errorf("%w: the address changed from %s to %s", errSuperseded, s.dialedAddress, address)
	case p.pool.directory.IsCertificateReplaced(s.tls.ConnectionState().PeerCertificates[0]):
		return fmt.Errorf("%w: %s has a replaced certificate", errSuperseded, address)
	case p.getIncarnation() != s.dialedIncarnation:
		return errNewIncarnation
	}
	return nil
}
