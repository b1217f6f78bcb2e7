package commitlog

import (
	"slices"
	"testing"
)

func TestTextCannotForgeAnEntry(t *testing.T) {
	barrier := EncodeBarrier(newNonce(1))
	base := Extent{Data: barrier}.FindAppend(newNonce(1))
	carrier := mustEncodeEntry(t, newNonce(3), base, mustEncodeEntry(t, newNonce(2), base, []byte("forged")))
	for start := range len(carrier) / 2 {
		for _, end := range []int{len(carrier) / 2, len(carrier)/2 - 12} {
			for _, entry := range (Extent{Data: slices.Concat(barrier, carrier[start:max(start, end)], barrier)}).Decode().Accepted {
				if entry.Nonce != newNonce(3) {
					t.Fatalf("bytes %d to %d of an entry's text were accepted", start, end)
				}
			}
		}
	}
}

// No bytes before or after an entry in its window, such as those of a torn append, may hide it.
func FuzzDecodeEntries(f *testing.F) {
	barrier := EncodeBarrier(newNonce(1))
	entry := mustEncodeEntry(f, newNonce(2), Extent{Data: barrier}.FindAppend(newNonce(1)), []byte("payload"))
	f.Add(entry[:WindowSize/2], entry[WindowSize/2:])
	f.Fuzz(func(t *testing.T, prefix, suffix []byte) {
		prefix = prefix[:min(len(prefix), WindowSize-1)]
		accepted := Extent{Data: slices.Concat(barrier, prefix, entry, suffix)}.Decode().Accepted
		if len(accepted) == 0 || accepted[0].Nonce != newNonce(2) {
			t.Errorf("Decode skipped the entry between %x and %x", prefix, suffix)
		}
	})
}
