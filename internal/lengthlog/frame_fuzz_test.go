package lengthlog

import (
	"slices"
	"testing"
)

// No bytes before or after an entry, such as those of a torn append, may hide it.
func FuzzDecodeEntries(f *testing.F) {
	entry := newCommit(1, 10, "a", ID{})
	entry.Nonce = newID(1)
	frame := encodeFrame(entry.encode())
	f.Add(frame[:len(frame)/2], frame[len(frame)/2:])
	f.Fuzz(func(t *testing.T, prefix, suffix []byte) {
		hasNonce := func(decoded *Entry) bool { return decoded.Nonce == entry.Nonce }
		if !slices.ContainsFunc(DecodeEntries(slices.Concat(prefix, frame, suffix)), hasNonce) {
			t.Errorf("DecodeEntries skipped the frame between %x and %x", prefix, suffix)
		}
	})
}
