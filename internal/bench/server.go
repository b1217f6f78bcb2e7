package bench

import (
	"bufio"
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/sliceutil"
)

// Link holds the delay and fault settings of a bkv-fileserver. The zero value is a perfect link.
type Link struct {
	Latency       time.Duration
	Bandwidth     int64
	AbortRate     float64
	LostReplyRate float64
	StallRate     float64
	Stall         time.Duration
}

// GetStandardLink returns the link of the published figures: 40 ms round trip, 12.5 MB/s for each
// client and server, 5% of requests aborted and 1% of replies lost.
func GetStandardLink() Link {
	return Link{Latency: 40 * time.Millisecond, Bandwidth: 12_500_000, AbortRate: 0.05, LostReplyRate: 0.01, Stall: 5 * time.Second}
}

// AddFlags defines one flag for each field, with its current value as the default.
func (l *Link) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&l.Latency, "latency", l.Latency, "round-trip time of each request")
	flags.Int64Var(&l.Bandwidth, "bandwidth", l.Bandwidth, "bytes per second for each client and server (0: unlimited)")
	flags.Float64Var(&l.AbortRate, "abort-rate", l.AbortRate, "fraction of requests aborted midway")
	flags.Float64Var(&l.LostReplyRate, "lost-reply-rate", l.LostReplyRate, "fraction of replies lost")
	flags.Float64Var(&l.StallRate, "stall-rate", l.StallRate, "fraction of requests stalled")
	flags.DurationVar(&l.Stall, "stall", l.Stall, "duration of a stall")
}

// ServerOptions configure a bkv-fileserver.
type ServerOptions struct {
	Link Link
	Seed uint64
	// Root is the directory to serve. The default is the server's name inside the run's directory.
	Root string
	// AccessLogDirectory, if not empty, receives the access log as NAME.jsonl.
	AccessLogDirectory string
}

// Server is a bkv-fileserver process on a loopback port. Stop, Pause and Resume come from Process.
// Changes to ServerOptions take effect at Restart, which must not run concurrently with other methods.
type Server struct {
	*Process
	ServerOptions
	URL string
	// AccessLogPath is empty if the server keeps no access log.
	AccessLogPath string

	environment *Environment
	address     string
}

// StartServer starts a server, which runs until Stop or until the environment is closed.
func (e *Environment) StartServer(name string, options ServerOptions) (*Server, error) {
	if options.Root == "" {
		options.Root = e.GetPath(name)
	}
	s := &Server{ServerOptions: options, environment: e, address: "127.0.0.1:0"}
	var err error
	if s.Root, err = filepath.Abs(s.Root); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.Root, 0o777); err != nil {
		return nil, err
	}
	if options.AccessLogDirectory != "" {
		if s.AccessLogPath, err = filepath.Abs(filepath.Join(options.AccessLogDirectory, name+".jsonl")); err != nil {
			return nil, err
		}
		if err := os.MkdirAll(options.AccessLogDirectory, 0o777); err != nil {
			return nil, err
		}
	}
	if err := s.start(); err != nil {
		return nil, err
	}
	e.AddCleanup(func() { s.Stop() }) // Restart replaces the process.
	return s, nil
}

// GetURLs returns the URL of each server.
func GetURLs(servers []*Server) []string {
	return sliceutil.Map(servers, func(server *Server) string { return server.URL })
}

func (s *Server) start() error {
	args := []string{
		"--root", s.Root, "--listen", s.address, "--seed", fmt.Sprint(s.Seed & (1<<63 - 1)),
		"--latency", s.Link.Latency.String(), "--connect-latency", s.Link.Latency.String(),
		"--bandwidth", fmt.Sprint(s.Link.Bandwidth),
		"--abort-rate", fmt.Sprint(s.Link.AbortRate), "--lost-reply-rate", fmt.Sprint(s.Link.LostReplyRate),
	}
	if s.Link.StallRate > 0 {
		args = append(args, "--stall-rate", fmt.Sprint(s.Link.StallRate), "--stall", s.Link.Stall.String())
	}
	if s.AccessLogPath != "" {
		args = append(args, "--access-log", s.AccessLogPath)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	command := s.environment.NewCommand(context.Background(), s.environment.FileServerPath, args...)
	command.Stdout = writer
	s.Process = StartProcess(command)
	writer.Close()
	line, _ := bufio.NewReader(reader).ReadString('\n')
	address, found := strings.CutPrefix(strings.TrimSpace(line), "listening on ")
	parsed, err := url.Parse(address)
	if !found || err != nil {
		s.Stop()
		return fmt.Errorf("start bkv-fileserver: unexpected output %q: %w", line, s.Wait().Err())
	}
	if s.URL == "" {
		s.URL, s.address = address, parsed.Host
	}
	return nil
}

// GetAddress returns the HOST:PORT on which the server listens.
func (s *Server) GetAddress() string { return s.address }

// Restart kills the server, if it is running, and starts it again on the same port with a new seed.
func (s *Server) Restart(ctx context.Context) error {
	s.Stop()
	s.Seed++
	// An outgoing connection can occupy the port while the server is down.
	return WaitUntil(ctx, 90*time.Second, s.start)
}

// GetCPUTime returns the CPU time of the current server process. Without /proc it is 0 until exit.
func (s *Server) GetCPUTime() time.Duration {
	if s.HasExited() {
		return s.result.CPUTime
	}
	status, _ := ReadProcessStatus(s.command.Process.Pid)
	return status.CPUTime
}
