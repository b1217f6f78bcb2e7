package sshconn

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/knownhosts"
)

// hostKeyChecker applies the known_hosts files to one server.
type hostKeyChecker struct {
	config   *hostConfig
	callback ssh.HostKeyCallback
}

// configureHostKeys makes clientConfig accept only the unrevoked keys that known_hosts lists for the host.
func configureHostKeys(ctx context.Context, clientConfig *ssh.ClientConfig, config *hostConfig) error {
	existingPaths := slices.DeleteFunc(slices.Clone(config.knownHostsPaths), func(filePath string) bool {
		_, err := os.Stat(filePath)
		return err != nil
	})
	callback, err := knownhosts.New(existingPaths...)
	if err != nil {
		return newRejection("read the known hosts: %v", err)
	}
	checker := hostKeyChecker{config: config, callback: callback}
	_, authorities := checker.findEntries(true)
	_, plainKeys := checker.findEntries(false)
	clientConfig.HostKeyAlgorithms = getHostKeyAlgorithms(append(authorities, plainKeys...))
	clientConfig.HostKeyCallback = func(_ string, _ net.Addr, key ssh.PublicKey) error {
		if err := checkRevocation(ctx, config.revokedKeysPaths, key); err != nil {
			return err
		}
		return checker.verifyKey(key)
	}
	return nil
}

func (c hostKeyChecker) checkKey(address string, key ssh.PublicKey) error {
	return c.callback(address, &net.TCPAddr{}, key)
}

// listEntries returns the certificate authorities, or else the plain keys, that are listed for address.
func (c hostKeyChecker) listEntries(address string, isAuthority bool) []knownhosts.KnownKey {
	// The error for a key that no host has lists the keys of this host.
	placeholderKey, _ := ssh.NewPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize)) // The size is valid.
	mismatch := &knownhosts.KeyError{}
	errors.As(c.checkKey(address, placeholderKey), &mismatch)
	return slices.DeleteFunc(mismatch.Want, func(known knownhosts.KnownKey) bool {
		return isAuthorityLine(known) != isAuthority
	})
}

// findEntries is listEntries for the server. As in OpenSSH, the entries without a port, such as
// "@cert-authority *", apply if there is none for the server's port.
func (c hostKeyChecker) findEntries(isAuthority bool) (address string, entries []knownhosts.KnownKey) {
	address = c.config.hostKeyAddress
	if entries = c.listEntries(address, isAuthority); len(entries) > 0 {
		return address, entries
	}
	host, _, _ := net.SplitHostPort(address)
	address = net.JoinHostPort(host, defaultPort)
	return address, c.listEntries(address, isAuthority)
}

// verifyKey accepts a valid certificate of a listed authority, or a listed key with any certificate.
func (c hostKeyChecker) verifyKey(key ssh.PublicKey) error {
	hostName := knownhosts.Normalize(c.config.hostKeyAddress)
	fingerprint := ssh.FingerprintSHA256(getPlainKey(key))
	for _, revocableKey := range listRevocableKeys(key) {
		err := c.checkKey(c.config.hostKeyAddress, revocableKey)
		if revocation, isRevoked := errors.AsType[*knownhosts.RevokedError](err); isRevoked {
			return newRejection("host key %s of %s is revoked by %s, line %d",
				fingerprint, hostName, revocation.Revoked.Filename, revocation.Revoked.Line)
		}
	}
	keyAddress, plainKeys := c.findEntries(false)
	if len(plainKeys) > 0 && c.checkKey(keyAddress, getPlainKey(key)) == nil {
		return nil
	}
	authorityAddress, authorities := c.findEntries(true)
	if _, isCertificate := key.(*ssh.Certificate); isCertificate && len(authorities) > 0 {
		if err := c.checkKey(authorityAddress, key); err != nil {
			return newRejection("the certificate for host key %s of %s is not accepted by %s, line %d: %v",
				fingerprint, hostName, authorities[0].Filename, authorities[0].Line, err)
		}
		return nil
	}
	if len(plainKeys) == 0 || keyAddress != c.config.hostKeyAddress {
		return newRejection("unknown host key %s for %s; verify the fingerprint, then add the key to %s "+
			"by connecting once with sftp, or with ssh-keyscan",
			fingerprint, hostName, cmp.Or(cmp.Or(c.config.knownHostsPaths...), "a UserKnownHostsFile"))
	}
	return newRejection("host key %s of %s is not accepted by %s, line %d; "+
		"if the server was replaced, verify the fingerprint and update that line",
		fingerprint, hostName, plainKeys[0].Filename, plainKeys[0].Line)
}

// getHostKeyAlgorithms puts the algorithms of knownKeys first. Otherwise a server with several keys
// could present one that is not listed.
func getHostKeyAlgorithms(knownKeys []knownhosts.KnownKey) []string {
	supported := ssh.SupportedAlgorithms().HostKeys
	var algorithms []string
	for _, known := range knownKeys {
		isAuthority := isAuthorityLine(known)
		for _, algorithm := range supported {
			isRSA := algorithm == ssh.KeyAlgoRSASHA256 || algorithm == ssh.KeyAlgoRSASHA512
			matches := algorithm == known.Key.Type() || isRSA && known.Key.Type() == ssh.KeyAlgoRSA
			if isAuthority {
				matches = strings.Contains(algorithm, "-cert-")
			}
			if matches && !slices.Contains(algorithms, algorithm) {
				algorithms = append(algorithms, algorithm)
			}
		}
	}
	// Ed25519 is what ssh would show for an unknown host.
	for _, algorithm := range append([]string{ssh.KeyAlgoED25519}, supported...) {
		if !slices.Contains(algorithms, algorithm) {
			algorithms = append(algorithms, algorithm)
		}
	}
	return algorithms
}

func isAuthorityLine(known knownhosts.KnownKey) bool {
	text, _ := os.ReadFile(known.Filename) // The file has just been parsed, and the result only orders algorithms.
	lines := strings.Split(string(text), "\n")
	return known.Line <= len(lines) && strings.HasPrefix(strings.TrimSpace(lines[known.Line-1]), "@cert-authority")
}
