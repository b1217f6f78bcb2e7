package lengthlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func newID(number uint64) (id ID) {
	binary.LittleEndian.PutUint64(id[:], number)
	return id
}

// testLog builds a length record and replays it as it grows.
type testLog struct {
	t          testing.TB
	data       []byte
	nonceCount uint64
}

func newTestLog(t testing.TB) *testLog {
	log := &testLog{t: t}
	log.appendEntry(Entry{Kind: KindEpoch, Epoch: 1})
	return log
}

func (l *testLog) encode(entry Entry) (ID, []byte) {
	l.nonceCount++
	entry.Nonce, entry.Epoch = newID(l.nonceCount), max(entry.Epoch, 1)
	encoded, err := entry.Encode()
	if err != nil {
		l.t.Fatal(err)
	}
	return entry.Nonce, encoded
}

func (l *testLog) appendEntry(entry Entry) ID {
	nonce, encoded := l.encode(entry)
	l.data = append(l.data, encoded...)
	return nonce
}

func replayAll(data []byte) (*Replay, Tables) {
	replay, tables := &Replay{}, NewTables()
	replay.Feed(data)
	for index := range replay.Records {
		tables.Apply(&replay.Records[index])
	}
	return replay, tables
}

func (l *testLog) getSummary() Summary {
	replay, _ := replayAll(l.data)
	return replay.GetSummary()
}

func newCommit(pack, dataLength uint64, name string, expected ID) Entry {
	slice := Slice{Pack: newID(pack), DataLength: int64(dataLength), HeaderLength: 1}
	update := Update{Name: BranchPrefix + name, Expected: expected, Head: object.Hash{byte(dataLength)}, Slice: slice}
	return Entry{Kind: KindCommit, Slices: []Slice{slice}, Updates: []Update{update}}
}

func TestLateEntriesChangeNothingThatIsSaved(t *testing.T) {
	log := newTestLog(t)
	first := log.appendEntry(newCommit(1, 10, "a", ID{}))
	second := log.appendEntry(newCommit(1, 20, "a", first))
	log.appendEntry(newCommit(1, 10, "a", ID{})) // a late attempt at the first push
	log.appendEntry(Entry{Kind: KindSeal, Packs: []ID{newID(1)}})
	log.appendEntry(newCommit(1, 30, "a", second)) // a writer that was paused past the seal
	_, tables := replayAll(log.data)
	if ref, pack := tables.Refs["heads/a"], tables.Packs[newID(1)]; ref.Token != second || pack.Data != 20 {
		t.Errorf("ref = %+v, pack = %+v; expected the second push", ref, pack)
	}
}

func TestRefusedEntryCommitsItsSlicesAndMovesNoRef(t *testing.T) {
	log := newTestLog(t)
	entry := newCommit(1, 10, "a", ID{})
	entry.Updates = append(entry.Updates, newCommit(1, 10, "b", newID(99)).Updates...)
	log.appendEntry(entry)
	if _, tables := replayAll(log.data); len(tables.Refs) != 0 || tables.Packs[newID(1)].Data != 10 {
		t.Errorf("tables = %+v, expected no ref and 10 committed bytes", tables)
	}
}

func TestEpochSealsPacksAndVoidsOlderEntries(t *testing.T) {
	log := newTestLog(t)
	first := log.appendEntry(newCommit(1, 10, "a", ID{}))
	mark := log.appendEntry(Entry{Kind: KindEpoch, Epoch: 2})
	log.appendEntry(newCommit(2, 20, "a", first))
	reusedPack := newCommit(1, 30, "a", first)
	reusedPack.Epoch = 2
	log.appendEntry(reusedPack)
	newerMark := log.appendEntry(Entry{Kind: KindStale, Epoch: 2})
	log.appendEntry(Entry{Kind: KindRestored, Epoch: 2, Mark: mark})
	if replay, tables := replayAll(log.data); tables.Refs["heads/a"].Token != first || replay.GetSummary().Mark != newerMark {
		t.Errorf("tables = %+v, summary = %+v; expected the first head and the newer mark", tables, replay.GetSummary())
	}
}

