package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/spf13/pflag"
)

func addProfilerFlag(flags *pflag.FlagSet, address *string) {
	flags.StringVar(address, "pprof-listen", "",
		"loopback `address` on which to serve /debug/pprof, such as 127.0.0.1:0 (the log names the port)")
}

// startProfiler serves net/http/pprof until the process exits, unless address is empty.
// Only loopback is allowed, because the profiler has no authentication.
func startProfiler(address string, logger *slog.Logger) error {
	if address == "" {
		return nil
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !resolved.IP.IsLoopback() {
		return newUsageError("--pprof-listen %q is not a loopback address with a port, such as 127.0.0.1:6060", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return fmt.Errorf("--pprof-listen: %w", err)
	}
	// The cmdline handler is left out, because the command line may hold the join token.
	handler := http.NewServeMux()
	handler.HandleFunc("/debug/pprof/", pprof.Index)
	handler.HandleFunc("/debug/pprof/profile", pprof.Profile)
	handler.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	logger.Info("serving pprof", "url", "http://"+listener.Addr().String()+"/debug/pprof/")
	go func() { logger.Error("pprof server stopped", "error", server.Serve(listener)) }()
	return nil
}
