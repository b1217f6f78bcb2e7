package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

var testLayout = Layout{KeySize: 32, PayloadSize: 16, BucketSize: 8}

func generateEntries(seed byte, entryCount int) []byte {
	entries := make([]byte, entryCount*testLayout.GetEntrySize())
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(entries)
	return entries
}

func splitEntries(entries []byte) [][]byte {
	return slices.Collect(slices.Chunk(entries, testLayout.GetEntrySize()))
}

func mustBuildRun(t testing.TB, entries []byte) *Run {
	t.Helper()
	data, err := Encode(testLayout, Sort(testLayout, entries))
	if err != nil {
		t.Fatal(err)
	}
	run, err := Open(testLayout, data)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func newReadFunc(data []byte) ReadFunc {
	return func(_ context.Context, offset, length int64) ([]byte, error) {
		return data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))], nil
	}
}

func TestRunMatchesModel(t *testing.T) {
	for seed, entryCount := range []int{0, 1, 2, 5, 16, 17, 300, 5000, 30000} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		entries := generateEntries(byte(seed), entryCount)
		list := splitEntries(entries)
		for range entryCount / 3 { // duplicate keys, and keys that share a long prefix
			copy(list[random.IntN(entryCount)], list[random.IntN(min(entryCount, 40))][:8+8*random.IntN(4)])
		}
		model := map[string][]byte{}
		for _, entry := range append(list, splitEntries(generateEntries(99, 50))...) {
			model[string(entry[:32])] = nil
		}
		for _, entry := range list {
			model[string(entry[:32])] = append(model[string(entry[:32])], entry...)
		}
		slices.SortStableFunc(list, func(a, b []byte) int { return bytes.Compare(a[:32], b[:32]) })

		run := mustBuildRun(t, entries)
		if all, err := run.ReadAll(); err != nil || !bytes.Equal(all, slices.Concat(list...)) {
			t.Fatalf("%d entries: ReadAll differs from a stable sort, error %v", entryCount, err)
		}
		var keys [][]byte
		for key, expected := range model {
			keys = append(keys, []byte(key))
			if found, err := run.Find([]byte(key)); err != nil || !bytes.Equal(found, expected) {
				t.Fatalf("%d entries: Find(%x) = %x, %v", entryCount, key, found, err)
			}
		}
		slices.SortFunc(keys, func(a, b []byte) int { return bytes.Compare(a[24:], b[24:]) })
		for _, batch := range [][][]byte{nil, keys[:1], keys[:20], keys} {
			matches, err := Search(t.Context(), testLayout, int64(len(run.data)), newReadFunc(run.data), batch)
			if err != nil || !slices.EqualFunc(matches, batch, func(found, key []byte) bool { return bytes.Equal(found, model[string(key)]) }) {
				t.Fatalf("%d entries: Search of %d keys differs from the model, error %v", entryCount, len(batch), err)
			}
		}
		for _, bitCount := range []int{0, 4, 8, 12, 20} {
			var expected []byte
			for _, entry := range list {
				if (GetKeyPrefix(entry)^GetKeyPrefix(keys[0]))>>(64-bitCount) == 0 {
					expected = append(expected, entry...)
				}
			}
			if found, err := run.FindPrefix(keys[0], bitCount); err != nil || !bytes.Equal(found, expected) {
				t.Fatalf("%d entries: FindPrefix of %d bits differs from the model, error %v", entryCount, bitCount, err)
			}
		}
	}
}

func TestMergeKeepsSourceOrder(t *testing.T) {
	var sources []Source
	var all []byte
	for index := range 9 {
		entries := generateEntries(byte(index%4), 700*index)
		for _, entry := range splitEntries(entries) {
			entry[32] = byte(index)
		}
		sources, all = append(sources, mustBuildRun(t, entries).NewSource()), append(all, entries...)
	}
	var output bytes.Buffer
	writer := NewWriter(&output, testLayout, 1000)
	if err := errors.Join(Merge(testLayout, sources, writer.Add), writer.Finish()); err != nil {
		t.Fatal(err)
	}
	if merged, err := Decode(testLayout, output.Bytes()); err != nil || !bytes.Equal(merged, Sort(testLayout, all)) {
		t.Fatalf("merged run differs from a stable sort, error %v", err)
	}
}

