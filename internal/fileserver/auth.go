package fileserver

import (
	"crypto/sha256"
	"net/http"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
)

// tokenTable maps the digest of each token to whether it may write. A lookup by digest takes a time
// that reveals nothing about the tokens.
type tokenTable map[[sha256.Size]byte]bool

func newTokenTable(readWriteTokens, readOnlyTokens []string) (tokenTable, error) {
	table := tokenTable{}
	for _, token := range readOnlyTokens {
		table[sha256.Sum256([]byte(token))] = false
	}
	for _, token := range readWriteTokens {
		digest := sha256.Sum256([]byte(token))
		if canWrite, isKnown := table[digest]; isKnown && !canWrite {
			return nil, failure.Errorf(failure.ErrInvalid, "a token is both read-write and read-only; use different tokens")
		}
		table[digest] = true
	}
	if _, hasEmptyToken := table[sha256.Sum256(nil)]; hasEmptyToken {
		return nil, failure.Errorf(failure.ErrInvalid, "a token is empty")
	}
	return table, nil
}

// authorizeRequest returns nil if the request's token allows its method.
func (t tokenTable) authorizeRequest(request *http.Request) *refusal {
	if len(t) == 0 {
		return nil
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	canWrite, isKnown := t[sha256.Sum256([]byte(token))]
	if !isKnown || !strings.EqualFold(scheme, "Bearer") {
		return &refusal{http.StatusUnauthorized, "missing or unknown bearer token"}
	}
	if !canWrite && request.Method != http.MethodGet {
		return &refusal{http.StatusForbidden, "the token is read-only; a write needs a read-write token"}
	}
	return nil
}
