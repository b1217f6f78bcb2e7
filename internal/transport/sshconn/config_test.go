package sshconn

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func formatKey(key ssh.PublicKey) string { return string(ssh.MarshalAuthorizedKey(key)) }

func mustGenerateKey(t *testing.T) (signer ssh.Signer, keyPath string) {
	keyPath = filepath.Join(t.TempDir(), "key")
	_, err := sshtest.WriteKey(keyPath)
	MustSucceed(t, err)
	signer, err = loadKeyFile(keyPath, nil)
	MustSucceed(t, err)
	return signer, keyPath
}

// mustWriteCertificate returns the path of a certificate for key.
func mustWriteCertificate(t *testing.T, authority ssh.Signer, key ssh.PublicKey, kind uint32, principal string) string {
	certificate := &ssh.Certificate{
		Key: key, CertType: kind, ValidPrincipals: []string{principal}, ValidBefore: ssh.CertTimeInfinity,
	}
	MustSucceed(t, certificate.SignCert(rand.Reader, authority))
	certificatePath := filepath.Join(t.TempDir(), "certificate")
	MustSucceed(t, os.WriteFile(certificatePath, ssh.MarshalAuthorizedKey(certificate), 0o600))
	return certificatePath
}

func TestConfigIsEvaluatedAsByOpenSSH(t *testing.T) {
	f := newFixture(t)
	f.writeFile("known hosts", f.readFile(f.KnownHostsPath))
	f.writeFile("included", "Port "+f.target.Port+"\n")
	variables := strings.NewReplacer("PORT", f.target.Port, "DIRECTORY", f.sshDirectory)
	// With the alias "unknown", the host key is refused.
	for name, text := range map[string]string{
		"second criterion":   "Match host s1 user alice\n HostKeyAlias unknown\nHost *\n Port PORT",
		"failing exec":       "Match host s1 exec false\n HostKeyAlias unknown\nHost *\n Port PORT",
		"question mark":      "Host s1?\n HostKeyAlias unknown\nHost *\n Port PORT",
		"host list":          "Match host s0,s1\n Port PORT",
		"resolved host name": "Host s1\n HostName 127.0.0.1\nMatch host 127.0.0.1\n Port PORT",
		"tabs and CRLF":      "Host\ts0\ts1\r\n\tPort=PORT\r",
		"include":            "Include DIRECTORY/inc*",
		"final pass":         "Match final\n Port PORT",
		"quoted known hosts": "Port PORT\nUserKnownHostsFile DIRECTORY/absent \"DIRECTORY/known hosts\"",
		"jump before command": "Port PORT\nHost s1\n ProxyJump gateway\nHost gateway\n ProxyCommand none\n" +
			"Host *\n ProxyCommand false",
	} {
		t.Run(name, func(t *testing.T) {
			f.writeFile("config", variables.Replace(text)+"\nHost *\n HostName 127.0.0.1\n")
			options := transport.Options{SSHKeyPath: f.KeyPath}
			config, err := resolveHostConfig(t.Context(), Target{Host: "s1"}, options)
			if err != nil || config.port != f.target.Port {
				t.Fatalf("configuration %+v, %v; expected port %s", config, err, f.target.Port)
			}
			MustSucceed(t, f.connectTo(Target{Host: "s1"}, options))
		})
	}
}

func TestConfigErrorsNameTheCause(t *testing.T) {
	f := newFixture(t)
	f.writeFile("config", "Port none\n")
	ExpectError(t, f.connectTo(f.target, f.GetOptions()), transport.ErrRejected, "config line 1")
	t.Setenv("PATH", t.TempDir())
	ExpectError(t, f.connectTo(f.target, f.GetOptions()), transport.ErrRejected, "install the OpenSSH client")
}

func TestOnlyUsedKeywordsNeedEvaluation(t *testing.T) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "config")
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "unused.conf"), []byte("SendEnv LANG\n"), 0o600))
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "used.conf"), []byte("RevokedHostKeys /a\n"), 0o600))
	for text, expected := range map[string]bool{
		"Host *\n# Port 22\n HashKnownHosts yes": false,
		"Include unused.conf absent/*":           false,
		"Host a\n\tPORT=2222":                    true,
		"\"User\" alice":                         true,
		"Include unused.conf used.conf":          true,
		"Include " + directory + "/*.conf":       true,
		"Include ~/other":                        true,
		"Include config":                         true,
	} {
		MustSucceed(t, os.WriteFile(configPath, []byte(text), 0o600))
		if actual := needsEvaluation(configPath, directory, 0); actual != expected {
			t.Errorf("needsEvaluation(%q) = %v", text, actual)
		}
	}
}

