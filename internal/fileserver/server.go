// Package fileserver serves a directory over HTTP with the seven operations of package transport,
// and can inject faults, latency and a bandwidth limit. It does not know what the files contain.
package fileserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/vfs"
)

// Defaults for the zero fields of Config.
const (
	DefaultListenAddress  = "127.0.0.1:0"
	DefaultMaxRequestSize = 256 << 20
	DefaultTimeout        = time.Minute
)

// idleTimeout is above the client's, so that the client closes an idle connection first.
const idleTimeout = 2 * time.Minute

// Config configures a server. Only Root is required.
type Config struct {
	// Root is the served directory. Start creates it if necessary.
	Root string
	// ListenAddress is HOST:PORT. An empty host means 127.0.0.1, and port 0 picks a free port.
	ListenAddress string
	// TLSCertificatePath and TLSKeyPath name PEM files, and enable HTTPS.
	TLSCertificatePath, TLSKeyPath string
	// ReadWriteTokens and ReadOnlyTokens are bearer tokens. With none, every request is allowed.
	ReadWriteTokens, ReadOnlyTokens []string
	// AllowUnauthenticated permits a non-loopback ListenAddress without tokens.
	AllowUnauthenticated bool
	// AllowedHosts are the names, besides localhost and addresses, under which a server without tokens answers.
	AllowedHosts []string
	// MaxRequestSize is the largest request body, in bytes.
	MaxRequestSize int64
	// MaxConnectionCount bounds the open connections. The default follows from the descriptor limit.
	MaxConnectionCount int
	// Timeout is how long a client may take for a request header, or for one piece of a body.
	Timeout time.Duration
	// AccessLog, if not nil, receives one JSON line per request, in one Write each.
	AccessLog io.Writer
	// ErrorLog, if not nil, receives storage and connection errors.
	ErrorLog *log.Logger
	// ConnectLatency is added to the first request of each connection, to simulate the TCP handshake.
	ConnectLatency time.Duration
	// Faults are injected until SetFaults changes them.
	Faults Faults
}

func (c Config) hasTokens() bool { return len(c.ReadWriteTokens)+len(c.ReadOnlyTokens) > 0 }

// Server is a running file server.
type Server struct {
	*Handler
	// URL is the base URL, with the port that was bound.
	URL string

	httpServer *http.Server
	done       chan struct{}
	serveErr   error
}

// Start listens on config.ListenAddress and serves requests in the background.
func Start(config Config) (*Server, error) {
	if config.ConnectLatency < 0 {
		return nil, failure.Errorf(failure.ErrInvalid, "--connect-latency %v must not be negative", config.ConnectLatency)
	}
	handler, err := NewHandler(config)
	if err != nil {
		return nil, err
	}
	listener, baseURL, err := openListener(config)
	if err != nil {
		return nil, err
	}
	if err = createRoot(vfs.OS, config.Root); err == nil {
		err = local.CheckFileSystem(config.Root)
	}
	if err != nil {
		listener.Close()
		return nil, fmt.Errorf("open the root directory: %w", err)
	}
	server := &Server{Handler: handler, URL: baseURL, done: make(chan struct{}), httpServer: &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: handler.timeout,
		ReadTimeout:       handler.timeout, // for the requests that net/http answers itself; handler extends it
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          handler.errorLog,
	}}
	if config.ConnectLatency > 0 {
		delayFirstRequests(server.httpServer, handler, config.ConnectLatency)
	}
	listener = limitConnections(listener, server.httpServer, cmp.Or(config.MaxConnectionCount, getDefaultConnectionCount()))
	go func() {
		defer close(server.done)
		if err := server.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			server.serveErr = err
		}
	}()
	return server, nil
}

// createRoot durably creates the directory root and its parents, unless it exists. Only its owner can enter a new root.
func createRoot(fileSystem vfs.FS, root string) error {
	if _, err := os.Stat(root); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := vfs.MkdirAll(fileSystem, root, true); err != nil {
		return err
	}
	fileSystem.RestrictDirectory(root)
	return fileSystem.SyncDirectory(root)
}

// delayFirstRequests makes httpServer wait for latency before it passes a connection's first request to handler.
func delayFirstRequests(httpServer *http.Server, handler *Handler, latency time.Duration) {
	type onceKey struct{}
	httpServer.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, onceKey{}, new(sync.Once))
	}
	httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Context().Value(onceKey{}).(*sync.Once).Do(func() {
			_ = handler.sleepFor(latency) // ServeHTTP detects a stopped server too.
		})
		handler.ServeHTTP(writer, request)
	})
}

func openListener(config Config) (listener net.Listener, baseURL string, err error) {
	listenAddress := cmp.Or(config.ListenAddress, DefaultListenAddress)
	address, err := net.ResolveTCPAddr("tcp", listenAddress)
	if err != nil {
		return nil, "", failure.Errorf(failure.ErrInvalid, "invalid --listen %q, expected HOST:PORT: %w", listenAddress, err)
	}
	if address.IP == nil {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	if !address.IP.IsLoopback() && !config.hasTokens() && !config.AllowUnauthenticated {
		return nil, "", failure.Errorf(failure.ErrInvalid, "refusing to serve the non-loopback address %s without authentication; "+
			"pass --token-file, or --allow-unauthenticated on a trusted network", address)
	}
	var tlsConfig *tls.Config
	if config.TLSCertificatePath != "" || config.TLSKeyPath != "" {
		certificate, err := tls.LoadX509KeyPair(config.TLSCertificatePath, config.TLSKeyPath)
		if err != nil {
			return nil, "", failure.Errorf(failure.ErrInvalid, "load --tls-cert %q and --tls-key %q: %w", config.TLSCertificatePath, config.TLSKeyPath, err)
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"http/1.1"}}
	}
	// Every connection has a timeout, so TCP keep-alive would only add system calls.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	listener, err = listenConfig.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, "", err
	}
	address.Port = listener.Addr().(*net.TCPAddr).Port
	if tlsConfig != nil {
		return tls.NewListener(listener, tlsConfig), "https://" + address.String(), nil
	}
	return listener, "http://" + address.String(), nil
}

// Done returns a channel that is closed when the server no longer accepts connections.
func (s *Server) Done() <-chan struct{} { return s.done }

// Shutdown lets running requests finish until ctx is done, then calls Close.
func (s *Server) Shutdown(ctx context.Context) error {
	_ = s.httpServer.Shutdown(ctx) // Close ends the requests that remain after a timeout.
	return s.Close()
}

// Close closes every connection and discards stalled requests, as a crash would. No request
// modifies the directory after it returns. The result is the error that stopped the server earlier, if any.
func (s *Server) Close() error {
	_ = s.httpServer.Close() // It fails only if the listener is closed already.
	s.stopRequests()
	<-s.done
	return s.serveErr
}
