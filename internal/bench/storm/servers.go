package storm

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetlink"
	"github.com/cuvela/bkv/internal/sshtest"
)

// The directories below a server's root.
const (
	remoteDirectory   = "bkv"
	baselineDirectory = "baseline"
	gitDirectory      = "git"
)

// server is one of the run's own servers: a *bench.Server or a *bench.SSHServer.
type server interface {
	GetAddress() string
	Stop()
	Restart(ctx context.Context) error
	Pause() error
	Resume() error
}

func (s *storm) describeServers() string {
	switch {
	case s.SFTP:
		return "OpenSSH"
	case s.HTTP:
		return "HTTP"
	}
	return strings.Join(s.URLs, " and ")
}

// startServers starts the run's own servers, unless it uses existing ones. It creates their remotes,
// and sets URLs, BaselineURLs and GitURLs.
func (s *storm) startServers(ctx context.Context) error {
	packetLink, err := s.PacketLink.GetConfig()
	if err != nil {
		return err
	}
	if s.BaselinePath != "" {
		if s.BaselinePath, err = bench.FindProgram("baseline", s.BaselinePath); err != nil {
			return err
		}
	}
	switch {
	case s.SFTP:
		err = s.startSSHServers(ctx, packetLink)
	case s.HTTP:
		err = s.startHTTPServers()
	default:
		s.getServerCPUTime = func() time.Duration { return 0 }
		return s.copyKnownHosts()
	}
	if err != nil || len(s.ServerRoots) > 0 {
		return err
	}
	return s.createRemotes(ctx)
}

func (s *storm) startHTTPServers() error {
	roots, err := s.environment.CreateServerRoots(s.ServerRoots)
	if err != nil {
		return err
	}
	var servers []*bench.Server
	for index, root := range roots {
		options := bench.ServerOptions{
			Link: s.Link, Seed: s.Seed + uint64(index)<<32, Root: root, AccessLogDirectory: s.AccessLogDirectory,
		}
		options.Link.StallRate = 0 // Only the phases with faults have stalls.
		started, err := s.environment.StartServer(fmt.Sprint("server-", index), options)
		if err != nil {
			return err
		}
		servers = append(servers, started)
		s.servers = append(s.servers, started)
	}
	s.URLs = bench.GetURLs(servers)
	s.getServerCPUTime = func() (total time.Duration) {
		for _, started := range servers {
			total += started.GetCPUTime()
		}
		return total
	}
	return nil
}

func (s *storm) startSSHServers(ctx context.Context, packetLink *packetlink.Config) error {
	pair, err := s.environment.StartSSHPair(bench.SSHPairOptions{
		Roots: s.ServerRoots, PacketLink: packetLink,
		Proxy: sshtest.ProxyConfig{
			RoundTripTime: s.Link.Latency, Bandwidth: s.Link.Bandwidth, MeanLifetime: s.ConnectionLifetime, Seed: s.Seed,
		},
	})
	if err != nil {
		return err
	}
	s.URLs, s.hosts, s.getServerCPUTime = pair.RootURLs, pair.Hosts, pair.GetCPUTime
	for _, started := range pair.ProxiedServers {
		s.servers = append(s.servers, started)
	}
	if s.Git {
		return s.startGitServers(ctx, pair)
	}
	return nil
}

func (s *storm) startGitServers(ctx context.Context, pair *bench.SSHPair) error {
	for index := range pair.RootURLs {
		directory := s.environment.GetPath(fmt.Sprintf("server-%d.git", index))
		if err := initGitRepository(ctx, directory); err != nil {
			return err
		}
		url, err := pair.StartSSHD(index, getGitDirectives(directory), directory)
		if err != nil {
			return err
		}
		s.GitURLs = append(s.GitURLs, convertToGitURL(url))
	}
	return nil
}

// createRemotes creates an empty remote for each build below the servers' roots, which URLs holds so far.
func (s *storm) createRemotes(ctx context.Context) (err error) {
	s.hasNewRemotes = true
	rootURLs := s.URLs
	createRemote := func(program, directory string) (urls []string, err error) {
		for _, rootURL := range rootURLs {
			urls = append(urls, strings.TrimSuffix(rootURL, "/")+"/"+directory)
		}
		args := append([]string{"remote", "init"}, urls...)
		command := s.environment.NewCommand(ctx, program, args...)
		return urls, bench.StartProcess(command).Wait().Err()
	}
	s.URLs, err = createRemote(s.environment.BKVPath, remoteDirectory)
	if err == nil && s.BaselinePath != "" {
		s.BaselineURLs, err = createRemote(s.BaselinePath, baselineDirectory)
	}
	return err
}
