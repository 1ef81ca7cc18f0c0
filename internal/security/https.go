package security

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is how soon a renewed certificate is used.
const certificateReloadInterval = 10 * time.Second

// certificateLoader reads the endpoint's certificate again during handshakes, so that a renewal needs no restart.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// NewHTTPSConfig returns the configuration of a public endpoint, whose certificate is not from the cluster's authority.
func NewHTTPSConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	if err := loader.loadCertificate(); err != nil {
		return nil, err
	}
	// S3 has no HTTP/2 either: one connection for each transfer is faster than one for all.
	return &tls.Config{GetCertificate: loader.getCertificate, NextProtos: []string{"http/1.1"}}, nil
}

func (l *certificateLoader) loadCertificate() error {
	l.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q with key %q: %w", l.certificateFile, l.keyFile, err)
	}
	l.certificate = &certificate
	return nil
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= certificateReloadInterval {
		if err := l.loadCertificate(); err != nil {
			l.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return l.certificate, nil
}