func TestCertificateFile(t *testing.T) {
	authority, authorityPath := mustGenerateKey(t)
	MustSucceed(t, os.WriteFile(authorityPath+".pub", ssh.MarshalAuthorizedKey(authority.PublicKey()), 0o600))
	f := newFixture(t, "TrustedUserCAKeys "+authorityPath+".pub")
	signer, keyPath := mustGenerateKey(t)
	options := transport.Options{SSHKeyPath: keyPath}
	ExpectError(t, f.connectTo(f.target, options), transport.ErrRejected, "authorized_keys")
	certificatePath := mustWriteCertificate(t, authority, signer.PublicKey(), ssh.UserCert, f.User)
	f.writeFile("config", "CertificateFile "+certificatePath)
	MustSucceed(t, f.connectTo(f.target, options))
}

func TestHostCertificateOnAnotherPort(t *testing.T) {
	authority, _ := mustGenerateKey(t)
	other, _ := mustGenerateKey(t)
	host, hostKeyPath := mustGenerateKey(t)
	certificatePath := mustWriteCertificate(t, authority, host.PublicKey(), ssh.HostCert, "127.0.0.1")
	f := newFixture(t, "HostKey "+hostKeyPath, "HostCertificate "+certificatePath)
	f.writeFile("config", "RevokedHostKeys "+filepath.Join(f.sshDirectory, "revoked"))
	variables := strings.NewReplacer(
		"AUTHORITY", formatKey(authority.PublicKey()), "OTHER", formatKey(other.PublicKey()),
		"HOST", formatKey(host.PublicKey()), "ADDRESS", "[127.0.0.1]:"+f.target.Port)
	for _, test := range []struct{ knownHosts, revokedKeys, expectedError string }{
		{knownHosts: "@cert-authority * AUTHORITY"},
		{knownHosts: "ADDRESS OTHER @cert-authority 127.* AUTHORITY"},
		{knownHosts: "ADDRESS HOST @cert-authority * OTHER"},
		{knownHosts: "@cert-authority * OTHER", expectedError: "certificate"},
		{knownHosts: "@cert-authority *.example.org AUTHORITY", expectedError: "unknown host key"},
		{knownHosts: "127.0.0.1 OTHER", expectedError: "unknown host key"},
		{knownHosts: "ADDRESS OTHER 127.0.0.1 HOST", expectedError: "line 1"},
		{knownHosts: "ADDRESS HOST @cert-authority * AUTHORITY @revoked * AUTHORITY", expectedError: "is revoked"},
		{knownHosts: "@cert-authority * AUTHORITY", revokedKeys: "AUTHORITY", expectedError: "is revoked"},
		{knownHosts: "@cert-authority * AUTHORITY", revokedKeys: "HOST", expectedError: "is revoked"},
	} {
		t.Run(test.knownHosts, func(t *testing.T) {
			f.writeFile("known_hosts", variables.Replace(test.knownHosts))
			f.writeFile("revoked", variables.Replace(test.revokedKeys))
			err := f.connectTo(f.target, transport.Options{SSHKeyPath: f.KeyPath})
			if test.expectedError == "" {
				MustSucceed(t, err)
			} else {
				ExpectError(t, err, transport.ErrRejected, test.expectedError)
			}
		})
	}
}

func TestRevokedHostKeys(t *testing.T) {
	f := newFixture(t)
	other, _ := mustGenerateKey(t)
	listPath := filepath.Join(f.sshDirectory, "key list")
	f.writeFile("config", "RevokedHostKeys \""+listPath+"\"\n")
	connectToServer := func() error { return f.connectTo(f.target, f.GetOptions()) }
	writeBinaryList := func(key ssh.PublicKey) {
		f.writeFile("input", formatKey(key))
		MustSucceed(t, exec.Command("ssh-keygen", "-k", "-f", listPath, filepath.Join(f.sshDirectory, "input")).Run())
	}

	ExpectError(t, connectToServer(), transport.ErrRejected, "RevokedHostKeys", "no such file")
	f.writeFile("key list", "# comment\nnot a key\n")
	ExpectError(t, connectToServer(), transport.ErrRejected, "RevokedHostKeys", "line 2")
	f.writeFile("key list", formatKey(other.PublicKey()))
	MustSucceed(t, connectToServer())
	f.writeFile("key list", formatKey(other.PublicKey())+formatKey(f.HostKey))
	ExpectError(t, connectToServer(), transport.ErrRejected, "is revoked", ssh.FingerprintSHA256(f.HostKey))
	writeBinaryList(other.PublicKey())
	MustSucceed(t, connectToServer())
	writeBinaryList(f.HostKey)
	ExpectError(t, connectToServer(), transport.ErrRejected, "is revoked")
}
