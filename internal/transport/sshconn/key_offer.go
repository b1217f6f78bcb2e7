package sshconn

import (
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
)

// keyOffer offers the keys of one login. Each is an authentication method of its own, because package ssh ends a method
// at its first failed signature.
type keyOffer struct {
	*keySet
	offered []ssh.Signer
	// prefersAgent puts the keys of ssh-agent first, as OpenSSH does.
	prefersAgent bool
}

// selectNextKey is an ssh.ClientAuthCallback.
func (o *keyOffer) selectNextKey(state *ssh.ClientAuthContext) (method ssh.AuthMethod, _ error) {
	if slices.Contains(state.AllowedMethods, "publickey") {
		if signer := o.findNextSigner(); signer != nil {
			o.offered, method = append(o.offered, signer), ssh.PublicKeys(signer)
		}
	}
	return method, nil
}

// findNextSigner returns nil if every key has been offered. It waits for ssh-agent only after the other keys.
func (o *keyOffer) findNextSigner() ssh.Signer {
	if o.prefersAgent {
		for _, signer := range o.loadAllSigners() {
			if findSigner(o.waitForAgent(), signer.PublicKey()) != nil && !o.wasOffered(signer) {
				return signer
			}
		}
	}
	isNew := func(signer ssh.Signer) bool { return !o.wasOffered(signer) }
	signers := o.signers
	if !slices.ContainsFunc(signers, isNew) {
		signers = o.loadAllSigners()
	}
	if index := slices.IndexFunc(signers, isNew); index >= 0 {
		return signers[index]
	}
	return nil
}

func (o *keyOffer) wasOffered(signer ssh.Signer) bool {
	return findSigner(o.offered, signer.PublicKey()) != nil
}

// isAttemptLimitError reports whether the server (MaxAuthTries) or package ssh has ended a login after too many keys.
// Package ssh has no error value for either.
func isAttemptLimitError(err error) bool {
	return err != nil && strings.Contains(strings.ToLower(err.Error()), "too many authentication")
}
