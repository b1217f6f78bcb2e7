package sshconn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// agentTimeout leaves time to confirm a signature on a hardware token.
const agentTimeout = time.Minute

// loadSigners returns the keys to offer, the most specific first, because each refused key costs a
// round trip and counts toward the server's MaxAuthTries. The agent is used until ctx is done.
func loadSigners(ctx context.Context, config *hostConfig) ([]ssh.Signer, error) {
	agentSigners := loadAgentSigners(ctx, config.agentSocketPath)
	var signers []ssh.Signer
	var problems []string
	for _, keyPath := range config.keyPaths {
		signer, err := loadKeyFile(keyPath, agentSigners)
		if err != nil {
			if !config.hasDefaultKeyPaths || !errors.Is(err, fs.ErrNotExist) {
				problems = append(problems, err.Error())
			}
			continue
		}
		if certificate, isCertificate := loadPublicKey(keyPath + "-cert.pub").(*ssh.Certificate); isCertificate {
			if certificateSigner, err := ssh.NewCertSigner(certificate, signer); err == nil {
				signers = append(signers, certificateSigner)
			}
		}
		signers = append(signers, signer)
	}
	if !config.identitiesOnly {
		agentSigners = slices.DeleteFunc(agentSigners, func(signer ssh.Signer) bool { return findSigner(signers, signer.PublicKey()) != nil })
		signers = append(signers, agentSigners...)
	}
	if len(signers) == 0 {
		problems = append(problems, "set BKV_SSH_KEY to a private key file, or add a key to ssh-agent with ssh-add")
		return nil, failure.Errorf(transport.ErrRejected, "no usable SSH key: %s", strings.Join(problems, "; "))
	}
	return signers, nil
}

// loadAgentSigners returns nothing if no agent answers, as OpenSSH does.
func loadAgentSigners(ctx context.Context, socketPath string) []ssh.Signer {
	if socketPath == "" {
		return nil
	}
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if connection.SetDeadline(time.Now().Add(agentTimeout)) != nil {
		return nil
	}
	signers, _ := agent.NewClient(connection).Signers()
	return signers
}

// loadKeyFile returns the key in keyPath, or the agent's copy if the file is encrypted or unsupported.
func loadKeyFile(keyPath string, agentSigners []ssh.Signer) (ssh.Signer, error) {
	text, err := os.ReadFile(keyPath)
	if err != nil {
		return nil, err
	}
	signer, err := ssh.ParsePrivateKey(text)
	if err == nil {
		return signer, nil
	}
	publicKeys := []ssh.PublicKey{loadPublicKey(keyPath + ".pub"), loadPublicKey(keyPath)}
	var encrypted *ssh.PassphraseMissingError
	if errors.As(err, &encrypted) {
		publicKeys = append(publicKeys, encrypted.PublicKey)
	}
	for _, publicKey := range publicKeys {
		if signer := findSigner(agentSigners, publicKey); signer != nil {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%s: %w", keyPath, err)
}

// loadPublicKey returns nil unless the file contains a public key.
func loadPublicKey(keyPath string) ssh.PublicKey {
	text, err := os.ReadFile(keyPath)
	if err != nil {
		return nil
	}
	publicKey, _, _, _, _ := ssh.ParseAuthorizedKey(text)
	return publicKey
}

func findSigner(signers []ssh.Signer, publicKey ssh.PublicKey) ssh.Signer {
	for _, signer := range signers {
		if publicKey != nil && bytes.Equal(signer.PublicKey().Marshal(), publicKey.Marshal()) {
			return signer
		}
	}
	return nil
}
