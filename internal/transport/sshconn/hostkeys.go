package sshconn

import (
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/knownhosts"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// configureHostKeys makes clientConfig accept only the keys that known_hosts lists for the host.
func configureHostKeys(clientConfig *ssh.ClientConfig, config *hostConfig) error {
	existingPaths := slices.DeleteFunc(slices.Clone(config.knownHostsPaths), func(filePath string) bool {
		_, err := os.Stat(filePath)
		return err != nil
	})
	callback, err := knownhosts.New(existingPaths...)
	if err != nil {
		return failure.Errorf(transport.ErrRejected, "read the known hosts: %w", err)
	}
	checkKey := func(key ssh.PublicKey) error { return callback(config.hostKeyAddress, &net.TCPAddr{}, key) }

	// The error for a key that no host has lists the keys of this host.
	placeholderKey, err := ssh.NewPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	if err != nil {
		return err
	}
	mismatch := &knownhosts.KeyError{}
	errors.As(checkKey(placeholderKey), &mismatch)
	knownKeys := mismatch.Want

	clientConfig.HostKeyAlgorithms = getHostKeyAlgorithms(knownKeys)
	clientConfig.HostKeyCallback = func(_ string, _ net.Addr, key ssh.PublicKey) error {
		err := checkKey(key)
		hostName := knownhosts.Normalize(config.hostKeyAddress)
		switch {
		case err == nil:
			return nil
		case len(knownKeys) == 0:
			return failure.Errorf(transport.ErrRejected, "unknown host key %s for %s; verify the fingerprint, then add the key to %s "+
				"by connecting once with sftp, or with ssh-keyscan", ssh.FingerprintSHA256(key), hostName, config.knownHostsPaths[0])
		}
		return failure.Errorf(transport.ErrRejected, "host key %s of %s is not accepted by %s, line %d (%w); "+
			"if the server was replaced, verify the fingerprint and update that line",
			ssh.FingerprintSHA256(key), hostName, knownKeys[0].Filename, knownKeys[0].Line, err)
	}
	return nil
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
