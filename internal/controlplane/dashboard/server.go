// Package dashboard serves the operator's web page.
//
// It has no privileges of its own. A sign-in opens an ordinary client with the admin's key, so the controllers
// and the nodes check that key on each request, and its revocation ends the session.
package dashboard

import (
	"context"
	"crypto/tls"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/base/security"
)

// securityPolicy allows only the embedded files. Trusted Types makes the browser refuse any string as markup.
const securityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var staticFiles embed.FS

// Config configures a dashboard.
type Config struct {
	// ListenAddress must be a loopback address, unless TLS is set.
	ListenAddress string
	TLS           *tls.Config
	// Controllers lists API addresses. One is enough, because a controller refers clients to the leader.
	Controllers []string
	// AuthorityPEM is the cluster's certificate.
	AuthorityPEM string
	Logger       *slog.Logger
}

// Server is a running dashboard.
type Server struct {
	config   Config
	http     *http.Server
	sessions sessionTable
}

// Start serves in the background until Close.
func Start(config Config) (*Server, error) {
	if err := security.ValidateControllerAddresses(config.Controllers); err != nil {
		return nil, err
	}
	listener, err := listenSecurely(&config)
	if err != nil {
		return nil, err
	}
	listener = resource.LimitListener(listener, resource.ShareSidePort.CountDescriptors)
	if config.TLS != nil {
		listener = tls.NewListener(listener, config.TLS)
	}
	s := &Server{config: config}
	s.http = &http.Server{
		Handler: s.newHandler(), ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 32 << 10,
	}
	config.Logger.Info("serving the dashboard", "address", listener.Addr().String(), "https", config.TLS != nil)
	go func() {
		if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			config.Logger.Error("dashboard server stopped", "error", err)
		}
	}()
	return s, nil
}

func listenSecurely(config *Config) (net.Listener, error) {
	if config.TLS != nil {
		return net.Listen("tcp", config.ListenAddress)
	}
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	if !address.IP.IsLoopback() {
		return nil, fmt.Errorf(
			"%q is not a loopback address, so the admin key would cross the network: set --dashboard-tls-cert and --dashboard-tls-key",
			config.ListenAddress,
		)
	}
	return net.ListenTCP("tcp", address)
}

// Close lets the requests in progress finish for up to a second, and ends every session.
func (s *Server) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		_ = s.http.Close() // It fails only if the listener is closed.
	}
	s.sessions.closeAll()
}

func (s *Server) newHandler() http.Handler {
	files, _ := fs.Sub(staticFiles, "static") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("POST /api/session", s.signIn)
	mux.HandleFunc("DELETE /api/session", s.signOut)
	mux.Handle("GET /api/overview", s.requireSession(getOverview))
	mux.Handle("GET /api/allocations", s.requireSession(listAllocations))
	mux.Handle("GET /api/usage", s.requireSession(listLargestAllocations))
	mux.Handle("GET /api/histories", s.requireSession(compareHistories))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", securityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}