func TestWriterRejectsInvalidEntries(t *testing.T) {
	for name, entries := range map[string][]byte{"unsorted": generateEntries(1, 20), "partial": make([]byte, 47)} {
		if _, err := Encode(testLayout, entries); err == nil {
			t.Errorf("Encode accepted %s entries", name)
		}
	}
}

func TestDamageIsNeverAbsence(t *testing.T) {
	entries := generateEntries(1, 90)
	original := mustBuildRun(t, entries).data
	variants := [][]byte{make([]byte, len(original))}
	for offset := range original {
		flipped := bytes.Clone(original)
		flipped[offset] ^= 1 << (offset % 8)
		zeroed := bytes.Clone(original)
		clear(zeroed[offset:min(offset+64, len(zeroed))])
		variants = append(variants, flipped, zeroed, original[:offset])
	}
	for index, data := range variants {
		if _, err := Decode(testLayout, data); !errors.Is(err, failure.ErrCorrupt) {
			t.Fatalf("variant %d: Decode returned %v, expected ErrCorrupt", index, err)
		}
		run, openErr := Open(testLayout, data)
		for _, entry := range splitEntries(entries)[index%9*10:][:10] {
			matches, err := Search(t.Context(), testLayout, int64(len(original)), newReadFunc(data), [][]byte{entry[:32]})
			if !errors.Is(err, failure.ErrCorrupt) && !bytes.Equal(matches[0], entry) {
				t.Fatalf("variant %d: Search returned a wrong result", index)
			}
			if openErr != nil {
				continue
			}
			if found, err := run.Find(entry[:32]); !errors.Is(err, failure.ErrCorrupt) && !bytes.Equal(found, entry) {
				t.Fatalf("variant %d: Find returned a wrong result", index)
			}
		}
	}
	otherSeed := testLayout
	otherSeed.Seed++
	if _, err := Decode(otherSeed, original); !errors.Is(err, failure.ErrCorrupt) {
		t.Fatalf("Decode with another seed returned %v, expected ErrCorrupt", err)
	}
}

func TestLookupCost(t *testing.T) {
	entries := generateEntries(1, 100000)
	run := mustBuildRun(t, entries)
	if count := testing.AllocsPerRun(10, func() { _, _ = run.Find(entries[:32]) }); count != 0 {
		t.Errorf("Find made %v allocations, expected 0", count)
	}
	var requestCount, byteCount atomic.Int64
	read := func(ctx context.Context, offset, length int64) ([]byte, error) {
		requestCount.Add(1)
		byteCount.Add(length)
		return newReadFunc(run.data)(ctx, offset, length)
	}
	_, err := Search(t.Context(), testLayout, int64(len(run.data)), read, [][]byte{entries[:32]})
	if err != nil || requestCount.Load() != 2 || byteCount.Load() > 2048 {
		t.Errorf("Search read %d bytes in %d requests, error %v", byteCount.Load(), requestCount.Load(), err)
	}
}

func FuzzRun(f *testing.F) {
	f.Add(mustBuildRun(f, generateEntries(1, 100)).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		keys := [][]byte{make([]byte, 32), bytes.Repeat([]byte{0xc0}, 32)}
		_, searchErr := Search(t.Context(), testLayout, int64(len(data)), newReadFunc(data), keys)
		_, decodeErr := Decode(testLayout, data)
		for _, err := range []error{searchErr, decodeErr} {
			if err != nil && !errors.Is(err, failure.ErrCorrupt) {
				t.Fatalf("unclassified error %v", err)
			}
		}
	})
}

func BenchmarkSort(b *testing.B) {
	entries := generateEntries(1, 1_000_000)
	for b.Loop() {
		Sort(testLayout, entries)
	}
}

func BenchmarkMerge(b *testing.B) {
	var runs []*Run
	for seed := range byte(8) {
		runs = append(runs, mustBuildRun(b, generateEntries(seed, 125_000)))
	}
	for b.Loop() {
		var sources []Source
		for _, run := range runs {
			sources = append(sources, run.NewSource())
		}
		if err := Merge(testLayout, sources, func([]byte) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	for _, entryCount := range []int{400_000, 4_000_000, 40_000_000} {
		b.Run(fmt.Sprint(entryCount), func(b *testing.B) {
			entries := generateEntries(1, entryCount)
			run := mustBuildRun(b, entries)
			for index := 0; b.Loop(); index++ {
				if found, _ := run.Find(entries[index%entryCount*testLayout.GetEntrySize():][:32]); len(found) == 0 {
					b.Fatal("key not found")
				}
			}
		})
	}
}
