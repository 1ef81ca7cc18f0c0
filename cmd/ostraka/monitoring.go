package main

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func newLogger(output io.Writer, format string, level slog.Level) (*slog.Logger, error) {
	// The default action would end the process when the reader of its log exits.
	signal.Ignore(syscall.SIGPIPE)
	output = startLogWriter(output, func(lineCount int64) {
		slog.Error("dropped log lines while standard error was not read", "line_count", lineCount)
	})
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, newUsageError("--log-format %q is neither text nor json", format)
	}
}

// startMonitor serves the metrics and the health endpoints until the process exits, unless address is empty.
func startMonitor(address, role string, monitor *monitoring.Monitor, logger *slog.Logger) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	listener = resource.LimitListener(listener, resource.ShareSidePort.CountDescriptors)
	server := &http.Server{
		Handler: monitor.NewHandler(role, wire.Release), ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 8 << 10,
	}
	logger.Info("serving metrics and health", "address", listener.Addr().String())
	go func() { logger.Error("metrics server stopped", "error", server.Serve(listener)) }()
	return nil
}
