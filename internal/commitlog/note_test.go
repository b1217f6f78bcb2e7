package commitlog

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
)

// A reader that polls a feed, whose appends tear, interleave and vanish, learns of every note that is whole and synced.
func TestCursorMissesNoAcknowledgedNote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		feed, syncedLength := Note{Nonce: newNonce(1)}.Encode(), NoteSize
		cursor := Extent{Data: feed}.FindCursor()
		var unsent [3][]byte
		var sending [3]int64
		// A listing shows the entry of each note that has been started, since the entry precedes the note.
		var startedCount, listedCount int64
		var acknowledged []int64
		isRead := map[int64]bool{}
		for range 40 {
			switch writer := random.IntN(len(unsent)); {
			case random.IntN(3) == 0:
				notes, isComplete := cursor.ReadNotes(feed[min(max(cursor.End-NoteSize, 0), int64(len(feed))):])
				if cursor = (Extent{Data: feed}).FindCursor(); !isComplete {
					listedCount = startedCount
				}
				for _, note := range notes {
					isRead[note.BaseOffset] = true
				}
				if slices.ContainsFunc(acknowledged, func(number int64) bool { return number > listedCount && !isRead[number] }) {
					t.Fatalf("seed %d: of the notes %v, the reader has %v and a listing up to %d", seed, acknowledged, isRead, listedCount)
				}
			case random.IntN(12) == 0:
				feed, unsent = feed[:syncedLength+random.IntN(len(feed)-syncedLength+1)], [3][]byte{}
				if random.IntN(2) == 0 {
					clear(feed[syncedLength:])
				}
				syncedLength = len(feed)
			case sending[writer] == 0 || unsent[writer] == nil:
				startedCount++
				sending[writer], unsent[writer] = startedCount, Note{BaseOffset: startedCount, Nonce: newNonce(random.Uint64())}.Encode()
			case len(unsent[writer]) == 0:
				acknowledged, syncedLength, unsent[writer] = append(acknowledged, sending[writer]), len(feed), nil
			default:
				length := min(len(unsent[writer]), 16<<random.IntN(2))
				feed, unsent[writer] = append(feed, unsent[writer][:length]...), unsent[writer][length:]
			}
		}
	}
}

func FuzzNotesAndWitnesses(f *testing.F) {
	note := Note{RefID{codec.ID{1}, true}, true, 1 << 50, codec.ID{2}}
	witness := Witness{note.Ref, [2]codec.ID{{3}, {4}}, [2]Position{{9, Anchor{5}}, {1 << 50, Anchor{6}}}}
	f.Add([]byte{})
	f.Add(slices.Concat(note.Encode()[:20], witness.Encode()[:50]))
	f.Fuzz(func(t *testing.T, prefix []byte) {
		var lastNote Note
		var lastWitness Witness
		for _, lastNote = range IterateNotes(slices.Concat(prefix, note.Encode())) {
		}
		for _, lastWitness = range IterateWitnesses(slices.Concat(prefix, witness.Encode())) {
		}
		if lastNote != note || lastWitness != witness || len(note.Encode()) != NoteSize || len(witness.Encode()) != WitnessSize {
			t.Errorf("decoded %+v and %+v", lastNote, lastWitness)
		}
		extent := Extent{Data: prefix}
		extent.FindCursor().ReadNotes(prefix)
		if count := extent.CountInvalidBytes(3); count > len(prefix) {
			t.Errorf("%d of %d bytes are invalid", count, len(prefix))
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(Snapshot{
		Generation: 2, Version: 3, ID: codec.ID{1}, Members: []Membership{{"store-a", codec.ID{2}, 1, 0}, {"store-b", codec.ID{3}, 2, StaleLoss}},
		CollectionCount: 4, Settings: map[string]string{"a": "1", "b": ""}, RequiredFeatures: []string{"c"},
	}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		snapshot, err := DecodeSnapshot(payload)
		if err != nil {
			return
		}
		if decoded, err := DecodeSnapshot(snapshot.Encode()); err != nil || !reflect.DeepEqual(decoded, snapshot) {
			t.Errorf("%+v is decoded as %+v, with error %v", snapshot, decoded, err)
		}
		other := snapshot.NewVersion(newNonce(7))
		other.Version, other.Members[0].StaleReasons = snapshot.Version, StaleSyncFailure
		merged, _ := snapshot.Merge(other)
		if reversed, _ := other.Merge(snapshot); other.ID != snapshot.ID &&
			(!reflect.DeepEqual(merged, reversed) || !merged.MayOverwrite(snapshot) || !merged.MayOverwrite(other)) {
			t.Errorf("the merges are %+v and %+v", merged, reversed)
		}
	})
}

func FuzzIterateItems(f *testing.F) {
	f.Add(Item{Kind: ItemOffer, ID: codec.ID{1}, Servers: [2]bool{true}, Head: [32]byte{0xFF}, UnixTime: 5}.Encode()[1:])
	f.Add([]byte{byte(ItemReceipt), 1, 2, 3, 4, 5, 6, 7, 8, 1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, item := range IterateItems(slices.Concat([]byte{frameStart}, data, encodeFrame(data, 0))) {
			var decoded Item
			for _, decoded = range IterateItems(item.Encode()) {
			}
			if !reflect.DeepEqual(decoded, item) {
				t.Errorf("%+v is decoded as %+v", item, decoded)
			}
		}
	})
}
