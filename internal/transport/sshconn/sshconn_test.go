package sshconn

import (
	"context"
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/crypto/ssh/knownhosts"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// fixture is a server, and a home directory that knows its host key and has no private key.
type fixture struct {
	*sshtest.Server
	t            *testing.T
	sshDirectory string
	target       Target
}

func newFixture(t *testing.T, directives ...string) *fixture {
	f := &fixture{Server: sshtest.MustStart(t, sshtest.Config{Directives: directives}), t: t, sshDirectory: filepath.Join(t.TempDir(), ".ssh")}
	t.Setenv("HOME", filepath.Dir(f.sshDirectory))
	t.Setenv("SSH_AUTH_SOCK", "")
	MustSucceed(t, os.Mkdir(f.sshDirectory, 0o700))
	f.writeFile("known_hosts", f.readFile(f.KnownHostsPath))
	f.target.User = f.User
	f.target.Host, f.target.Port, _ = net.SplitHostPort(f.Address)
	return f
}

func (f *fixture) readFile(filePath string) string {
	text, err := os.ReadFile(filePath)
	MustSucceed(f.t, err)
	return string(text)
}

func (f *fixture) writeFile(name, text string) {
	MustSucceed(f.t, os.WriteFile(filepath.Join(f.sshDirectory, name), []byte(text), 0o600))
}

func (f *fixture) connectTo(target Target, options transport.Options) error {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	return dialTarget(ctx, target, options, func(transport.Signal) {})
}

func dialTarget(ctx context.Context, target Target, options transport.Options, onSignal func(transport.Signal)) error {
	route, err := ResolveRoute(ctx, target, options)
	if err != nil {
		return err
	}
	defer route.Close()
	_, err = route.Dial(ctx, onSignal)
	return err
}

func TestKeyFiles(t *testing.T) {
	f := newFixture(t)
	ExpectError(t, f.connectTo(f.target, transport.Options{}), transport.ErrRejected, "no usable SSH key")
	ExpectError(t, f.connectTo(f.target, transport.Options{SSHKeyPath: filepath.Join(f.sshDirectory, "absent")}), transport.ErrRejected, "absent")
	_, err := sshtest.WriteKey(filepath.Join(f.sshDirectory, "id_ed25519"))
	MustSucceed(t, err)
	ExpectError(t, f.connectTo(f.target, transport.Options{}), transport.ErrRejected, "authorized_keys")
	f.writeFile("id_rsa", f.readFile(f.KeyPath))
	MustSucceed(t, f.connectTo(f.target, transport.Options{}))
}

func TestAgentAndEncryptedKey(t *testing.T) {
	f := newFixture(t)
	privateKey, err := ssh.ParseRawPrivateKey([]byte(f.readFile(f.KeyPath)))
	MustSucceed(t, err)
	block, err := ssh.MarshalPrivateKeyWithPassphrase(privateKey, "", []byte("passphrase"))
	MustSucceed(t, err)
	f.writeFile("encrypted", string(pem.EncodeToMemory(block)))
	encryptedOptions := transport.Options{SSHKeyPath: filepath.Join(f.sshDirectory, "encrypted")}
	ExpectError(t, f.connectTo(f.target, encryptedOptions), transport.ErrRejected, "passphrase", "ssh-add")

	keyring := agent.NewKeyring()
	MustSucceed(t, keyring.Add(agent.AddedKey{PrivateKey: privateKey}))
	listener, err := net.Listen("unix", filepath.Join(f.sshDirectory, "agent"))
	MustSucceed(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = agent.ServeAgent(keyring, connection) // It ends when the client disconnects.
			connection.Close()
		}
	}()
	t.Setenv("SSH_AUTH_SOCK", listener.Addr().String())
	MustSucceed(t, f.connectTo(f.target, encryptedOptions))
	MustSucceed(t, f.connectTo(f.target, transport.Options{}))

	_, err = sshtest.WriteKey(filepath.Join(f.sshDirectory, "id_ed25519"))
	MustSucceed(t, err)
	identityWithAgent := f.getIdentity()
	t.Setenv("SSH_AUTH_SOCK", "")
	if f.getIdentity() == identityWithAgent {
		t.Error("the identity does not depend on the keys of ssh-agent")
	}
}

