// Package gateway serves the S3 API. A bucket is an allocation, and the gateway keeps no state of its own.
//
// A request is parsed (request.go), authenticated (authentication.go), matched to a route that lists the options it
// implements (routes.go), authorized (handler.go), and then served through the embedded Go client.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/security"
)

const (
	idleTimeout    = 5 * time.Minute
	maxHeaderBytes = 32 << 10
	// shutdownTimeout is how long requests in progress may continue once the gateway is told to stop.
	shutdownTimeout = 10 * time.Second
)

// Run joins the cluster and serves S3 until ShutdownDelay after ctx ends. It then lets the requests in progress finish, and returns nil.
func Run(ctx context.Context, config Config) error {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if err := checkEncryption(&config); err != nil {
		return err
	}
	forwardListener, err := net.Listen("tcp", config.ForwardListenAddress)
	if err != nil {
		return fmt.Errorf("listen for forwarded writes: %w", err)
	}
	defer forwardListener.Close()
	if address, _ := forwardListener.Addr().(*net.TCPAddr); config.ForwardAdvertiseAddress == "" && address.IP.IsUnspecified() {
		return fmt.Errorf("forward listen address %q is a wildcard, so a forward advertise address is required", config.ForwardListenAddress)
	}
	config.ForwardAdvertiseAddress = cmp.Or(config.ForwardAdvertiseAddress, forwardListener.Addr().String())
	if err := joinAndServe(ctx, &config, forwardListener); ctx.Err() == nil {
		return err
	}
	return nil
}

func checkEncryption(config *Config) error {
	if config.TLSCertificateFile != "" || config.AllowsPlainHTTP {
		return nil
	}
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for S3: %w", err)
	}
	if !address.IP.IsLoopback() {
		return fmt.Errorf("listen address %q is not loopback, so files would cross the network unencrypted: set --tls-cert and --tls-key, or --allow-plain-http", config.ListenAddress)
	}
	return nil
}

func listenForS3(config *Config) (net.Listener, error) {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for S3: %w", err)
	}
	if config.TLSCertificateFile == "" && config.TLSKeyFile == "" {
		return listener, nil
	}
	tlsConfig, err := security.NewHTTPSConfig(config.TLSCertificateFile, config.TLSKeyFile, config.Logger)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return tls.NewListener(listener, tlsConfig), nil
}

func joinAndServe(ctx context.Context, config *Config, forwardListener net.Listener) error {
	credentials, err := control.LoadOrJoin(ctx, control.JoinConfig{
		Controllers: config.Controllers, DataDirectory: config.DataDirectory, Role: security.RoleGateway,
		Name: config.Name, JoinToken: security.Secret(config.JoinToken), Logger: config.Logger,
	})
	if err != nil {
		return fmt.Errorf("join the cluster: %w", err)
	}
	measured := new(metrics)
	controlConfig := control.Config{Controllers: config.Controllers, Credentials: credentials, Latencies: measured.newSampler(), Logger: config.Logger}
	controlClient, err := control.ConnectGateway(ctx, controlConfig, config.ForwardAdvertiseAddress)
	if err != nil {
		return fmt.Errorf("register with the controllers: %w", err)
	}
	defer controlClient.Close()
	store := client.OpenEmbedded(client.EmbeddedConfig{
		Control: controlClient, Credentials: credentials, CacheBytes: config.CacheBytes, Logger: config.Logger,
	})
	store.ConnectToCluster()
	group, ctx := errgroup.WithContext(ctx)
	// The gateway stays the home of its allocations while it serves S3, or its own writes would compete with the next home's.
	forwardContext, stopForwarding := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { return store.ServeForwardedWrites(forwardContext, forwardListener) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-controlClient.WatchSuperseded():
			return fmt.Errorf("gateway %q was removed from the cluster", config.Name)
		}
	})
	group.Go(func() error {
		defer stopForwarding()
		// Until the gateway is ready, a refused connection sends S3 clients to another one.
		controlClient.PrefetchAll(ctx)
		s3Listener, err := listenForS3(config)
		if err != nil {
			return err
		}
		config.Logger.Info("gateway is serving", "s3_address", s3Listener.Addr().String(), "forward_address", config.ForwardAdvertiseAddress)
		config.Monitor.SetSource(measured)
		s3Handler := newHandler(controlClient, store, config, measured)
		return serveHTTP(s3Handler.delayShutdown(ctx, config.ShutdownDelay), s3Listener, s3Handler, config.Logger)
	})
	return errors.Join(group.Wait(), store.Close())
}

// delayShutdown returns a context that ends delay after ctx. Meanwhile each response closes its connection,
// because the server cannot close an idle connection without failing a request that is in transit.
func (h *handler) delayShutdown(ctx context.Context, delay time.Duration) context.Context {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		h.isStopping.Store(true)
		time.AfterFunc(delay, cancel)
	})
	return delayed
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:     handler,
		ConnContext: storeConnection,
		ConnState:   limitConnections(maxConnections),
		// A transfer that makes progress extends these two.
		ReadTimeout:    stallTimeout,
		WriteTimeout:   stallTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(coalescingListener{listener}) }()
	select {
	case err := <-failure:
		return errors.Join(fmt.Errorf("serve S3: %w", err), server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		logger.Warn("aborting requests that outlasted the shutdown timeout", "timeout", shutdownTimeout)
		return server.Close()
	}
	return nil
}
