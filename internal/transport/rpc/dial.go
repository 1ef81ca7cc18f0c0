package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// connectTimeout allows one retransmission of the SYN. Later ones come so late that a new dial is quicker.
const connectTimeout = 2 * time.Second

// dial returns a stream that the server has admitted. The end of ctx closes it, also during the handshake.
func (p *peer) dial(ctx context.Context, class wire.TrafficClass) (*stream, error) {
	incarnation := p.getIncarnation()
	address, config, err := p.resolve()
	if err != nil {
		return nil, fmt.Errorf("resolve address: %w", err)
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config = adaptTLSConfig(config, listProtocols(p.pool.build, classNames[class]))
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	s := newStream(connection, config, tls.Client)
	if class == wire.ClassRepair {
		s.initialSize = initialRepairReplySize
	}
	s.isPooled, s.dialedAddress, s.dialedIncarnation = class == wire.ClassBulk, address, incarnation
	context.AfterFunc(ctx, s.close)
	if err := s.tls.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	s.version = GetVersion(s.tls.ConnectionState())
	if !p.pool.build.Supports(s.version) {
		return nil, fmt.Errorf("%s supports none of the protocols %q", address, config.NextProtos)
	}
	return s, waitForAdmission(s)
}

func waitForAdmission(s *stream) error {
	h, payload, err := s.readFrame()
	if networkError, ok := errors.AsType[*net.OpError](err); ok && networkError.Op == "remote error" {
		// In TLS 1.3 the client's handshake ends first, so the alert about its certificate arrives here.
		return fmt.Errorf("%w: %w", wire.ErrPermission, err)
	}
	switch {
	case err != nil:
		return fmt.Errorf("wait for admission: %w", err)
	case h.frameType == frameError:
		return decodeError(h, payload)
	case h.frameType != frameReady:
		return newUnexpectedFrameError(h)
	}
	return nil
}
