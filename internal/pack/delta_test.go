package pack

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

func newBlob(body []byte) Blob { return Blob{object.ComputeHash(object.KindBlob, body), body} }

func generateNoise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

func encodeTestDelta(target, base Blob, baseRecord []byte) []byte {
	return EncodeDelta(target, base, baseRecord, len(AppendRecord(nil, object.KindBlob, target.Body)))
}

func mustDecodeDelta(t testing.TB, record []byte) Delta {
	t.Helper()
	delta, err := DecodeDelta(record)
	if err != nil {
		t.Fatal(err)
	}
	return delta
}

// getGoldenChain returns three versions of a blob, and the delta records of the last two.
func getGoldenChain() (versions []Blob, records [][]byte) {
	first := generateNoise(1, 1000)
	second := slices.Concat(first, []byte("appended"))
	versions = []Blob{newBlob(first), newBlob(second), newBlob(slices.Concat(second[:500], []byte("edited"), second[510:]))}
	for _, text := range []string{
		"c1626fafa388e20d8a7fa9e42bd5f07ddc729744a662e69f70a6993847af6803987c88bfc0c43fae039d1179520228b37ced74d3c1806c" +
			"072c203ab4095584d9696c000028b52ffd4000f0028d000040617070656e646564015400092de5d707ca547668",
		"c16ab3b37a9045e8acceaa4bb635271c43f6851d88fefacfe38817f027bd32dc6ef26fafa388e20d8a7fa9e42bd5f07ddc729744a662e6" +
			"9f70a6993847af6803987c0188bfc0c43fae039d1c28b52ffd4000ec028d0000306564697465640214092cefef2b7e3e10ec9efea4",
	} {
		record, _ := hex.DecodeString(text)
		records = append(records, record)
	}
	return versions, records
}

func TestGoldenDeltasDecode(t *testing.T) {
	versions, records := getGoldenChain()
	older, newer := mustDecodeDelta(t, records[0]), mustDecodeDelta(t, records[1])
	if newer.Base != versions[1].Hash || !slices.Equal(newer.EarlierBases, []object.Hash{versions[0].Hash.Abbreviate()}) {
		t.Errorf("the second delta has the bases %s and %s", newer.Base, newer.EarlierBases)
	}
	if body, err := ApplyDeltas(versions[0].Body, newer, older); err != nil || !bytes.Equal(body, versions[2].Body) {
		t.Errorf("the chain does not decode to the last version, error %v", err)
	}
	if _, err := ApplyDeltas(generateNoise(2, 1000), older); !errors.Is(err, failure.ErrCorrupt) {
		t.Errorf("ApplyDeltas with a wrong base returned %v, expected ErrCorrupt", err)
	}
}

const goldenSuffixFrame = "00d00f00cb0b1d28b52ffd0000a1000000313730303030303030302c300a002c000a000a46a8b33e54550008e1150110917621a53778fcd3f3db13339b7d03"

func formatRows(rowCount int) (rows []byte) {
	for row := range rowCount {
		rows = fmt.Appendf(rows, "%d,%d\n", 1_700_000_000+row*1001, row*7)
	}
	return rows
}

func TestAppendedRowsGetASuffixFrame(t *testing.T) {
	base := generateNoise(1, 2000)
	expected := slices.Concat(base, formatRows(100))
	golden, _ := hex.DecodeString(goldenSuffixFrame)
	for _, frame := range [][]byte{encodeDeltaFrame(expected, base), golden} {
		if body, err := decodeDeltaFrame(frame, base); err != nil || !bytes.Equal(body, expected) || frame[0] != suffixFrameMarker {
			t.Errorf("frame %x is no suffix frame of the rows, error %v", frame, err)
		}
		if _, err := decodeDeltaFrame(frame, base[1:]); err == nil {
			t.Error("a prefix that is longer than the base was accepted")
		}
	}
}

func TestEveryBitFlipInADeltaIsDetected(t *testing.T) {
	versions, records := getGoldenChain()
	for bit := range 8 * len(records[1]) {
		corrupt := bytes.Clone(records[1])
		corrupt[bit/8] ^= 1 << (bit % 8)
		if hash, base := IdentifyRecord(corrupt); hash == versions[2].Hash || !base.IsZero() {
			t.Errorf("a flip of bit %d is not detected", bit)
		}
	}
}

