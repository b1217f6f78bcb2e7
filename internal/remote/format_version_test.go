package remote_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// formatRemote is a pair to which author has pushed one numeric value.
type formatRemote struct {
	*Remote
	author *bkv.Repository
	// plainRecord and columnarRecord are the two encodings of that value.
	plainRecord, columnarRecord []byte
}

func startFormatRemote(t *testing.T, version int) *formatRemote {
	r := &formatRemote{Remote: StartWithFormat(t, 2, version)}
	var table []byte
	for row := range 2000 {
		table = fmt.Appendf(table, "%d,%d\n", row, row*row)
	}
	r.author = r.CloneFrom()
	MustSucceed(r.author.PutBytes(t.Context(), "table", table))
	MustReturn(r.author.Commit(t.Context(), "Add a table"))
	ExpectPush(t, r.author, bkv.PushSaved, nil)
	r.plainRecord = pack.AppendPlainRecord(nil, object.KindBlob, table)
	r.columnarRecord = MustReturn(GetStore(r.author).ReadRecord(object.ComputeHash(object.KindBlob, table)))
	if !pack.IsColumnar(r.columnarRecord) {
		t.Fatal("the clone has stored a plain record")
	}
	return r
}

// changeDataFiles replaces the content of each data file of the first server with the result of change.
func (r *formatRemote) changeDataFiles(change func([]byte) []byte) {
	for _, path := range MustReturn(filepath.Glob(filepath.Join(r.Roots[0], "packs", "*.data"))) {
		MustSucceed(os.WriteFile(path, change(MustReturn(os.ReadFile(path))), 0o666))
	}
}

// setUnknownTag makes the first server's record of the value undecodable.
func (r *formatRemote) setUnknownTag() {
	r.changeDataFiles(func(data []byte) []byte {
		data[max(bytes.Index(data, r.plainRecord), bytes.Index(data, r.columnarRecord))] = 0x21
		return data
	})
}

// addUnknownFeature adds a required feature to the first server's format file.
func (r *formatRemote) addUnknownFeature() {
	path := filepath.Join(r.Roots[0], "format")
	MustSucceed(os.WriteFile(path, bytes.Replace(MustReturn(os.ReadFile(path)), []byte(`[]`), []byte(`["deltas"]`), 1), 0o666))
}

// expectOneRecord requires that the first server has the value once, in the encoding of version.
func (r *formatRemote) expectOneRecord(version int) {
	r.T.Helper()
	var counts, expected [2]int
	r.changeDataFiles(func(data []byte) []byte {
		counts[0] += bytes.Count(data, r.plainRecord)
		counts[1] += bytes.Count(data, r.columnarRecord)
		return data
	})
	if expected[version-1] = 1; counts != expected {
		r.T.Errorf("format %d: the server has %v plain and columnar records, expected %v", version, counts, expected)
	}
}

func TestPushAndRepairWriteTheRecordsOfTheRemotesFormat(t *testing.T) {
	for version := 1; version <= bkv.LatestFormat; version++ {
		servers := startFormatRemote(t, version)
		servers.expectOneRecord(version)
		servers.setUnknownTag()
		MustReturn(servers.author.Repair(t.Context(), bkv.RepairOptions{}))
		servers.expectOneRecord(version)
	}
}

func TestWriteBackWritesTheRecordsOfTheRemotesFormat(t *testing.T) {
	for version := 1; version <= bkv.LatestFormat; version++ {
		servers := startFormatRemote(t, version)
		servers.setUnknownTag()
		reader, _, err := bkv.Clone(t.Context(), servers.URLs, t.TempDir(), bkv.CloneOptions{Options: servers.Options, Lazy: true})
		MustSucceed(err)
		table := MustReturn(reader.Get(t.Context(), "main", "table"))
		MustSucceed(GetStore(reader).ReplaceRecord(object.ComputeHash(object.KindBlob, table), servers.columnarRecord))
		ExpectPush(t, reader, bkv.PushUpToDate, nil)
		MustSucceed(reader.Close())
		servers.expectOneRecord(version)
	}
}

func TestRecordOfAFeatureThatIsAddedDuringAReadIsNoCorruption(t *testing.T) {
	for name, read := range map[string]func(urls []string, options bkv.Options) error{
		"clone": func(urls []string, options bkv.Options) error {
			_, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: options})
			return err
		},
		"verify": func(urls []string, options bkv.Options) error {
			_, err := bkv.VerifyRemote(t.Context(), urls, bkv.VerifyRemoteOptions{}, options.Remote)
			return err
		},
	} {
		servers := startFormatRemote(t, bkv.LatestFormat)
		servers.setUnknownTag()
		addFeature := sync.OnceFunc(servers.addUnknownFeature)
		options := servers.WithReadHook(0, func(readPath string) error {
			if strings.HasPrefix(readPath, "packs/") {
				addFeature()
			}
			return nil
		}).Options
		if err := read(servers.URLs[:1], options); errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "upgrade bkv") {
			t.Errorf("%s returned %v, expected a request to upgrade", name, err)
		}
	}
}

func TestRecordOfAFeatureThatIsAddedDuringALazyReadIsNoCorruption(t *testing.T) {
	servers := startFormatRemote(t, bkv.LatestFormat)
	value := make([]byte, 1<<20) // a lazy clone downloads a small slice whole
	MustReturn(rand.NewChaCha8([32]byte{}).Read(value))
	MustSucceed(servers.author.PutBytes(t.Context(), "large", value))
	MustReturn(servers.author.Commit(t.Context(), "Add a large value"))
	ExpectPush(t, servers.author, bkv.PushSaved, nil)

	var isCloned atomic.Bool
	addFeature := sync.OnceFunc(servers.addUnknownFeature)
	options := servers.WithReadHook(0, func(readPath string) error {
		if isCloned.Load() && strings.HasSuffix(readPath, ".data") {
			addFeature()
		}
		return nil
	}).Options
	options.Remote.AllowPartial = true
	reader, _, err := bkv.Clone(t.Context(), servers.URLs[:1], t.TempDir(), bkv.CloneOptions{Options: options, Lazy: true})
	MustSucceed(err)
	defer reader.Close()
	isCloned.Store(true)
	erased := value[len(value)/2:][:16]
	servers.changeDataFiles(func(data []byte) []byte { return bytes.Replace(data, erased, make([]byte, len(erased)), 1) })
	if _, err := reader.Get(t.Context(), "main", "large"); !strings.Contains(fmt.Sprint(err), "upgrade bkv") {
		t.Errorf("Get returned %v, expected a request to upgrade", err)
	}
}

func TestInitRefusesAnUnknownFormat(t *testing.T) {
	for _, version := range []int{0, 4} {
		if err := bkv.InitRemoteWithFormat(t.Context(), []string{t.TempDir()}, version, bkv.RemoteOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("version %d gave %v, expected ErrInvalid", version, err)
		}
	}
}
