package lengthlog

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

func TestEntryThatNoClientCouldDecodeIsNotEncoded(t *testing.T) {
	for name, expectedErr := range map[string]error{"heads/main": nil, "heads/main:2": failure.ErrInvalid, "main": failure.ErrInvalid} {
		entry := Entry{Kind: KindCommit, Nonce: ID{1}, Epoch: 1, Updates: []Update{{Name: name, Head: [32]byte{1}}}}
		if _, err := entry.Encode(); !errors.Is(err, expectedErr) {
			t.Errorf("Encode with the ref %q returned %v, expected %v", name, err, expectedErr)
		}
	}
}
