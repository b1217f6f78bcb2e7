package tree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

func TestGoldenRoots(t *testing.T) {
	if expected := object.ComputeHash(object.KindNode, []byte{0, 0, 0}); EmptyRoot != expected {
		t.Errorf("EmptyRoot is %s, expected %s", EmptyRoot, expected)
	}
	objects := &object.Memory{}
	longKeys, unrankedKeys := model{}, model{}
	for index := range 500 {
		longKeys[fmt.Sprintf("%04096d", index)] = value.Ref{Hash: object.Hash{1}, Size: 5 << 30}
	}
	for index := range 2000 {
		if key := fmt.Sprint(index); computeRank([]byte(key)) == 0 {
			unrankedKeys[key] = newRef(index)
		}
	}
	for index, test := range []struct {
		root     object.Hash
		expected string
	}{
		{mustApplyRun(t, objects, EmptyRoot, "data/", 0, 1), "52db6793e2361465941e63d4a45b650056ea3337edab825cb72699a34b26250a"},
		{mustApplyRun(t, objects, EmptyRoot, "data/", 0, 100_000), "18f179fa256a0f7a158fd4e43883e43f61660f05088b389f461aff35b46c7dda"},
		{mustApply(t, objects, EmptyRoot, longKeys), "a704b323ac46c382c67e13fc00f9cbe9215085a6b85bea8145c7f6bf0ed159ee"},
		{mustApply(t, objects, EmptyRoot, unrankedKeys), "53cc0ee664c3c34b92daa7be1af17e8cf423f9948d4d9be70d25096e23435c0e"},
	} {
		if test.root.String() != test.expected {
			t.Errorf("root %d is %s, expected %s", index, test.root, test.expected)
		}
	}
}

func TestNodeSizeIsBounded(t *testing.T) {
	random, longKeys := rand.New(rand.NewPCG(1, 1)), model{}
	for len(longKeys) < 1500 {
		if key := fmt.Sprintf("%016x", random.Uint64()) + strings.Repeat("x", MaxKeySize-16); computeRank([]byte(key)) == 0 {
			longKeys[key] = newRef(0)
		}
	}
	objects := &object.Memory{}
	for hash, kind := range mustListClosure(t, objects, mustApply(t, objects, EmptyRoot, longKeys)) {
		if kind == object.KindNode {
			if _, body, err := objects.Read(t.Context(), hash); err != nil || len(body) > 100<<10 {
				t.Fatalf("node has %d bytes, error %v, expected at most 100 KiB", len(body), err)
			}
		}
	}
}

func TestApplyRejectsInvalidEdits(t *testing.T) {
	valid := newRef(1)
	for name, edits := range map[string][]Entry{
		"empty key":     {{nil, valid}},
		"long key":      {{bytes.Repeat([]byte("k"), MaxKeySize+1), valid}},
		"NUL":           {{[]byte("a\x00"), valid}},
		"invalid UTF-8": {{[]byte("a\xff"), valid}},
		"duplicate":     {{[]byte("a"), valid}, {[]byte("a"), valid}},
		"descending":    {{[]byte("b"), valid}, {[]byte("a"), valid}},
		"zero hash":     {{[]byte("a"), value.Ref{Size: 1}}},
		"negative size": {{[]byte("a"), value.Ref{Hash: valid.Hash, Size: -1}}},
	} {
		_, err := Apply(t.Context(), &object.Memory{}, EmptyRoot, func(yield func(Entry, error) bool) {
			for _, edit := range edits {
				if !yield(edit, nil) {
					return
				}
			}
		})
		if !errors.Is(err, failure.ErrInvalid) {
			t.Errorf("%s: Apply returned %v, expected ErrInvalid", name, err)
		}
	}
}

func newEntryItems(keys ...string) (items []item) {
	for _, key := range keys {
		items = append(items, newEntryItem([]byte(key), newRef(0)))
	}
	return items
}

// runOperations returns the error of each operation. All of them reach the key "b" under root.
func runOperations(ctx context.Context, objects object.ReadWriter, root, other object.Hash) map[string]error {
	errs := map[string]error{"Scan": nil}
	for _, err := range Scan(ctx, objects, root, nil) {
		errs["Scan"] = err
	}
	_, errs["Apply"] = Apply(ctx, objects, root, model{"b": newRef(1)}.listEntries())
	_, errs["Merge"] = Merge(ctx, objects, EmptyRoot, root, other, func(_ []byte, _, left, _ value.Ref) (value.Ref, error) { return left, nil })
	errs["WalkAdded"] = WalkAdded(ctx, objects, root, []object.Hash{other}, func(object.Hash, object.Kind) error { return nil })
	return errs
}

