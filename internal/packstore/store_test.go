package packstore

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

var testPackID = codec.ID{0xAB, 0xCD}

// runOnEachTransport calls test with an empty Store, and with the local path of its server's root.
func runOnEachTransport(t *testing.T, test func(t *testing.T, store Store, root string)) {
	for _, scheme := range []string{"local", "sftp"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			url, options := root, transport.Options{}
			if scheme == "sftp" {
				server := sshtest.MustStart(t, sshtest.Config{})
				url, options = server.GetURL(root), server.GetOptions()
			}
			client, err := backend.Environment{IsSerial: dial.IsSerial, Dial: func(url string, onReceive func(int)) (transport.Transport, error) {
				options.OnReceive = onReceive
				return dial.Open(url, options)
			}}.WithDefaults().NewClient(url, 0, func(limit time.Duration) time.Duration { return limit / 2 })
			MustSucceed(t, err)
			t.Cleanup(func() { client.Close() })
			for _, name := range []string{PackDirectory, LockDirectory} {
				MustSucceed(t, os.MkdirAll(filepath.Join(root, "store", name), 0o777))
			}
			test(t, Store{Client: client, Directory: "store"}, root)
		})
	}
}

func newSlice(t *testing.T, nonce byte, offset int64, blob []byte) *slice.Slice {
	encoded, err := slice.Encode(slice.Header{Nonce: codec.ID{nonce}}, []slice.Record{{Hash: object.Hash{1}, Kind: object.KindBlob, Data: blob}})
	MustSucceed(t, err)
	encoded.SetLocation(testPackID, offset)
	return encoded
}

func expectReadable(t *testing.T, store Store, expected *slice.Slice) {
	t.Helper()
	data, err := store.ReadRange(t.Context(), expected.Address, 0, expected.Address.Length, func(data []byte) error {
		_, _, _, err := slice.Decode(expected.Address, data)
		return err
	})
	if err != nil || !bytes.Equal(data, expected.Data) {
		t.Errorf("read %d of the %d bytes of %s: %v", len(data), len(expected.Data), expected.Address, err)
	}
}

func TestDisplacedSliceIsServedByItsSideFile(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, root string) {
		first := newSlice(t, 1, 0, GenerateBytes(1, 3<<20)) // several segments
		second, rival := newSlice(t, 2, first.Address.GetEnd(), []byte("equal")), newSlice(t, 3, first.Address.GetEnd(), []byte("equal"))
		MustSucceed(t, store.Append(t.Context(), first, AppendOptions{WindowSize: 64 << 10}))
		MustSucceed(t, store.Append(t.Context(), second, AppendOptions{}))
		index, err := os.ReadFile(filepath.Join(root, store.GetPackPath(testPackID, IndexSuffix)))
		if err != nil || !bytes.Equal(index, append(first.EncodeIndex(), second.EncodeIndex()...)) {
			t.Errorf("the index file has %d bytes, expected both headers and tables: %v", len(index), err)
		}
		ExpectError(t, store.Append(t.Context(), rival, AppendOptions{}), ErrDisplaced)
		_, err = store.ReadHeader(t.Context(), rival.Address)
		ExpectError(t, err, failure.ErrCorrupt)
		MustSucceed(t, store.WriteSideFile(t.Context(), rival.Address, rival.Data))
		for _, expected := range []*slice.Slice{first, second, rival} {
			expectReadable(t, store, expected)
		}
		rangeFile := NewRangeFile([]slice.Address{first.Address, second.Address})
		MustSucceed(t, os.Rename(filepath.Join(root, store.GetPackPath(testPackID, DataSuffix)), filepath.Join(root, store.GetRangePath(rangeFile))))
		expectReadable(t, store, second) // through the listing
		readWithoutListing := func() error {
			_, err := store.ReadRangeWithOptions(t.Context(), second.Address, 0, 1, ReadOptions{SkipsListing: true}, func([]byte) error { return nil })
			return err
		}
		ExpectError(t, readWithoutListing(), ErrAbsent)
		MustSucceed(t, os.WriteFile(filepath.Join(root, store.GetPackPath(testPackID, RangesSuffix)), []byte("\ntorn\n"+rangeFile.GetName()), 0o666))
		MustSucceed(t, readWithoutListing())
		_, err = store.ReadHeader(t.Context(), newSlice(t, 4, 8<<20, []byte("absent")).Address)
		ExpectError(t, err, ErrAbsent)
	})
}

func TestRollbackRemovesOnlyAnIncompleteSlice(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, root string) {
		saved := newSlice(t, 1, 0, []byte("saved"))
		torn := newSlice(t, 2, saved.Address.GetEnd(), saved.Data) // The value contains a marker and a trailer.
		MustSucceed(t, store.Append(t.Context(), saved, AppendOptions{}))
		dataPath, whole := filepath.Join(root, store.GetPackPath(testPackID, DataSuffix)), append(bytes.Clone(saved.Data), torn.Data...)
		corrupt := bytes.Clone(whole[:len(whole)-1])
		corrupt[20] ^= 1 // the length of the saved slice
		for _, test := range []struct{ before, after []byte }{
			{whole, whole}, {whole[:len(saved.Data)+1], saved.Data}, {corrupt, corrupt}, {whole[:len(whole)-1], saved.Data},
			{whole[:torn.Address.Offset+torn.Address.GetRecordsOffset()+saved.Address.Length], saved.Data},
		} {
			MustSucceed(t, os.WriteFile(dataPath, test.before, 0o666))
			removedBytes, err := store.RollBack(t.Context(), testPackID, 0)
			if after, _ := os.ReadFile(dataPath); err != nil || !bytes.Equal(after, test.after) || removedBytes != int64(len(test.before)-len(after)) {
				t.Errorf("the rollback of %d bytes left %d, expected %d: %v", len(test.before), len(after), len(test.after), err)
			}
		}
		if locks, err := os.ReadDir(filepath.Join(root, "store", LockDirectory)); err != nil || len(locks) > 0 {
			t.Errorf("locks %v remain: %v", locks, err)
		}
		// The paused writer's slice lands at its address, but behind the seal.
		ExpectError(t, store.Append(t.Context(), torn, AppendOptions{}), ErrDisplaced)
	})
}
