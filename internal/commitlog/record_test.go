package commitlog

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

func newNonce(number uint64) (nonce codec.ID) {
	binary.BigEndian.PutUint64(nonce[:], number)
	return nonce
}

func mustEncodeEntry(t testing.TB, nonce codec.ID, base Position, payload []byte) []byte {
	data, err := EncodeEntry(nonce, base, payload)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// generateRace returns the record of writers whose appends interleave in pieces, or are cut short. Each payload starts
// with the nonce of the last accepted entry that its author has seen.
func generateRace(t *testing.T, random *rand.Rand) (record []byte) {
	type writer struct {
		nonce  codec.ID
		unsent []byte
		base   Position
	}
	writers := make([]writer, 1+random.IntN(4))
	for range 80 {
		w := &writers[random.IntN(len(writers))]
		if len(w.unsent) == 0 {
			if w.nonce = newNonce(random.Uint64()); w.base.IsZero() || random.IntN(3) == 0 {
				w.unsent = EncodeBarrier(w.nonce)
				continue
			}
			var seen codec.ID
			if accepted := (Extent{Data: record[:w.base.Offset]}).Decode().Accepted; len(accepted) > 0 {
				seen = accepted[len(accepted)-1].Nonce
			}
			w.unsent = mustEncodeEntry(t, w.nonce, w.base, append(seen[:], make([]byte, random.IntN(150))...))
			continue
		}
		length := len(w.unsent)
		if random.IntN(3) == 0 {
			length = 1 + random.IntN(length)
		}
		if record, w.unsent = append(record, w.unsent[:length]...), w.unsent[length:]; len(w.unsent) == 0 {
			w.base = Extent{Data: record}.FindAppend(w.nonce)
		} else if random.IntN(4) == 0 {
			*w = writer{}
		}
	}
	return record
}

func TestEachAcceptedEntryHasSeenThePreviousOneAndCorruptionAcceptsNoOther(t *testing.T) {
	acceptedCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		record := generateRace(t, random)
		isAccepted, previous := map[codec.ID]bool{}, codec.ID{}
		contents := Extent{Data: record}.Decode()
		for _, entry := range contents.Accepted {
			if codec.ID(entry.Payload) != previous {
				t.Fatalf("seed %d: the entry at offset %d has not seen entry %s", seed, entry.Start, previous)
			}
			isAccepted[entry.Nonce], previous = true, entry.Nonce
			acceptedCount++
		}
		if len(contents.Orphans) > 0 {
			t.Fatalf("seed %d: an intact record has orphans %v", seed, contents.Orphans)
		}
		start := random.IntN(len(record))
		suffix := Extent{Offset: int64(start), Data: record[start:]}.Decode()
		isEarly := func(entry Entry) bool { return entry.Start < int64(start+LookbehindSize) }
		if len(suffix.Orphans) > 0 || slices.ContainsFunc(suffix.Accepted, func(entry Entry) bool { return !isAccepted[entry.Nonce] }) ||
			!slices.EqualFunc(slices.DeleteFunc(suffix.Accepted, isEarly), slices.DeleteFunc(contents.Accepted, isEarly),
				func(a, b Entry) bool { return reflect.DeepEqual(a, b) }) {
			t.Fatalf("seed %d: the bytes from offset %d decode differently from the whole record", seed, start)
		}
		clear(record[start:min(start+random.IntN(600), len(record))])
		for _, entry := range (Extent{Data: record}).Decode().Accepted {
			if !isAccepted[entry.Nonce] {
				t.Fatalf("seed %d: zeros at offset %d made the void entry at offset %d accepted", seed, start, entry.Start)
			}
		}
	}
	if acceptedCount < 3000 {
		t.Errorf("the generator produced only %d accepted entries", acceptedCount)
	}
}

func TestOneCorruptByteHidesNoEntry(t *testing.T) {
	record := EncodeBarrier(newNonce(1))
	for number := range uint64(2) {
		record = append(record, mustEncodeEntry(t, newNonce(number+2), Extent{Data: record}.FindAppend(newNonce(number+1)), []byte("\x00\xFD\x05"))...)
	}
	expected := Extent{Data: record}.Decode()
	for offset := range record {
		for _, value := range []byte{0, frameEscape, frameStart, frameEnd, record[offset] ^ 1} {
			corrupt := bytes.Clone(record)
			corrupt[offset] = value
			if contents := (Extent{Data: corrupt}).Decode(); len(contents.Accepted) != 2 || !reflect.DeepEqual(contents, expected) {
				t.Fatalf("byte %#x at offset %d: got %+v, expected %+v", value, offset, contents, expected)
			}
		}
	}
}

func TestWindowRule(t *testing.T) {
	barrier := EncodeBarrier(newNonce(1))
	entry := mustEncodeEntry(t, newNonce(2), Extent{Data: barrier}.FindAppend(newNonce(1)), nil)
	for name, test := range map[string]struct {
		prefix                     []byte
		acceptedCount, orphanCount int
	}{
		"last offset of the window": {slices.Concat(barrier, make([]byte, WindowSize-1)), 1, 0},
		"after the window":          {slices.Concat(barrier, make([]byte, WindowSize)), 0, 0},
		"after a fence":             {slices.Concat(barrier, EncodeFence(newNonce(3))), 0, 0},
		"after a receipt":           {slices.Concat(barrier, EncodeReceipt(newNonce(3), newNonce(4), 1<<32)), 1, 0},
		"another anchor":            {EncodeBarrier(newNonce(3)), 0, 1},
		"before the base":           {nil, 0, 1},
	} {
		contents := Extent{Data: slices.Concat(test.prefix, entry)}.Decode()
		if len(contents.Accepted) != test.acceptedCount || len(contents.Orphans) != test.orphanCount {
			t.Errorf("%s: got %+v, expected %d accepted entries and %d orphans", name, contents, test.acceptedCount, test.orphanCount)
		}
	}
}

func FuzzDecodeUpdate(f *testing.F) {
	update := Update{Name: "heads/main", Epoch: newNonce(1), IsOnPeer: true, Moves: []Move{
		{Kind: MoveUpgrade, Sequence: 1, Head: object.Hash{1}, Slice: slice.Address{Length: 500}},
		{MovePush, 2, object.Hash{2}, 3, newNonce(4), slice.Address{Pack: newNonce(5), Length: 600, HeaderLength: 70}, true, 8, 9, -3, 1, 7, "lab"},
	}}
	if decoded, err := DecodeUpdate(update.Encode()); err != nil || !reflect.DeepEqual(decoded, update) {
		f.Fatalf("decoded %+v, expected %+v: %v", decoded, update, err)
	}
	f.Add(update.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		Extent{Data: slices.Concat(data, encodeFrame(data, WindowSize))}.Decode()
		if decoded, err := DecodeUpdate(data); err == nil && !bytes.Equal(decoded.Encode(), data) {
			t.Fatalf("DecodeUpdate accepted another encoding of %+v", decoded)
		}
	})
}
