package gateway

import (
	"log/slog"
	"time"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
)

// DefaultShutdownDelay suits a load balancer that needs two failed checks, 2 s apart.
const DefaultShutdownDelay = 5 * time.Second

// Config configures one gateway process.
type Config struct {
	// Name is unique in the cluster, such as "gateway-0".
	Name string
	// DataDirectory holds the certificate that the gateway obtains when it joins.
	DataDirectory string
	// Controllers are host:port addresses.
	Controllers []string
	JoinToken   string
	// ListenAddress is the host:port of the S3 endpoint.
	ListenAddress string
	// TLSCertificateFile and TLSKeyFile, in PEM, make the S3 endpoint serve HTTPS.
	TLSCertificateFile, TLSKeyFile string
	// AllowsPlainHTTP permits an endpoint without TLS on an address other than loopback. It is off by default, because files and
	// presigned URLs are then readable on the network. It saves the cost of TLS behind a proxy or on a trusted network: journal/review.md.
	AllowsPlainHTTP bool
	// Domains are host names of the endpoint. A request to BUCKET.DOMAIN has only the key in its path.
	Domains []string
	// ReadOnlyClients has the first words of the User-Agent values whose writes are refused. It should include DefaultReadOnlyClient.
	ReadOnlyClients []string
	// ForwardListenAddress is the host:port on which other gateways and Go clients hand over writes.
	ForwardListenAddress string
	// ForwardAdvertiseAddress is the address that they dial. The default is ForwardListenAddress.
	ForwardAdvertiseAddress string
	// CacheBytes bounds the cache of decoded files. Zero turns it off.
	CacheBytes int64
	// MaxRequests bounds the requests in progress, of which one bucket can have half. 0 selects DefaultMaxRequests.
	MaxRequests uint32
	// ShutdownDelay is how long the S3 endpoint keeps serving after the order to stop, so that clients move to other gateways.
	ShutdownDelay time.Duration
	// Monitor, if set, serves the process's metrics and readiness.
	Monitor *monitoring.Monitor
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}
