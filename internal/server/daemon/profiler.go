package daemon

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"
)

// startProfiler serves /debug/pprof/ on address. If address is empty, it turns heap sampling off instead.
func startProfiler(address string, logger *slog.Logger) error {
	if address == "" {
		runtime.MemProfileRate = 0
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("debug.pprof_listen: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	go func() { logger.Error("profiler stopped", "error", server.Serve(listener)) }()
	return nil
}
