package object

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

// A commit has exactly one encoding, because its hash is that of the encoding.
func FuzzDecodeCommit(f *testing.F) {
	f.Add((&Commit{Tree: Hash{1}, Generation: 1, Author: "lab-17", Time: 1800000000, Message: "Calibrate"}).Encode())
	f.Add((&Commit{Parents: []Hash{{2}, {3}}, Generation: 300, MergeRecord: []byte{1, 2}}).Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		switch commit, err := DecodeCommit(body); {
		case errors.Is(err, failure.ErrCorrupt):
		case err != nil:
			t.Errorf("DecodeCommit(%x) = %v, expected ErrCorrupt", body, err)
		case !bytes.Equal(commit.Encode(), body):
			t.Errorf("DecodeCommit(%x) = %+v, which encodes as %x", body, commit, commit.Encode())
		}
	})
}