func TestDamageToOneCopyLosesNothingAndToBothIsNoticed(t *testing.T) {
	log := newTestLog(t)
	start := len(log.data)
	first := log.appendEntry(newCommit(1, 10, "a", ID{}))
	frameLength := (len(log.data) - start) / 2
	next := newCommit(1, 20, "a", first)
	next.Durable = log.getSummary().Position
	second := log.appendEntry(next)

	for offset := start; offset < start+2*frameLength; offset++ {
		damaged := bytes.Clone(log.data)
		damaged[offset] ^= 0x55
		if replay, tables := replayAll(damaged); replay.GetSummary().DamageOffset != 0 || tables.Refs["heads/a"].Token != second {
			t.Fatalf("damage at offset %d, in one copy, changed the state", offset)
		}
		damaged[start+(offset-start+frameLength)%(2*frameLength)] ^= 0x55
		if replay, _ := replayAll(damaged); replay.GetSummary().DamageOffset == 0 {
			t.Fatalf("damage at offset %d, in both copies, was not noticed", offset)
		}
	}
}

func TestUnknownEntryIsDamage(t *testing.T) {
	log := newTestLog(t)
	if log.appendEntry(Entry{Kind: 99}); log.getSummary().DamageOffset == 0 {
		t.Error("an entry of an unknown kind was skipped")
	}
}

func TestTextCannotForgeAnEntry(t *testing.T) {
	log := newTestLog(t)
	_, forged := log.encode(newCommit(7, 70, "forged", ID{}))
	_, carrier := log.encode(Entry{Kind: KindCommit, Author: string(forged)})
	for start := range len(carrier) / 2 {
		for _, end := range []int{len(carrier) / 2, len(carrier)/2 - 12} {
			if _, tables := replayAll(slices.Concat(log.data, carrier[start:max(start, end)], log.data)); len(tables.Refs) > 0 {
				t.Fatalf("bytes %d to %d of an entry's text were applied", start, end)
			}
		}
	}
}

// generateLog returns a record with contended refs, seals, epochs, and torn and interleaved appends.
func generateLog(t testing.TB, random *rand.Rand) []byte {
	log := newTestLog(t)
	var delayed []byte
	for range 120 {
		replay, tables := replayAll(log.data)
		position := replay.GetSummary().Position
		entry := Entry{Kind: KindCommit, Epoch: position.Epoch, Durable: position}
		for range 1 + random.IntN(2) {
			name := fmt.Sprint("branch", random.IntN(12))
			expected := tables.Refs[BranchPrefix+name].Token
			if random.IntN(5) == 0 {
				expected = newID(random.Uint64N(log.nonceCount))
			}
			part := newCommit(1+random.Uint64N(30), random.Uint64N(1000), name, expected)
			entry.Slices, entry.Updates = append(entry.Slices, part.Slices...), append(entry.Updates, part.Updates...)
		}
		if choice := random.IntN(100); choice < 8 {
			entry = Entry{Kind: KindSeal, Epoch: position.Epoch, Packs: []ID{newID(1 + random.Uint64N(30))}}
		} else if choice == 8 {
			entry = Entry{Kind: KindEpoch, Epoch: position.Epoch + 1}
		}
		_, encoded := log.encode(entry)
		cut := []int{len(encoded), len(encoded), len(encoded), len(encoded) / 2, random.IntN(len(encoded))}[random.IntN(5)]
		log.data, delayed = slices.Concat(log.data, encoded[:cut], delayed), encoded[cut:]
	}
	return log.data
}

