package sshconn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

const (
	// agentTimeout leaves time to confirm a signature on a hardware token.
	agentTimeout = time.Minute
	// agentListTimeout is the time for which ssh-agent may delay a login that has a usable key file.
	agentListTimeout = 2 * time.Second
)

// agentConnection is a socket or a named pipe.
type agentConnection interface {
	io.ReadWriteCloser
	SetDeadline(time.Time) error
}

// keySet holds the keys for one host.
type keySet struct {
	// signers lacks the keys of an agent that has not answered within agentListTimeout.
	signers []ssh.Signer
	// waitForAgent returns the keys of the agent, and loadAllSigners the result of loadSigners with those.
	waitForAgent, loadAllSigners func() []ssh.Signer
}

// loadKeys returns the keys of config. The agent is used until ctx is done.
func loadKeys(ctx context.Context, config *hostConfig) (*keySet, error) {
	var agentSigners []ssh.Signer
	listed := make(chan struct{})
	go func() {
		defer close(listed)
		agentSigners = loadAgentSigners(ctx, config.agentSocketPath)
	}()
	keys := &keySet{waitForAgent: func() []ssh.Signer {
		<-listed
		return agentSigners
	}}
	loadAll := sync.OnceValues(func() ([]ssh.Signer, error) { return loadSigners(config, keys.waitForAgent()) })
	keys.loadAllSigners = func() []ssh.Signer {
		signers, _ := loadAll() // loadKeys has reported that there is no key
		return signers
	}
	var err error
	select {
	case <-listed:
	case <-time.After(agentListTimeout):
		if keys.signers, err = loadSigners(config, nil); err == nil {
			return keys, nil
		}
	}
	keys.signers, err = loadAll()
	return keys, err
}

// loadSigners returns the keys to offer, the most specific first, because each refused key costs a
// round trip and counts toward the server's MaxAuthTries.
func loadSigners(config *hostConfig, agentSigners []ssh.Signer) ([]ssh.Signer, error) {
	var signers []ssh.Signer
	var problems, missingPaths []string
	for _, keyPath := range config.keyPaths {
		signer, err := loadKeyFile(keyPath, agentSigners)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			missingPaths = append(missingPaths, keyPath)
		case err != nil:
			problems = append(problems, err.Error())
		default:
			signers = append(signers, loadCertificates([]string{keyPath + "-cert.pub"}, []ssh.Signer{signer})...)
			signers = append(signers, signer)
		}
	}
	signers = append(loadCertificates(config.certificatePaths, slices.Concat(signers, agentSigners)), signers...)
	for _, signer := range agentSigners {
		if !config.identitiesOnly && findSigner(signers, signer.PublicKey()) == nil {
			signers = append(signers, signer)
		}
	}
	if len(signers) > 0 {
		return signers, nil
	}
	if len(missingPaths) > 0 {
		problems = append(problems, "no such file: "+strings.Join(missingPaths, ", "))
	}
	problems = append(problems, "set BKV_SSH_KEY to a private key file, or add a key to ssh-agent with ssh-add")
	return nil, newRejection("no usable SSH key: %s", strings.Join(problems, "; "))
}

// loadCertificates returns a signer for each certificate file whose key is among signers.
func loadCertificates(certificatePaths []string, signers []ssh.Signer) (certificateSigners []ssh.Signer) {
	for _, certificatePath := range certificatePaths {
		certificate, isCertificate := loadPublicKey(certificatePath).(*ssh.Certificate)
		if !isCertificate {
			continue
		}
		signer := findSigner(signers, certificate.Key)
		if signer == nil {
			continue
		}
		if certificateSigner, err := ssh.NewCertSigner(certificate, signer); err == nil {
			certificateSigners = append(certificateSigners, certificateSigner)
		}
	}
	return certificateSigners
}

// loadAgentSigners returns nothing if no agent answers, as OpenSSH does.
func loadAgentSigners(ctx context.Context, socketPath string) []ssh.Signer {
	if socketPath == "" {
		return nil
	}
	connection, err := dialAgent(ctx, socketPath)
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

func isSameKey(left, right ssh.PublicKey) bool { return bytes.Equal(left.Marshal(), right.Marshal()) }

func findSigner(signers []ssh.Signer, publicKey ssh.PublicKey) ssh.Signer {
	for _, signer := range signers {
		if publicKey != nil && isSameKey(signer.PublicKey(), publicKey) {
			return signer
		}
	}
	return nil
}
