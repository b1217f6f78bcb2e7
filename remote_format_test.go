package bkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// formatRemote is a pair to which author has pushed one numeric value.
type formatRemote struct {
	*testRemote
	author *Repository
	// plainRecord and columnarRecord are the two encodings of that value.
	plainRecord, columnarRecord []byte
}

func startFormatRemote(t *testing.T, version int) *formatRemote {
	r := &formatRemote{testRemote: startRemoteWithFormat(t, 2, version)}
	var table []byte
	for row := range 2000 {
		table = fmt.Appendf(table, "%d,%d\n", row, row*row)
	}
	r.author = r.cloneFrom()
	mustSucceed(r.author.PutBytes(t.Context(), "table", table))
	mustReturn(r.author.Commit(t.Context(), "Add a table"))
	expectPush(t, r.author, PushSaved, nil)
	r.plainRecord = pack.AppendPlainRecord(nil, object.KindBlob, table)
	r.columnarRecord = mustReturn(r.author.store.ReadRecord(object.ComputeHash(object.KindBlob, table)))
	if !pack.IsColumnar(r.columnarRecord) {
		t.Fatal("the clone has stored a plain record")
	}
	return r
}

// changeDataFiles replaces the content of each data file of the first server with the result of change.
func (r *formatRemote) changeDataFiles(change func([]byte) []byte) {
	for _, path := range mustReturn(filepath.Glob(filepath.Join(r.roots[0], "packs", "*.data"))) {
		mustSucceed(os.WriteFile(path, change(mustReturn(os.ReadFile(path))), 0o666))
	}
}

// setUnknownTag makes the first server's record of the value undecodable.
func (r *formatRemote) setUnknownTag() {
	r.changeDataFiles(func(data []byte) []byte {
		data[max(bytes.Index(data, r.plainRecord), bytes.Index(data, r.columnarRecord))] = 0x21
		return data
	})
}

// expectOneRecord requires that the first server has the value once, in the encoding of version.
func (r *formatRemote) expectOneRecord(version int) {
	r.t.Helper()
	var counts, expected [2]int
	r.changeDataFiles(func(data []byte) []byte {
		counts[0] += bytes.Count(data, r.plainRecord)
		counts[1] += bytes.Count(data, r.columnarRecord)
		return data
	})
	if expected[version-1] = 1; counts != expected {
		r.t.Errorf("format %d: the server has %v plain and columnar records, expected %v", version, counts, expected)
	}
}

func TestPushAndRepairWriteTheRecordsOfTheRemotesFormat(t *testing.T) {
	for version := 1; version <= LatestFormat; version++ {
		servers := startFormatRemote(t, version)
		servers.expectOneRecord(version)
		servers.setUnknownTag()
		mustReturn(servers.author.Repair(t.Context(), RepairOptions{}))
		servers.expectOneRecord(version)
	}
}

func TestWriteBackWritesTheRecordsOfTheRemotesFormat(t *testing.T) {
	for version := 1; version <= LatestFormat; version++ {
		servers := startFormatRemote(t, version)
		servers.setUnknownTag()
		reader, _, err := Clone(t.Context(), servers.urls, t.TempDir(), CloneOptions{Options: servers.options, Lazy: true})
		mustSucceed(err)
		table := mustReturn(reader.Get(t.Context(), "main", "table"))
		mustSucceed(reader.store.ReplaceRecord(object.ComputeHash(object.KindBlob, table), servers.columnarRecord))
		expectPush(t, reader, PushUpToDate, nil)
		mustSucceed(reader.Close())
		servers.expectOneRecord(version)
	}
}

func TestRecordOfAFeatureThatIsAddedDuringAReadIsNoCorruption(t *testing.T) {
	for name, read := range map[string]func(urls []string, options Options) error{
		"clone": func(urls []string, options Options) error {
			_, _, err := Clone(t.Context(), urls, t.TempDir(), CloneOptions{Options: options})
			return err
		},
		"verify": func(urls []string, options Options) error {
			_, err := VerifyRemote(t.Context(), urls, VerifyRemoteOptions{}, options.Remote)
			return err
		},
	} {
		servers := startFormatRemote(t, LatestFormat)
		servers.setUnknownTag()
		path := filepath.Join(servers.roots[0], "format")
		extended := bytes.Replace(mustReturn(os.ReadFile(path)), []byte(`[]`), []byte(`["deltas"]`), 1)
		options := servers.options
		setPackReadHook(&options.Remote, sync.OnceFunc(func() { mustSucceed(os.WriteFile(path, extended, 0o666)) }))
		if err := read(servers.urls[:1], options); errors.Is(err, ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "upgrade bkv") {
			t.Errorf("%s returned %v, expected a request to upgrade", name, err)
		}
	}
}

func TestInitRefusesAnUnknownFormat(t *testing.T) {
	for _, version := range []int{0, LatestFormat + 1} {
		if err := InitRemoteWithFormat(t.Context(), []string{t.TempDir()}, version, RemoteOptions{}); !errors.Is(err, ErrInvalid) {
			t.Errorf("version %d gave %v, expected ErrInvalid", version, err)
		}
	}
}

// packReadHook is a transport that calls onPackRead before each read of a pack file.
type packReadHook struct {
	transport.Transport
	onPackRead func()
}

func (h packReadHook) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(path, "packs/") {
		h.onPackRead()
	}
	return h.Transport.Read(ctx, path, offset, length)
}

func setPackReadHook(options *RemoteOptions, onPackRead func()) {
	options.adjustEnvironment = func(environment *remote.Environment) {
		dial := environment.Dial
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			opened, err := dial(url, onReceive)
			return packReadHook{opened, onPackRead}, err
		}
	}
}
