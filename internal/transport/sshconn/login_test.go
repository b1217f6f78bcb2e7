package sshconn

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// testAgent lists its keys once mayList is closed, and refuses to sign with refusedKey.
type testAgent struct {
	agent.Agent
	mayList    chan struct{}
	refusedKey ssh.PublicKey
}

func (a testAgent) List() ([]*agent.Key, error) {
	if a.mayList != nil {
		<-a.mayList
	}
	return a.Agent.List()
}

func (a testAgent) Sign(key ssh.PublicKey, data []byte) (*ssh.Signature, error) {
	if a.refusedKey != nil && isSameKey(key, a.refusedKey) {
		return nil, errors.New("the user has declined")
	}
	return a.Agent.Sign(key, data)
}

// startAgent serves served with unauthorizedCount new keys, followed by those in keyPaths.
func (f *fixture) startAgent(served testAgent, unauthorizedCount int, keyPaths ...string) {
	served.Agent = agent.NewKeyring()
	for range unauthorizedCount {
		_, privateKey, err := ed25519.GenerateKey(nil)
		MustSucceed(f.t, errors.Join(err, served.Add(agent.AddedKey{PrivateKey: privateKey})))
	}
	for _, keyPath := range keyPaths {
		privateKey, err := ssh.ParseRawPrivateKey([]byte(f.readFile(keyPath)))
		MustSucceed(f.t, errors.Join(err, served.Add(agent.AddedKey{PrivateKey: privateKey})))
	}
	directory, err := os.MkdirTemp("", "agent") // the path of a socket must be short
	MustSucceed(f.t, err)
	listener, err := net.Listen("unix", filepath.Join(directory, "socket"))
	MustSucceed(f.t, err)
	f.t.Cleanup(func() { MustSucceed(f.t, errors.Join(listener.Close(), os.RemoveAll(directory))) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = agent.ServeAgent(served, connection) // It ends when the client disconnects.
			connection.Close()
		}
	}()
	f.t.Setenv("SSH_AUTH_SOCK", listener.Addr().String())
}

func (f *fixture) writeUnauthorizedKeys(names ...string) {
	for _, name := range names {
		_, err := sshtest.WriteKey(filepath.Join(f.sshDirectory, name))
		MustSucceed(f.t, err)
	}
}

func TestStoppedAgentDoesNotBlockAKeyFile(t *testing.T) {
	f := newFixture(t)
	mayList := make(chan struct{})
	defer close(mayList)
	f.startAgent(testAgent{mayList: mayList}, 0)
	ctx, cancel := context.WithTimeout(t.Context(), agentTimeout/2)
	defer cancel()
	MustSucceed(t, dialTarget(ctx, f.target, transport.Options{SSHKeyPath: f.KeyPath}, func(transport.Signal) {}))
}

func TestKeyOfASlowAgentFollowsAnUnauthorizedKeyFile(t *testing.T) {
	f := newFixture(t)
	f.writeUnauthorizedKeys("id_ed25519")
	mayList := make(chan struct{})
	f.startAgent(testAgent{mayList: mayList}, 0, f.KeyPath)
	route, err := ResolveRoute(t.Context(), f.target, transport.Options{})
	close(mayList)
	MustSucceed(t, err)
	defer route.Close()
	_, err = route.Dial(t.Context(), func(transport.Signal) {})
	MustSucceed(t, err)
}

func TestEitherKeyOrderLogsInWithinMaxAuthTries(t *testing.T) {
	f := newFixture(t, "MaxAuthTries 3")
	f.writeFile("id_ed25519", f.readFile(f.KeyPath))
	f.startAgent(testAgent{}, 8)
	MustSucceed(t, f.connectTo(f.target, transport.Options{}))

	var config string
	for index := range 7 {
		f.writeUnauthorizedKeys(fmt.Sprint("key", index))
		config += fmt.Sprintf("IdentityFile ~/.ssh/key%d\n", index)
	}
	f.writeFile("config", config)
	ExpectError(t, f.connectTo(f.target, transport.Options{}), transport.ErrRejected, "none of 6 SSH keys")
	f.startAgent(testAgent{}, 2, f.KeyPath)
	MustSucceed(t, f.connectTo(f.target, transport.Options{}))
}

func TestRefusedSignatureSkipsOnlyThatKey(t *testing.T) {
	authority, authorityPath := mustGenerateKey(t)
	MustSucceed(t, os.WriteFile(authorityPath+".pub", ssh.MarshalAuthorizedKey(authority.PublicKey()), 0o600))
	f := newFixture(t, "TrustedUserCAKeys "+authorityPath+".pub")
	authorized, err := loadKeyFile(f.KeyPath, nil)
	MustSucceed(t, err)
	f.startAgent(testAgent{refusedKey: authorized.PublicKey()}, 0, f.KeyPath)
	ExpectError(t, f.connectTo(f.target, transport.Options{}), transport.ErrRejected, "ssh-agent refused to sign")

	refused, refusedPath := mustGenerateKey(t)
	f.writeFile("config", "CertificateFile "+mustWriteCertificate(t, authority, refused.PublicKey(), ssh.UserCert, f.User))
	f.startAgent(testAgent{refusedKey: refused.PublicKey()}, 0, refusedPath, f.KeyPath)
	MustSucceed(t, f.connectTo(f.target, transport.Options{}))
}

// OpenSSH expands the same tokens in ControlPath, and prints the result.
func TestTokensAreExpandedAsByOpenSSH(t *testing.T) {
	f := newFixture(t)
	t.Setenv("LAB_NAME", "lab 17")
	account, err := user.Current()
	MustSucceed(t, err)
	for _, text := range []string{"/%L-%l-%i-%k", "/%%h-%h-%n-%p-%r-%u", "/%C", "/${LAB_NAME}", "~" + account.Username + "/key"} {
		f.writeFile("config", fmt.Sprintf("HostName store.example\nPort 2222\nUser lab\nProxyJump gateway\nIdentityFile %s\nControlPath %[1]s\n", text))
		output, err := exec.Command("ssh", "-G", "-T", "-F", filepath.Join(f.sshDirectory, "config"), "s1").Output()
		MustSucceed(t, err)
		config, err := resolveHostConfig(t.Context(), Target{Host: "s1"}, transport.Options{})
		MustSucceed(t, err)
		if !strings.Contains(string(output), "\ncontrolpath "+config.keyPaths[0]+"\n") {
			t.Errorf("%s became %s, which differs from the controlpath in:\n%s", text, config.keyPaths[0], output)
		}
	}
}

func TestDollarSignInAKeyPathAndTokensInProxyJump(t *testing.T) {
	f := newFixture(t)
	f.writeFile("key-$lab", f.readFile(f.KeyPath))
	f.writeFile("key", f.readFile(f.KeyPath))
	for _, keyPath := range []string{"~/.ssh/key-$lab", "$HOME/.ssh/key"} {
		f.writeFile("config", fmt.Sprintf("Host inner\n ProxyJump %%r@%%h\nHost *\n HostName %s\n Port %s\n User %s\n IdentityFile %s\n",
			f.target.Host, f.target.Port, f.User, keyPath))
		MustSucceed(t, f.connectTo(Target{Host: "inner"}, transport.Options{}))
	}
}
