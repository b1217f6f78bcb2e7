package bench

import (
	"time"

	"github.com/cuvela/bkv/internal/bench/packetlink"
	"github.com/cuvela/bkv/internal/sshtest"
)

// SSHPairOptions configure StartSSHPair.
type SSHPairOptions struct {
	// OmitsCPUTime leaves SSHPair.GetCPUTime nil. Otherwise this process adopts orphans, which stay zombies until that is called.
	OmitsCPUTime bool
	// Roots are the directories to serve. The default is two new ones.
	Roots []string
	// PacketLink is the link to each server. If it is nil, a proxy with the settings of Proxy is.
	PacketLink *packetlink.Config
	Proxy      sshtest.ProxyConfig
}

// SSHPair is the OpenSSH servers of a workload, each behind its own link.
type SSHPair struct {
	// RootURLs has the sftp URL of each server's root.
	RootURLs []string
	// Either Hosts or ProxiedServers has an element for each server, depending on the kind of link.
	Hosts          []*packetlink.Host
	ProxiedServers []*SSHServer
	// GetCPUTime returns the cumulative CPU time of the servers.
	GetCPUTime func() time.Duration

	environment *Environment
}

// StartSSHPair starts servers that serve only SFTP, and run until the environment is closed.
func (e *Environment) StartSSHPair(options SSHPairOptions) (*SSHPair, error) {
	roots, err := e.CreateServerRoots(options.Roots)
	if err != nil {
		return nil, err
	}
	pair := &SSHPair{environment: e}
	if !options.OmitsCPUTime {
		if pair.GetCPUTime, err = startSSHDAccounting(); err != nil {
			return nil, err
		}
	}
	if options.PacketLink != nil {
		return pair, pair.startOnPacketLink(roots, *options.PacketLink)
	}
	return pair, pair.startBehindProxies(roots, options.Proxy)
}

func (p *SSHPair) startOnPacketLink(roots []string, config packetlink.Config) error {
	network := packetlink.NewNetwork(config)
	p.environment.AddCleanup(func() { p.environment.Printf("%v\n", network.Close()) })
	for index, root := range roots {
		host, err := network.AddHost()
		if err != nil {
			return err
		}
		p.Hosts = append(p.Hosts, host)
		url, err := p.StartSSHD(index, GetSFTPDirectives(), root)
		if err != nil {
			return err
		}
		p.RootURLs = append(p.RootURLs, url)
	}
	return nil
}

func (p *SSHPair) startBehindProxies(roots []string, config sshtest.ProxyConfig) error {
	for _, root := range roots {
		server, err := p.environment.StartSSHServer(GetSFTPDirectives(), config)
		if err != nil {
			return err
		}
		p.ProxiedServers = append(p.ProxiedServers, server)
		p.RootURLs = append(p.RootURLs, server.GetURL(root))
		config.Seed += 1 << 32
	}
	return nil
}

// StartSSHD starts an sshd with the delay and the rate of one server, and returns its sftp URL of directory.
func (p *SSHPair) StartSSHD(serverIndex int, directives []string, directory string) (url string, err error) {
	if len(p.Hosts) == 0 {
		link := p.ProxiedServers[serverIndex].Link
		server, err := p.environment.StartSSHServer(directives,
			sshtest.ProxyConfig{RoundTripTime: link.RoundTripTime, Bandwidth: link.Bandwidth})
		if err != nil {
			return "", err
		}
		return server.GetURL(directory), nil
	}
	host := p.Hosts[serverIndex]
	err = host.RunInNamespace(func() error {
		sshd, err := p.environment.startSSHD(sshtest.Config{ListenHost: host.Address, Directives: directives})
		if err == nil {
			url = sshd.GetURL(directory)
		}
		return err
	})
	return url, err
}
