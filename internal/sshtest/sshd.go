// Package sshtest runs a real OpenSSH server on a loopback port, for tests and benchmarks. The
// server accepts one generated key for the current user.
package sshtest

import (
	"cmp"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/knownhosts"

	"github.com/cuvela/bkv/internal/transport"
)

// ErrNoSSHD means that the OpenSSH server is not installed.
var ErrNoSSHD = errors.New("sshd is not installed (Debian: apt-get install openssh-server)")

// Config configures a server. The zero value is OpenSSH's defaults with internal-sftp.
type Config struct {
	// Subsystem is the command of the SFTP subsystem, or "none".
	Subsystem string
	// Directives are lines of sshd_config(5) that take precedence, such as "MaxStartups 1000".
	Directives []string
	// Peer, if not nil, is a server whose client key and known_hosts file this server shares.
	Peer *Server
	// ListenHost is the IP address on which the server takes a free port. The default is 127.0.0.1.
	ListenHost string
}

// Endpoint is an address of the server, with the files that a client needs.
type Endpoint struct {
	Address, User, KeyPath, KnownHostsPath string
}

// GetURL returns the sftp URL of an absolute directory.
func (e Endpoint) GetURL(directory string) string {
	return (&url.URL{Scheme: "sftp", User: url.User(e.User), Host: e.Address, Path: filepath.ToSlash(directory)}).String()
}

// GetOptions returns the transport options that select the key and the host key.
func (e Endpoint) GetOptions() transport.Options {
	return transport.Options{SSHKeyPath: e.KeyPath, KnownHostsPath: e.KnownHostsPath}
}

