package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
	"github.com/cuvela/bkv/internal/sshtest"
)

// server is one of the run's own servers. Its methods must not be called concurrently.
type server interface {
	Stop()
	Restart(ctx context.Context) error
	Pause() error
	Resume() error
	// enableFaults selects whether the network has faults after the next Restart.
	enableFaults(isEnabled bool)
}

// getServerRoot returns the directory that a server serves.
func (r *recorder) getServerRoot(index int) string {
	if r.ServerRoots != nil {
		return r.ServerRoots[index]
	}
	return r.environment.GetPath(fmt.Sprint("server-", index))
}

// startRemote starts the servers and creates the remote, with the older build if the run has one.
func (r *recorder) startRemote(ctx context.Context) error {
	startServers := r.startHTTPServers
	if r.SFTP {
		startServers = r.startSFTPServers
	}
	if err := startServers(); err != nil {
		return err
	}
	creator := r.newClient(r.environment.Root, ".")
	creator.BKVPath = cmp.Or(r.OldBKVPath, creator.BKVPath)
	_, err := creator.Run(ctx, append([]string{"remote", "init"}, r.urls...)...)
	return err
}

type httpServer struct {
	*bench.Server
	faultyLink bench.Link
}

func (r *recorder) startHTTPServers() error {
	for index := range r.ServerCount {
		options := bench.ServerOptions{Root: r.getServerRoot(index), Seed: r.Seed + uint64(index)<<32}
		started, err := r.environment.StartServer(fmt.Sprint("server-", index), options)
		if err != nil {
			return err
		}
		r.servers = append(r.servers, httpServer{Server: started, faultyLink: r.Link})
		r.urls = append(r.urls, started.URL)
	}
	return nil
}

func (s httpServer) enableFaults(isEnabled bool) {
	s.Link = bench.Link{}
	if isEnabled {
		s.Link = s.faultyLink
	}
}

type sftpServer struct {
	// routes has an sshd for each site of clients. All serve the same directory.
	routes       []*bench.SSHServer
	faultyConfig sshtest.ProxyConfig
	hasFaults    bool
}

func (r *recorder) startSFTPServers() error {
	for index := range r.ServerCount {
		server, siteURLs := &sftpServer{faultyConfig: r.newProxyConfig(index)}, []*[]string{&r.urls}
		if r.hasFeature(featurePartitions) {
			siteURLs = append(siteURLs, &r.secondSiteURLs)
		}
		for _, urls := range siteURLs {
			route, err := r.environment.StartSSHServer([]string{"MaxStartups 1000"}, sshtest.ProxyConfig{})
			if err != nil {
				return err
			}
			server.routes, *urls = append(server.routes, route), append(*urls, route.GetURL(r.getServerRoot(index)))
		}
		r.servers = append(r.servers, server)
	}
	return nil
}

// newProxyConfig returns the link to a server during the load. Each of its faults is recorded.
func (r *recorder) newProxyConfig(index int) sshtest.ProxyConfig {
	return sshtest.ProxyConfig{
		RoundTripTime: r.Link.Latency,
		Bandwidth:     r.Link.Bandwidth,
		Seed:          r.Seed + uint64(index)<<32,
		Faults: []sshtest.Fault{
			sshtest.FaultReset, sshtest.FaultHalfClose, sshtest.FaultHold, sshtest.FaultBlackHole,
		},
		FaultRate:    r.ConnectionFaultRate,
		HoldDuration: r.Link.Stall,
		OnFault: func(fault sshtest.Fault) {
			now := time.Now()
			r.writer.Write(&history.Operation{
				ID: r.generateName(), Kind: history.KindConnection, Servers: []int{index}, Fault: string(fault),
				Start: now, End: now,
			})
		},
	}
}

func (s *sftpServer) enableFaults(isEnabled bool) { s.hasFaults = isEnabled }

func (s *sftpServer) visitRoutes(visit func(*bench.SSHServer) error) (err error) {
	for _, route := range s.routes {
		err = errors.Join(err, visit(route))
	}
	return err
}

func (s *sftpServer) Pause() error  { return s.visitRoutes((*bench.SSHServer).Pause) }
func (s *sftpServer) Resume() error { return s.visitRoutes((*bench.SSHServer).Resume) }

func (s *sftpServer) Stop() {
	for _, route := range s.routes {
		route.Stop()
	}
}

func (s *sftpServer) Restart(ctx context.Context) error {
	return s.visitRoutes(func(route *bench.SSHServer) error {
		route.Link = sshtest.ProxyConfig{}
		if s.hasFaults {
			s.faultyConfig.Seed++
			route.Link = s.faultyConfig
		}
		return route.Restart(ctx)
	})
}
