package sshconn

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
)

// revocationListMagic starts OpenSSH's binary key revocation list (KRL).
const revocationListMagic = "SSHKRL\n\x00"

// checkRevocation applies RevokedHostKeys. As in OpenSSH, a file that cannot be read refuses every key.
func checkRevocation(ctx context.Context, listPaths []string, key ssh.PublicKey) error {
	for _, listPath := range listPaths {
		isRevoked, err := isKeyRevoked(ctx, listPath, key)
		if err != nil {
			return newRejection("cannot check the host key against RevokedHostKeys %s: %v", listPath, err)
		}
		if isRevoked {
			return newRejection("host key %s is revoked by %s", ssh.FingerprintSHA256(getPlainKey(key)), listPath)
		}
	}
	return nil
}

// isKeyRevoked looks up key in a binary revocation list, or in a file with one public key per line.
func isKeyRevoked(ctx context.Context, listPath string, key ssh.PublicKey) (bool, error) {
	content, err := os.ReadFile(listPath)
	if err != nil {
		return false, err
	}
	if bytes.HasPrefix(content, []byte(revocationListMagic)) {
		return queryRevocationList(ctx, listPath, key)
	}
	for lineIndex, line := range strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		revokedKey, _, _, _, err := ssh.ParseAuthorizedKey([]byte(line))
		if err != nil {
			return false, fmt.Errorf("line %d: %w", lineIndex+1, err)
		}
		isListed := func(trustedKey ssh.PublicKey) bool { return isSameKey(trustedKey, getPlainKey(revokedKey)) }
		if slices.ContainsFunc(listRevocableKeys(key), isListed) {
			return true, nil
		}
	}
	return false, nil
}

func queryRevocationList(ctx context.Context, listPath string, key ssh.PublicKey) (bool, error) {
	keyPath, err := writeTemporaryFile(ssh.MarshalAuthorizedKey(key))
	if err != nil {
		return false, err
	}
	defer os.Remove(keyPath)
	output, err := runOpenSSH(ctx, "ssh-keygen", "-Q", "-f", listPath, keyPath)
	if strings.HasSuffix(strings.TrimSpace(output), "REVOKED") {
		return true, nil
	}
	return false, err
}

// listRevocableKeys returns key or, for a certificate, the certified key and the authority's.
func listRevocableKeys(key ssh.PublicKey) []ssh.PublicKey {
	if certificate, isCertificate := key.(*ssh.Certificate); isCertificate {
		return []ssh.PublicKey{certificate.Key, certificate.SignatureKey}
	}
	return []ssh.PublicKey{key}
}

// getPlainKey returns key without its certificate, if it has one.
func getPlainKey(key ssh.PublicKey) ssh.PublicKey { return listRevocableKeys(key)[0] }