// GetEnvironment returns the same as environment variables, for bkv and for git.
func (e Endpoint) GetEnvironment() []string {
	quote := func(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
	return []string{"BKV_SSH_KEY=" + e.KeyPath, "BKV_KNOWN_HOSTS=" + e.KnownHostsPath,
		"GIT_SSH_COMMAND=ssh -F /dev/null -o BatchMode=yes -o IdentitiesOnly=yes -i " + quote(e.KeyPath) +
			" -o " + quote(`UserKnownHostsFile="`+e.KnownHostsPath+`"`)}
}

// Server is a running sshd.
type Server struct {
	Endpoint
	// HostKey is the server's public key.
	HostKey ssh.PublicKey

	clientKey ssh.PublicKey
	directory string
	command   *exec.Cmd
	exited    chan struct{}
}

// FindSSHD returns the absolute path of sshd, or ErrNoSSHD.
func FindSSHD() (string, error) {
	for _, name := range []string{"sshd", "/usr/sbin/sshd"} {
		if executable, err := exec.LookPath(name); err == nil {
			return filepath.Abs(executable)
		}
	}
	return "", ErrNoSSHD
}

// hasSourcePenalties reports whether sshd knows the PerSourcePenalties directive of OpenSSH 9.8.
var hasSourcePenalties = sync.OnceValue(func() bool {
	executable, err := FindSSHD()
	return err == nil && exec.Command(executable, "-G", "-f", os.DevNull, "-o", "PerSourcePenalties=no").Run() == nil
})

// WriteKey writes a new private key to keyPath, and returns its public key.
func WriteKey(keyPath string) (ssh.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	block, err := ssh.MarshalPrivateKey(privateKey, "")
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(keyPath, pem.EncodeToMemory(block), 0o600); err != nil {
		return nil, err
	}
	return ssh.NewPublicKey(publicKey)
}

// Start starts sshd, and returns once it accepts connections.
func Start(config Config) (*Server, error) {
	executable, err := FindSSHD()
	if err != nil {
		return nil, err
	}
	currentUser, err := user.Current()
	if err != nil {
		return nil, err
	}
	if os.Geteuid() == 0 {
		// Debian's sshd needs this directory for privilege separation, and reports it if it is missing.
		_ = os.MkdirAll("/run/sshd", 0o755)
	}
	directory, err := os.MkdirTemp("", "bkv-sshd-")
	if err != nil {
		return nil, err
	}
	s := &Server{directory: directory, Endpoint: Endpoint{
		User: currentUser.Username, KeyPath: filepath.Join(directory, "client_key"), KnownHostsPath: filepath.Join(directory, "known_hosts"),
	}}
	if hasSourcePenalties() { // They would block all clients of a test after a few of its faults.
		config.Directives = append(slices.Clone(config.Directives), "PerSourcePenalties no")
	}
	if err = s.writeFiles(config); err == nil {
		// Another process can take the port between its selection and sshd's bind.
		for range 3 {
			if err = s.startProcess(executable, cmp.Or(config.ListenHost, "127.0.0.1")); err == nil {
				return s, nil
			}
		}
	}
	return nil, errors.Join(err, os.RemoveAll(directory))
}

func (s *Server) getPath(name string) string { return filepath.Join(s.directory, name) }

// GetAuthorizedKeysPath returns the file that authorizes the client key.
func (s *Server) GetAuthorizedKeysPath() string { return s.getPath("authorized_keys") }

func (s *Server) writeFiles(config Config) (err error) {
	if config.Peer != nil {
		s.Endpoint = config.Peer.Endpoint // startProcess replaces the address.
		s.clientKey = config.Peer.clientKey
	} else if s.clientKey, err = WriteKey(s.KeyPath); err != nil {
		return err
	}
	if s.HostKey, err = WriteKey(s.getPath("host_key")); err != nil {
		return err
	}
	directives := append([]string{}, config.Directives...)
	directives = append(directives,
		fmt.Sprintf("HostKey %q", s.getPath("host_key")),
		fmt.Sprintf("AuthorizedKeysFile %q", s.GetAuthorizedKeysPath()),
		"PidFile none", "StrictModes no", "UsePAM no", "PasswordAuthentication no", "KbdInteractiveAuthentication no")
	switch config.Subsystem {
	case "":
		directives = append(directives, "Subsystem sftp internal-sftp")
	case "none":
	default:
		// sshd runs the command in the user's shell. Another HOME keeps that from reading the user's startup files.
		directives = append(directives, "Subsystem sftp "+config.Subsystem, fmt.Sprintf("SetEnv %q", "HOME="+s.getPath(".")))
	}
	return errors.Join(os.WriteFile(s.GetAuthorizedKeysPath(), ssh.MarshalAuthorizedKey(s.clientKey), 0o600),
		os.WriteFile(s.getPath("sshd_config"), []byte(strings.Join(directives, "\n")+"\n"), 0o600))
}

func (s *Server) startProcess(executable, listenHost string) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(listenHost, "0"))
	if err != nil {
		return err
	}
	s.Address = listener.Addr().String()
	listener.Close()
	logPath := s.getPath("log")
	if err := os.WriteFile(logPath, nil, 0o600); err != nil {
		return err
	}
	command := exec.Command(executable, "-D", "-f", s.getPath("sshd_config"), "-E", logPath, "-o", "ListenAddress="+s.Address)
	endWithParent(command)
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	s.command, s.exited = command, exited
	go func() {
		_ = command.Wait() // The log has the reason.
		close(exited)
	}()
	timeout := time.After(20 * time.Second)
	for {
		select {
		case <-timeout:
			s.stopProcess()
		case <-exited:
			return fmt.Errorf("sshd did not start: %s", s.ReadLog())
		case <-time.After(2 * time.Millisecond):
			if strings.Contains(s.ReadLog(), "Server listening") {
				return s.addKnownHost(s.Address)
			}
		}
	}
}

// ReadLog returns what sshd has logged.
func (s *Server) ReadLog() string {
	text, _ := os.ReadFile(s.getPath("log")) // startProcess has created the file.
	return string(text)
}

func (s *Server) addKnownHost(address string) error {
	file, err := os.OpenFile(s.KnownHostsPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, knownhosts.Line([]string{address}, s.HostKey))
	return errors.Join(err, file.Close())
}

func (s *Server) stopProcess() {
	_ = s.command.Process.Kill() // It fails only if sshd has exited.
	<-s.exited
}

// Close stops the listener and deletes the keys. An established session ends with its connection.
func (s *Server) Close() error {
	s.stopProcess()
	return os.RemoveAll(s.directory)
}

// TestingT is the part of testing.TB that MustStart uses.
type TestingT interface {
	Helper()
	Cleanup(func())
	Skipf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
}

// MustStart starts a server for the duration of a test. Without sshd it skips the test, or fails
// it if BKV_TEST_REQUIRE_SSHD is 1.
func MustStart(t TestingT, config Config) *Server {
	t.Helper()
	server, err := Start(config)
	if errors.Is(err, ErrNoSSHD) && os.Getenv("BKV_TEST_REQUIRE_SSHD") != "1" {
		t.Skipf("skipping the SFTP test: %v", err)
	}
	if err != nil {
		t.Fatalf("start sshd: %v", err)
	}
	t.Cleanup(func() { server.Close() })
	return server
}