// TestPartialReplayFromCheckpointEqualsFullReplay checks what every client relies on: any checkpoint,
// any selection and any division into reads give the state of a replay from offset 0.
func TestPartialReplayFromCheckpointEqualsFullReplay(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		data := generateLog(t, random)
		full, expected := replayAll(data)
		offset := full.Records[random.IntN(len(full.Records))].End
		prefix, prefixTables := replayAll(data[:offset])
		file, rootLength := EncodeCheckpoint(newID(1), prefix.GetSummary(), prefixTables)
		checkpoint, err := DecodeCheckpoint(file[:rootLength])
		if err != nil {
			t.Fatal(err)
		}
		tail := &Replay{Base: checkpoint.Summary}
		for piece := range slices.Chunk(data[offset:], 1+random.IntN(500)) {
			tail.Feed(piece)
		}
		if len(tail.Records) > 0 && tail.GetSummary() != full.GetSummary() {
			t.Fatalf("seed %d: summary = %+v, expected %+v", seed, tail.GetSummary(), full.GetSummary())
		}

		for number := range uint64(12) {
			name, pack := fmt.Sprint(BranchPrefix, "branch", number), newID(number+1)
			selection, indexes := Selection{Refs: []string{name}, Packs: []ID{pack}}.Expand(tail.Records)
			tables := NewTables()
			for _, index := range checkpoint.SelectBuckets(selection) {
				bucket := checkpoint.Buckets[index]
				if err := checkpoint.LoadBucket(index, file[bucket.Offset:][:bucket.Length], tables); err != nil {
					t.Fatal(err)
				}
			}
			for _, index := range indexes {
				tables.Apply(&tail.Records[index])
			}
			actualRef, expectedRef := tables.Refs[name], expected.Refs[name]
			actualRef.Start, actualRef.End = expectedRef.Start, expectedRef.End
			if actualRef != expectedRef || tables.Packs[pack] != expected.Packs[pack] {
				t.Fatalf("seed %d: %s = %+v and pack = %+v, expected %+v and %+v", seed, name, actualRef, tables.Packs[pack], expectedRef, expected.Packs[pack])
			}
		}
	}
}

func TestCommitIsDecidableFromAnyLaterState(t *testing.T) {
	for seed := range uint64(20) {
		replay, final := replayAll(generateLog(t, rand.New(rand.NewPCG(seed, 1))))
		tables := NewTables()
		for index := range replay.Records {
			record := &replay.Records[index]
			if expected := tables.Apply(record) != Voided; final.HasCommitted(record) != expected {
				t.Fatalf("seed %d: HasCommitted(record %d) = %t", seed, index, !expected)
			}
		}
	}
}

func FuzzDecodeEntry(f *testing.F) {
	entry := newCommit(1, 10, "a", ID{})
	entry.Nonce = newID(1)
	f.Add(entry.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		replayAll(payload)
		replayAll(append(newTestLog(t).data, encodeFrame(bytes.Clone(payload))...))
		if decoded, err := decodeEntry(payload); err == nil {
			if again, err := decodeEntry(decoded.encode()); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Errorf("%+v decodes as %+v, %v", decoded, again, err)
			}
		}
	})
}

func FuzzDecodeCheckpoint(f *testing.F) {
	replay, tables := replayAll(generateLog(f, rand.New(rand.NewPCG(1, 2))))
	file, rootLength := EncodeCheckpoint(newID(1), replay.GetSummary(), tables)
	_, prefixLength := binary.Uvarint(file)
	f.Add(file[prefixLength:rootLength-len(ID{})], file[rootLength:])
	f.Fuzz(func(t *testing.T, body, bucket []byte) {
		checksum := ComputeDigest(body)
		checkpoint, err := DecodeCheckpoint(slices.Concat(binary.AppendUvarint(nil, uint64(len(body))), body, checksum[:]))
		if err != nil {
			return
		}
		for _, index := range checkpoint.SelectBuckets(Selection{Refs: []string{"heads/a"}, Packs: []ID{newID(1)}}) {
			checkpoint.Buckets[index].Digest = ComputeDigest(bucket)
			loaded := NewTables()
			if checkpoint.LoadBucket(index, bucket, loaded) == nil && len(loaded.Refs)+len(loaded.Packs) > len(bucket) {
				t.Errorf("a bucket of %d bytes holds more entries than bytes", len(bucket))
			}
		}
	})
}
