// Command bkv-fileserver serves a directory with seven file operations, and can simulate an
// unreliable network. See docs/servers.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/flagcheck"
	"github.com/cuvela/bkv/internal/version"
)

// shutdownTimeout is how long running requests may take after SIGINT or SIGTERM.
const shutdownTimeout = 2 * time.Second

const usage = `Usage: bkv-fileserver --root DIR [--listen HOST:PORT] [flags]

Serves DIR to bkv clients, and prints "listening on URL" once it accepts requests.
Tokens are also read from BKV_FILESERVER_TOKEN and BKV_FILESERVER_READ_TOKEN.

Example:
  bkv-fileserver --root /srv/bkv --listen 0.0.0.0:8443 \
    --tls-cert cert.pem --tls-key key.pem --token-file tokens

Flags:
`

func main() {
	// The live heap is small, so at the default a burst of connections starts a collection every few milliseconds.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	// A slow disk blocks one thread for each upload.
	debug.SetMaxThreads(100_000)
	debug.SetTraceback("crash") // Go's default exit code for a crash is 2, which means wrong usage here.
	growDescriptorTable()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runServer(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	if err == nil || errors.Is(err, pflag.ErrHelp) {
		return
	}
	fmt.Fprintln(os.Stderr, "bkv-fileserver:", err)
	if errors.Is(err, failure.ErrInvalid) {
		os.Exit(2)
	}
	os.Exit(1)
}

// runServer serves until ctx is done.
func runServer(ctx context.Context, arguments []string, stdout, stderr io.Writer) error {
	config, accessLogPath, err := parseArguments(arguments, stdout)
	if err != nil {
		return err
	}
	config.ErrorLog = log.New(stderr, "bkv-fileserver: ", log.LstdFlags|log.Lmsgprefix)
	if accessLogPath != "" {
		accessLog, err := os.OpenFile(accessLogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
		if err != nil {
			return fmt.Errorf("--access-log: %w", err)
		}
		defer accessLog.Close()
		config.AccessLog = accessLog
	}
	server, err := fileserver.Start(config)
	if err != nil {
		return err
	}
	fmt.Fprintln(stdout, "listening on", server.URL)
	select {
	case <-ctx.Done():
	case <-server.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	return server.Shutdown(shutdownContext)
}

func parseArguments(arguments []string, helpOutput io.Writer) (config fileserver.Config, accessLogPath string, err error) {
	flags := pflag.NewFlagSet("bkv-fileserver", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.Usage = func() { fmt.Fprint(helpOutput, usage, flags.FlagUsages()) }
	flags.StringVar(&config.Root, "root", "", "serve the directory `DIR`, creating it if necessary")
	flags.StringVar(&config.ListenAddress, "listen", fileserver.DefaultListenAddress, "listen on `HOST:PORT`; port 0 picks a free one")
	flags.StringVar(&config.TLSCertificatePath, "tls-cert", "", "serve HTTPS with the PEM certificate chain in `FILE`")
	flags.StringVar(&config.TLSKeyPath, "tls-key", "", "read the certificate's PEM private key from `FILE`")
	tokenPath := flags.String("token-file", "", "read read-write bearer tokens from `FILE`, one per line")
	readTokenPath := flags.String("read-token-file", "", "read read-only bearer tokens from `FILE`, one per line")
	flags.BoolVar(&config.AllowUnauthenticated, "allow-unauthenticated", false, "serve a non-loopback address without tokens")
	flags.StringSliceVar(&config.AllowedHosts, "allow-host", nil, "without tokens, also answer under the host `NAME`")
	flags.Int64Var(&config.MaxRequestSize, "max-request-size", fileserver.DefaultMaxRequestSize, "refuse a request body larger than `BYTES`")
	flags.DurationVar(&config.Timeout, "timeout", fileserver.DefaultTimeout, "disconnect a client that makes no progress for `DURATION`")
	flags.StringVar(&accessLogPath, "access-log", "", "append one JSON line per request to `FILE`")
	faults := &config.Faults
	flags.Float64Var(&faults.AbortRate, "abort-rate", 0, "with probability `P`, apply or send a random prefix and reset the connection")
	flags.Float64Var(&faults.LostReplyRate, "lost-reply-rate", 0, "with probability `P`, apply the operation and drop the reply")
	flags.Float64Var(&faults.StallRate, "stall-rate", 0, "with probability `P`, hold the operation before it or midway")
	flags.DurationVar(&faults.Stall, "stall", 5*time.Second, "hold a stalled operation for `DURATION`")
	flags.DurationVar(&faults.Latency, "latency", 0, "add the round-trip time `DURATION` to each request")
	flags.DurationVar(&config.ConnectLatency, "connect-latency", 0, "add `DURATION` to each connection's first request")
	bandwidth := flags.Float64("bandwidth", 0, "limit each client to `BYTES` per second in each direction")
	flags.Int64Var(&faults.Seed, "seed", 0, "seed the faults with `N` (default random)")
	printsVersion := flags.Bool("version", false, "print the version")

	err = flags.Parse(arguments)
	if err == nil {
		err = flagcheck.CheckArguments(flags, arguments)
	}
	if err != nil {
		return config, "", failure.Errorf(failure.ErrInvalid, "%w; see bkv-fileserver --help", err)
	}
	if *printsVersion {
		fmt.Fprintln(helpOutput, "bkv-fileserver version", version.Describe())
		return config, "", pflag.ErrHelp
	}
	if flags.NArg() > 0 {
		return config, "", failure.Errorf(failure.ErrInvalid, "expected only flags, got %d other arguments; see bkv-fileserver --help", flags.NArg())
	}
	if isInRange := *bandwidth >= 1 && *bandwidth <= 1e15; !isInRange && *bandwidth != 0 {
		return config, "", failure.Errorf(failure.ErrInvalid, "--bandwidth %v is out of range, expected 1 to 1e15", *bandwidth)
	}
	faults.Bandwidth = int64(*bandwidth)
	if !flags.Changed("seed") {
		faults.Seed = rand.Int64()
	}
	if config.ReadWriteTokens, err = loadTokens(*tokenPath, "BKV_FILESERVER_TOKEN"); err == nil {
		config.ReadOnlyTokens, err = loadTokens(*readTokenPath, "BKV_FILESERVER_READ_TOKEN")
	}
	return config, accessLogPath, err
}
