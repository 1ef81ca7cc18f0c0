// Package gateway serves the S3 API. A bucket is an allocation, and the gateway keeps no state of its own.
//
// A request is parsed (request.go), authenticated (authentication.go), matched to a route that lists the options it
// implements (routes.go), authorized (handler.go), and then served through package client, on the gateway's own engine.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/http1"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	idleTimeout = 5 * time.Minute
	// stallTimeout closes a connection on which a request or a response makes no progress.
	stallTimeout = time.Minute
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
		return fmt.Errorf(
			"listen address %q is not loopback, so files would cross the network unencrypted: set --tls-cert and --tls-key, or --allow-plain-http",
			config.ListenAddress,
		)
	}
	return nil
}

func serveS3(ctx context.Context, config *Config, s3Handler *handler) error {
	server := http1.Config{
		Handler: s3Handler.serveHTTP, MaxConnections: maxConnections, StallTimeout: stallTimeout, IdleTimeout: idleTimeout,
		ShutdownDelay: config.ShutdownDelay, ShutdownTimeout: 2 * stallTimeout, Logger: config.Logger,
		AddRefusalHeaders: func(response *http1.Response) { addCommonHeaders(response) },
	}
	defer s3Handler.failures.flushOmittedIDs()
	if certificate := s3Handler.metrics.certificate; certificate != nil {
		server.TLS = certificate.NewServerConfig()
	}
	netio.ReserveDescriptors(maxConnections)
	listenConfig := net.ListenConfig{Control: netio.EnableTimestamps}
	// TCP_INFO describes only the first subflow of a multipath connection.
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for S3: %w", err)
	}
	config.Logger.Info("gateway is serving", "s3_address", listener.Addr().String(), "forward_address", config.ForwardAdvertiseAddress)
	config.Monitor.SetSource(s3Handler.metrics)
	answerProbeRequests(s3Handler.control, s3Handler.engine.GetNodePool(), listener.Addr().String())
	// The status counts the gateway as serving while its heartbeats have a report, which is while the port is open.
	reportContext, stopReports := context.WithCancel(ctx)
	var reports sync.WaitGroup
	defer reports.Wait()
	defer stopReports()
	reports.Go(func() {
		runReports(reportContext, s3Handler.control, s3Handler.engine.GetNodePool(), s3Handler.metrics.certificate)
		time.AfterFunc(config.ShutdownDelay, func() { s3Handler.control.SetGatewayReport(nil) })
	})
	return http1.Serve(ctx, newPacedListener(listener, s3Handler.admission.requests.GetLoad), server)
}

func joinAndServe(ctx context.Context, config *Config, forwardListener net.Listener) error {
	credentials, err := api.LoadOrJoin(ctx, api.JoinConfig{
		Controllers: config.Controllers, DataDirectory: config.DataDirectory, Role: security.RoleGateway,
		Name: config.Name, JoinToken: security.Secret(config.JoinToken), Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	measured := &metrics{admission: newAdmission()}
	if config.TLSCertificateFile != "" || config.TLSKeyFile != "" {
		measured.certificate, err = security.LoadHTTPSCertificate(config.TLSCertificateFile, config.TLSKeyFile, config.Logger)
		if err != nil {
			return err
		}
	}
	controlConfig := api.Config{
		Controllers: config.Controllers, Credentials: credentials, Latencies: measured.newSampler(), Logger: config.Logger,
	}
	controlClient, err := api.ConnectGateway(ctx, controlConfig, config.ForwardAdvertiseAddress)
	if err != nil {
		return fmt.Errorf("register with the controllers: %w", err)
	}
	defer controlClient.Close()
	store := engine.New(engine.Config{
		Control: controlClient, Credentials: credentials, CacheBytes: config.CacheBytes, Logger: config.Logger,
	})
	measured.getSchedulingDelay = store.GetSchedulingDelay
	store.ConnectToCluster()
	controlClient.FollowPeerRevocations(store.GetNodePool())
	group, ctx := errgroup.WithContext(ctx)
	// The gateway stays the home of its allocations while it serves S3, or its own writes would compete with the next home's.
	forwardContext, stopForwarding := context.WithCancel(context.WithoutCancel(ctx))
	s3Handler := newHandler(store, config, measured)
	s3Handler.succeedPredecessor(forwardContext, config.DataDirectory)
	group.Go(func() error {
		return store.ServeForwardedWrites(forwardContext, forwardListener, s3Handler.newClientWriteMemory())
	})
	group.Go(func() error {
		s3Handler.gatewayLosses.pollGateways(ctx)
		return nil
	})
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-controlClient.WatchSuperseded():
			return controlClient.GetSupersededCause()
		}
	})
	group.Go(func() error {
		defer stopForwarding()
		defer s3Handler.storeHandover(config.DataDirectory)
		defer s3Handler.handOverAttempts(forwardContext)
		pollContext, stopPolls := context.WithCancel(ctx)
		var polls sync.WaitGroup
		defer polls.Wait()
		defer stopPolls()
		polls.Go(func() { s3Handler.pollPeers(pollContext) })
		// Until the gateway is ready, a refused connection sends S3 clients to another one.
		controlClient.PrefetchAll(ctx)
		return serveS3(ctx, config, s3Handler)
	})
	return errors.Join(group.Wait(), store.Close())
}
