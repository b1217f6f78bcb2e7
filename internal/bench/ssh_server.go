package bench

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
)

// SSHServer is an sshd that clients reach through a proxy. Stopping or pausing the proxy affects the
// established sessions too, which are separate processes of sshd. It is not safe for concurrent use.
type SSHServer struct {
	// Link configures the proxy. A change takes effect at Restart.
	Link sshtest.ProxyConfig

	sshd     *sshtest.Server
	proxy    *sshtest.Proxy
	isPaused bool
}

// startSSHD starts an sshd, which runs until the environment is closed. The first call adds the
// credentials to Variables, so calls must not be concurrent.
func (e *Environment) startSSHD(config sshtest.Config) (*sshtest.Server, error) {
	config.Peer = e.firstSSHD
	sshd, err := sshtest.Start(config)
	if err != nil {
		return nil, err
	}
	e.AddCleanup(func() { sshd.Close() })
	if e.firstSSHD == nil {
		e.firstSSHD = sshd
		e.Variables = append(e.Variables, sshd.GetEnvironment()...)
	}
	return sshd, nil
}

// StartSSHServer starts an sshd with further lines of sshd_config(5), and its proxy. Calls must not be concurrent.
func (e *Environment) StartSSHServer(directives []string, link sshtest.ProxyConfig) (*SSHServer, error) {
	sshd, err := e.startSSHD(sshtest.Config{Directives: directives})
	if err != nil {
		return nil, err
	}
	proxy, err := sshd.StartProxy(link)
	if err != nil {
		return nil, err
	}
	s := &SSHServer{Link: link, sshd: sshd, proxy: proxy}
	e.AddCleanup(s.Stop)
	return s, nil
}

// GetAddress returns the HOST:PORT to which clients connect.
func (s *SSHServer) GetAddress() string { return s.proxy.Address }

// GetURL returns the sftp URL of an absolute directory.
func (s *SSHServer) GetURL(directory string) string { return s.proxy.GetURL(directory) }

// Stop resets every connection, and refuses new ones.
func (s *SSHServer) Stop() {
	if s.isPaused {
		s.proxy.KillConnections()
		_ = s.Resume() // It never fails.
	}
	s.proxy.Close()
}

// Restart stops the server, if it is running, and starts it again on the same port.
func (s *SSHServer) Restart(ctx context.Context) error {
	s.Stop()
	s.Link.ListenAddress = s.proxy.Address
	// An outgoing connection can occupy the port while the proxy is down.
	return WaitUntil(ctx, 90*time.Second, func() error {
		proxy, err := s.sshd.StartProxy(s.Link)
		if err == nil {
			s.proxy = proxy
		}
		return err
	})
}

// Pause holds the data of all connections. Like Resume, it returns an error only to match Server.
func (s *SSHServer) Pause() error {
	s.proxy.Pause()
	s.isPaused = true
	return nil
}

// Resume ends a Pause.
func (s *SSHServer) Resume() error {
	s.proxy.Resume()
	s.isPaused = false
	return nil
}

// MaxStartupsDirective lets an sshd accept all logins of a workload at once.
const MaxStartupsDirective = "MaxStartups 4000"

// GetSFTPDirectives configures an sshd that serves only SFTP, as docs/setup.md does but without its chroot.
func GetSFTPDirectives() []string {
	return []string{
		MaxStartupsDirective, "DisableForwarding yes", "ForceCommand internal-sftp -u 077", "ClientAliveInterval 20", "ClientAliveCountMax 2",
	}
}