func TestRandomEditsRoundTripAndNeverGrow(t *testing.T) {
	random, deltaCount := rand.New(rand.NewPCG(1, 2)), 0
	for seed := range byte(100) {
		base := generateNoise(seed, 1+random.IntN(1<<random.IntN(19)))
		start := random.IntN(len(base))
		inserted := generateNoise(^seed, random.IntN(1<<random.IntN(16)))
		body := slices.Concat(base[:start], inserted, base[start+random.IntN(len(base)-start):])
		target := newBlob(body[:min(len(body), deltaWindowSize/2)])
		record := encodeTestDelta(target, newBlob(base), nil)
		if record == nil {
			continue
		}
		deltaCount++
		decoded, err := ApplyDeltas(base, mustDecodeDelta(t, record))
		if err != nil || !bytes.Equal(decoded, target.Body) || len(record)+tableEntrySize >= len(AppendRecord(nil, object.KindBlob, target.Body)) {
			t.Errorf("seed %d: the delta of %d bytes is wrong or too long, error %v", seed, len(record), err)
		}
	}
	if deltaCount < 30 || deltaCount > 90 {
		t.Errorf("%d of 100 edits have a delta, expected both outcomes often", deltaCount)
	}
}

func TestChainsAreBounded(t *testing.T) {
	for editSize, expectedDepth := range map[int]int{10: MaxDeltaDepth, 45_000: 8} {
		first := newBlob(generateNoise(0, 100_000))
		base, depth := first, 0
		for record := []byte(nil); ; depth++ {
			target := newBlob(slices.Concat(generateNoise(byte(depth+1), editSize), base.Body[editSize:]))
			if depth > 0 && encodeTestDelta(first, base, record) != nil {
				t.Fatal("a blob has a delta against a chain that needs it")
			}
			if record, base = encodeTestDelta(target, base, record), target; record == nil {
				break
			}
		}
		if depth != expectedDepth {
			t.Errorf("edits of %d bytes give a chain of %d deltas, expected %d", editSize, depth, expectedDepth)
		}
	}
}

func TestDeltaWithAnOversizedResultIsRefused(t *testing.T) {
	base, target := newBlob(make([]byte, 100)), newBlob(make([]byte, deltaWindowSize+1))
	delta := Delta{Target: target.Hash, Base: base.Hash, frame: compressWithDictionary(target.Body, base.Body)}
	if _, err := ApplyDeltas(base.Body, delta); len(delta.frame) == 0 || !errors.Is(err, failure.ErrCorrupt) {
		t.Errorf("ApplyDeltas returned %v, expected ErrCorrupt", err)
	}
}

func TestTableHasTheBaseOfEachDelta(t *testing.T) {
	entries := generateTableEntries(300)
	for index := 0; index < len(entries); index += 3 {
		entries[index].Base = entries[index/6+1].Hash
	}
	table := EncodeTable(entries)
	slices.SortFunc(entries, func(a, b Entry) int { return a.Hash.Compare(b.Hash) })
	if decoded, err := DecodeTable(table); err != nil || !slices.Equal(decoded, entries) {
		t.Errorf("a table with bases does not round-trip, error %v", err)
	}
}

// FuzzDecodeDelta gives each payload a correct checksum, so that the fuzzer reaches the fields and the frame.
func FuzzDecodeDelta(f *testing.F) {
	versions, records := getGoldenChain()
	for _, record := range records {
		f.Add(record[2 : len(record)-4])
	}
	suffixFrame, _ := hex.DecodeString(goldenSuffixFrame)
	f.Add(slices.Concat(versions[1].Hash[:], versions[0].Hash[:], []byte{0, 0, suffixFrameMarker, 100}, suffixFrame[3:]))
	f.Fuzz(func(t *testing.T, payload []byte) {
		delta, err := DecodeDelta(sealDeltaPayload(bytes.Clone(payload)))
		var body []byte
		if err == nil {
			body, err = ApplyDeltas(versions[0].Body, delta)
		}
		if (err == nil && newBlob(body).Hash != delta.Target) || (err != nil && !errors.Is(err, failure.ErrCorrupt)) {
			t.Fatalf("the delta gives %d bytes, error %v", len(body), err)
		}
	})
}