func TestHostKeysAreStrict(t *testing.T) {
	f := newFixture(t)
	options := transport.Options{SSHKeyPath: f.KeyPath}
	f.writeFile("config", "StrictHostKeyChecking no\n")
	otherKey, err := sshtest.WriteKey(filepath.Join(f.sshDirectory, "other"))
	MustSucceed(t, err)
	validLine := knownhosts.Line([]string{f.Address}, f.HostKey)
	for knownHosts, expectedText := range map[string]string{
		"": "unknown host key", knownhosts.Line([]string{f.Address}, otherKey): "line 1", validLine + "\n@revoked " + validLine: "revoked",
	} {
		f.writeFile("known_hosts", knownHosts)
		ExpectError(t, f.connectTo(f.target, options), transport.ErrRejected, expectedText, ssh.FingerprintSHA256(f.HostKey))
	}
	f.writeFile("known_hosts", knownhosts.HashHostname(knownhosts.Normalize(f.Address))+" "+string(ssh.MarshalAuthorizedKey(f.HostKey)))
	MustSucceed(t, f.connectTo(f.target, options))
}

func TestKnownKeyIsPreferredAmongSeveral(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "rsa")
	if output, err := exec.Command("ssh-keygen", "-q", "-t", "rsa", "-b", "2048", "-N", "", "-f", keyPath).CombinedOutput(); err != nil {
		t.Skipf("ssh-keygen: %v %s", err, output)
	}
	authority, err := loadKeyFile(keyPath, nil)
	MustSucceed(t, err)
	certificate := &ssh.Certificate{Key: authority.PublicKey(), CertType: ssh.HostCert, ValidPrincipals: []string{"127.0.0.1"}, ValidBefore: ssh.CertTimeInfinity}
	MustSucceed(t, certificate.SignCert(rand.Reader, authority))
	MustSucceed(t, os.WriteFile(keyPath+"-cert.pub", ssh.MarshalAuthorizedKey(certificate), 0o600))
	f := newFixture(t, "HostKey "+keyPath, "HostCertificate "+keyPath+"-cert.pub")
	for _, marker := range []string{"", "@cert-authority "} {
		f.writeFile("known_hosts", marker+knownhosts.Line([]string{f.Address}, authority.PublicKey()))
		MustSucceed(t, f.connectTo(f.target, transport.Options{SSHKeyPath: f.KeyPath}))
	}
}

func TestConfigFile(t *testing.T) {
	f := newFixture(t)
	f.writeFile("key for "+f.User, f.readFile(f.KeyPath))
	config := fmt.Sprintf(`Host inner
  ProxyJump lab,lab
Host cycle
  ProxyJump cycle
Host command
  ProxyCommand false
Host *
  HostName %s
  Port %s
  User %s
  IdentityFile "~/.ssh/key for %%r"
  UserKnownHostsFile %s
`, f.target.Host, f.target.Port, f.User, f.KnownHostsPath)
	for _, text := range []string{config, config + "Match exec false\n  Port 1\n"} {
		f.writeFile("config", text)
		MustSucceed(t, f.connectTo(Target{Host: "lab"}, transport.Options{}))
		MustSucceed(t, f.connectTo(Target{Host: "inner"}, transport.Options{}))
		ExpectError(t, f.connectTo(Target{Host: "cycle"}, transport.Options{}), transport.ErrRejected)
		ExpectError(t, f.connectTo(Target{Host: "command"}, transport.Options{}), transport.ErrRejected, "ProxyCommand")
	}
}
