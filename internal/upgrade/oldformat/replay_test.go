package oldformat

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/reuse"
)

// encodeEntry returns an entry whose nonce starts with the byte nonce.
func encodeEntry(kind Kind, nonce, epoch byte, durable Position, fields ...[]byte) []byte {
	payload := codec.AppendInt([]byte{byte(kind), nonce, 0, 0, 0, 0, 0, 0, 0, epoch}, durable.Offset)
	if durable.Offset > 0 {
		payload = slices.Concat(codec.AppendInt(payload, durable.Epoch), durable.Hash[:], durable.Anchor[:])
	}
	return EncodeFrames(slices.Concat(payload, []byte{0}, slices.Concat(fields...)))
}

// encodeCommit returns the fields of a push into pack that moves heads/a, heads/b and so on. Each expects the token with one of expected.
func encodeCommit(pack byte, author string, expected ...byte) []byte {
	fields := Slice{Pack: codec.ID{pack}}.Append(append(codec.AppendBytes(make([]byte, codec.IDSize+1), author), 0, 1))
	fields = codec.AppendInt(fields, len(expected))
	for index, token := range expected {
		fields = append(codec.AppendBytes(fields, "heads/"+string(rune('a'+index))), token)
		fields = append(append(fields, make([]byte, codec.IDSize-1+object.HashSize)...), 1)
	}
	return fields
}

var firstEntries = slices.Concat(encodeEntry(KindEpoch, 1, 1, Position{}), encodeEntry(KindCommit, 2, 1, Position{}, encodeCommit(1, "", 0)))

func replayAll(entries ...[]byte) (outcomes []Outcome, _ Summary) {
	records, summary := replayInPieces(slices.Concat(entries...), readWindow)
	for _, record := range records {
		if record.Kind == KindCommit {
			outcomes = append(outcomes, record.Outcome)
		}
	}
	return outcomes, summary
}

func TestReplayGivesEachEntryItsOutcome(t *testing.T) {
	t.Parallel()
	push := func(nonce, epoch, pack byte, expected ...byte) []byte {
		return encodeEntry(KindCommit, nonce, epoch, Position{}, encodeCommit(pack, "", expected...))
	}
	for name, test := range map[string]struct {
		entries          [][]byte
		expected         []Outcome
		isStale, damages bool
	}{
		"late entries change nothing that is saved": {
			entries:  [][]byte{push(3, 1, 1, 2), push(4, 1, 1, 0), encodeEntry(KindSeal, 5, 1, Position{}, []byte{1, 1, 0, 0, 0, 0, 0, 0, 0}), push(6, 1, 1, 3)},
			expected: []Outcome{Accepted, Refused, Voided},
		},
		"a refused entry moves no ref": {entries: [][]byte{push(3, 1, 1, 2, 99), push(4, 1, 1, 2, 0)}, expected: []Outcome{Refused, Accepted}},
		"an epoch seals packs and voids older entries": {
			entries: [][]byte{
				encodeEntry(KindEpoch, 3, 2, Position{}), push(4, 1, 2, 2), push(5, 2, 1, 2), push(6, 2, 2, 2),
				encodeEntry(KindStale, 7, 2, Position{}), encodeEntry(KindRestored, 8, 2, Position{}, []byte{3, 0, 0, 0, 0, 0, 0, 0}),
			},
			expected: []Outcome{Voided, Voided, Accepted}, isStale: true,
		},
		"an unknown entry is damage":          {entries: [][]byte{encodeEntry(99, 3, 1, Position{})}, damages: true},
		"an entry of a later epoch is damage": {entries: [][]byte{push(3, 2, 1, 2)}, expected: []Outcome{Voided}, damages: true},
		"an unreadable sector is damage":      {entries: [][]byte{badSector}, damages: true},
	} {
		outcomes, summary := replayAll(firstEntries, slices.Concat(test.entries...))
		if !slices.Equal(outcomes[1:], test.expected) || summary.IsStale() != test.isStale || summary.IsDamaged != test.damages {
			t.Errorf("%s: the outcomes are %v and the summary is %+v, expected %v", name, outcomes[1:], summary, test.expected)
		}
	}
}

func TestDamageToOneCopyLosesNothingAndToBothIsNoticed(t *testing.T) {
	t.Parallel()
	start := len(encodeEntry(KindEpoch, 1, 1, Position{}))
	frameLength := (len(firstEntries) - start) / 2
	_, summary := replayAll(firstEntries)
	data := slices.Concat(firstEntries, encodeEntry(KindCommit, 3, 1, summary.Position, encodeCommit(1, "", 2)))
	for offset := range 2 * frameLength {
		damaged := bytes.Clone(data)
		damaged[start+offset] ^= 0x55
		if outcomes, summary := replayAll(damaged); summary.IsDamaged || !slices.Equal(outcomes, []Outcome{Accepted, Accepted}) {
			t.Fatalf("damage at offset %d, in one copy, has changed the state", start+offset)
		}
		damaged[start+(offset+frameLength)%(2*frameLength)] ^= 0x55
		if _, summary := replayAll(damaged); !summary.IsDamaged {
			t.Fatalf("damage at offset %d, in both copies, was not noticed", start+offset)
		}
	}
}

func TestTextCannotForgeAnEntry(t *testing.T) {
	t.Parallel()
	carrier := encodeEntry(KindCommit, 4, 1, Position{}, encodeCommit(1, string(encodeEntry(KindCommit, 3, 1, Position{}, encodeCommit(7, "", 2)))))
	for start := range len(carrier) / 2 {
		for _, end := range []int{len(carrier) / 2, len(carrier)/2 - 12} {
			records, _ := replayInPieces(slices.Concat(firstEntries, carrier[start:max(start, end)], firstEntries), readWindow)
			if slices.ContainsFunc(records, func(record Record) bool { return record.Nonce == codec.ID{3} }) {
				t.Fatalf("bytes %d to %d of an entry's text were applied", start, end)
			}
		}
	}
}

func TestHeaderWithTooLongReusePathsIsCorrupt(t *testing.T) {
	t.Parallel()
	for _, length := range []int{reuse.MaxTotalPathLength, reuse.MaxTotalPathLength + 1} {
		data := slices.Concat([]byte("\x80\x00digest.."), []byte{0, 0, 0, 0, 1}, codec.AppendInt([]byte("commit.."), length), make([]byte, length*object.HashSize))
		if header := decodeHeader(data); (header != nil) != (length == reuse.MaxTotalPathLength) {
			t.Errorf("a header with a path of %d members is valid: %t", length, header != nil)
		}
	}
}
