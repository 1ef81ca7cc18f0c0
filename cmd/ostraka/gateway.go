package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/gateway"
)

func newGatewayCommand() *cobra.Command {
	config := gateway.Config{CacheBytes: client.DefaultCacheBytes}
	command := &cobra.Command{Use: "gateway", Short: "Run an S3 gateway"}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of the gateway, unique in the cluster")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the gateway's certificate")
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` of the S3 endpoint, as HOST:PORT")
	flags.StringVar(&config.TLSCertificateFile, "tls-cert", "", "PEM `file` with the certificate chain; the S3 endpoint then serves HTTPS")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM `file` with the private key of --tls-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.BoolVar(&config.AllowsPlainHTTP, "allow-plain-http", false,
		"serve unencrypted HTTP on an address other than loopback, such as behind a TLS proxy")
	flags.StringSliceVar(&config.Domains, "domain", nil,
		"comma-separated DNS `names` of the endpoint; BUCKET.NAME selects a bucket (virtual-host style)")
	flags.StringSliceVar(&config.ReadOnlyClients, "read-only-clients", []string{gateway.DefaultReadOnlyClient},
		"comma-separated `products` at the start of a User-Agent whose writes are refused, because they corrupt files")
	flags.StringVar(&config.ForwardListenAddress, "forward-listen", "",
		"`address` to bind for writes that other gateways and Go clients forward")
	flags.StringVar(&config.ForwardAdvertiseAddress, "forward-advertise", "", "`address` that they dial (default: --forward-listen)")
	flags.Var((*byteSize)(&config.CacheBytes), "cache-size", "limit on the cache of decoded files; 0 turns it off")
	flags.Uint32Var(&config.MaxRequests, "max-requests", gateway.DefaultMaxRequests,
		"limit on the requests in progress, of which one bucket can have half; others get 503 SlowDown")
	flags.DurationVar(&config.ShutdownDelay, "shutdown-delay", gateway.DefaultShutdownDelay,
		"`time` for which the gateway keeps serving after SIGTERM, while /readyz fails")
	requireFlags(command, "name", "data-dir", "listen", "forward-listen")
	addJoinFlags(command, &config.Controllers, &config.JoinToken)
	return finishServerCommand(command, func(ctx context.Context, logger *slog.Logger, monitor *monitoring.Monitor) error {
		config.Logger, config.Monitor = logger, monitor
		return gateway.Run(ctx, config)
	})
}