func TestCorruptNodesAreRejected(t *testing.T) {
	objects := &object.Memory{}
	mustStore := func(kind object.Kind, body []byte) object.Hash {
		hash, err := objects.Write(kind, body)
		mustSucceed(t, err)
		return hash
	}
	leafBody := appendNode(nil, newEntryItems("b", "c"))
	leaf := mustStore(object.KindNode, leafBody)
	encodeParent := func(first, last string, level int, hash object.Hash) []byte {
		return appendNode(nil, []item{{first: []byte(first), last: []byte(last), level: level, hash: hash}})
	}
	other := mustApply(t, objects, EmptyRoot, model{"b": newRef(2)})
	for name, body := range map[string][]byte{
		"descending keys": appendNode(nil, newEntryItems("c", "b")),
		"duplicate keys":  appendNode(nil, newEntryItems("b", "b")),
		"prefix after":    appendNode(nil, newEntryItems("bb", "b")),
		"empty key":       appendNode(nil, newEntryItems("", "b")),
		"NUL":             appendNode(nil, newEntryItems("b\x00")),
		"split rune":      appendNode(nil, newEntryItems("b\xc3", "\xa9")),
		"long key":        appendNode(nil, newEntryItems(strings.Repeat("b", MaxKeySize+1))),
		"no items":        {1, 0, 0},
		"truncated":       leafBody[:len(leafBody)-1],
		"trailing byte":   append(bytes.Clone(leafBody), 0),
		"wrong first key": encodeParent("a", "c", 0, leaf),
		"wrong last key":  encodeParent("b", "d", 0, leaf),
		"reversed range":  encodeParent("c", "b", 0, leaf),
		"wrong level":     encodeParent("b", "c", 1, leaf),
		"excessive level": encodeParent("b", "c", maxLevel, leaf),
		"missing child":   encodeParent("b", "c", 0, object.Hash{1}),
		"blob as child":   encodeParent("b", "c", 0, mustStore(object.KindBlob, leafBody)),
	} {
		root := mustStore(object.KindNode, body)
		errs := runOperations(t.Context(), objects, root, other)
		_, _, errs["Get"] = Get(t.Context(), objects, root, []byte("b"))
		for operation, err := range errs {
			if !errors.Is(err, failure.ErrCorrupt) {
				t.Errorf("%s: %s returned %v, expected ErrCorrupt", name, operation, err)
			}
		}
	}
}

func TestErrorsAndCancellation(t *testing.T) {
	objects := &object.Memory{}
	root := mustApplyRun(t, objects, EmptyRoot, "", 0, 20_000)
	other := mustApplyRun(t, objects, EmptyRoot, "", 1, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for operation, err := range runOperations(ctx, objects, root, other) {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("%s returned %v, expected context.Canceled", operation, err)
		}
	}

	errs := map[string]error{}
	_, errs["Apply"] = Apply(t.Context(), objects, root, func(yield func(Entry, error) bool) { yield(Entry{}, io.ErrClosedPipe) })
	_, errs["Merge"] = Merge(t.Context(), objects, EmptyRoot, root, mustApply(t, objects, root, model{"00012345": newRef(0)}),
		func([]byte, value.Ref, value.Ref, value.Ref) (value.Ref, error) { return value.Ref{}, io.ErrClosedPipe })
	errs["WalkAdded"] = WalkAdded(t.Context(), objects, root, nil, func(object.Hash, object.Kind) error { return io.ErrClosedPipe })
	for operation, err := range errs {
		if !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("%s returned %v, expected the callback's error", operation, err)
		}
	}

	for entry, err := range Scan(t.Context(), objects, root, nil) {
		if err != nil || string(entry.Key) != "00000000" {
			t.Errorf("first entry is %q, error %v", entry.Key, err)
		}
		break
	}
}

func TestWalkAddedVisitsChangedChunks(t *testing.T) {
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	objects := newLazyStore(&object.Memory{})
	var bases []object.Hash
	for version := range 2 {
		known := maps.Clone(objects.present)
		data[len(data)/2] = byte(version)
		ref, err := value.WriteBytes(objects, data)
		mustSucceed(t, err)
		root := mustApply(t, objects, EmptyRoot, model{"large": ref})
		expected := slices.DeleteFunc(slices.Collect(maps.Keys(objects.present)), func(hash object.Hash) bool { return known[hash] })
		actual, kinds := mustWalkAdded(t, objects, root, bases...)
		slices.SortFunc(expected, object.Hash.Compare)
		slices.SortFunc(actual, object.Hash.Compare)
		if !slices.Equal(actual, expected) || kinds[ref.Hash] != object.KindChunkList {
			t.Errorf("version %d: %d visits differ from the %d new objects", version, len(actual), len(expected))
		}
		bases = append(bases, root)
	}
}

func FuzzDecodeNode(f *testing.F) {
	f.Add(appendNode(nil, newEntryItems("a", "ab", "é")))
	f.Add(appendNode(nil, []item{{first: []byte("a"), last: []byte("a"), hash: object.Hash{1}}, {first: []byte("b"), last: []byte("bc"), hash: object.Hash{2}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		items, err := decodeNode(body, new(nodeBuffer))
		if err != nil {
			return
		}
		var previous []byte
		for _, child := range items {
			mustSucceed(t, errors.Join(ValidateKey(child.first), ValidateKey(child.last)))
			if bytes.Compare(previous, child.first) >= 0 || bytes.Compare(child.first, child.last) > 0 {
				t.Fatalf("accepted keys out of order: %q, %q, %q", previous, child.first, child.last)
			}
			previous = child.last
		}
		if !bytes.Equal(appendNode(nil, items), body) {
			t.Fatalf("accepted the non-canonical encoding %x", body)
		}
	})
}

// FuzzApply reads each pair of bytes as one edit: the key's index, and the value (even for a deletion).
func FuzzApply(f *testing.F) {
	f.Add([]byte{1, 1, 2, 1, 9, 3, 2, 0, 1, 0})
	keys := getKeyPools()[3]
	f.Fuzz(func(t *testing.T, script []byte) {
		objects, root, contents := &object.Memory{}, EmptyRoot, model{}
		for pair := range slices.Chunk(script[:len(script)&^1], 2) {
			edits := model{keys[int(pair[0])%len(keys)]: []value.Ref{{}, newRef(int(pair[1]))}[pair[1]&1]}
			root, contents = mustApply(t, objects, root, edits), contents.applyEdits(edits)
		}
		mustMatchReference(t, objects, root, contents)
	})
}
