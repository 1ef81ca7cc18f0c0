package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is how soon a renewed certificate is used.
const certificateReloadInterval = 10 * time.Second

// HTTPSCertificate is the certificate of a public endpoint, which is not from the cluster's authority.
// It is read again when it is used, so that a renewal needs no restart.
type HTTPSCertificate struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// LoadHTTPSCertificate accepts an expired certificate with a warning, because its renewal may need the process to run.
func LoadHTTPSCertificate(certificateFile, keyFile string, logger *slog.Logger) (*HTTPSCertificate, error) {
	c := &HTTPSCertificate{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	if err := c.readFiles(); err != nil {
		return nil, err
	}
	if expiry := c.certificate.Leaf.NotAfter; time.Now().After(expiry) {
		logger.Warn("the TLS certificate has expired, so clients refuse it", "file", certificateFile, "expiry", expiry)
	}
	return c, nil
}

// NewServerConfig returns the configuration of the endpoint.
func (c *HTTPSCertificate) NewServerConfig() *tls.Config {
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.loadCertificate(), nil }
	// S3 has no HTTP/2 either: one connection for each transfer is faster than one for all.
	return &tls.Config{GetCertificate: getCertificate, NextProtos: []string{"http/1.1"}}
}

// LoadLeaf returns the certificate that a client would now receive.
func (c *HTTPSCertificate) LoadLeaf() *x509.Certificate { return c.loadCertificate().Leaf }

func (c *HTTPSCertificate) readFiles() error {
	c.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q with key %q: %w", c.certificateFile, c.keyFile, err)
	}
	c.certificate = &certificate
	return nil
}

func (c *HTTPSCertificate) loadCertificate() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) >= certificateReloadInterval {
		if err := c.readFiles(); err != nil {
			c.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return c.certificate
}
