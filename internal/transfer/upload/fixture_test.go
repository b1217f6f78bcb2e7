package upload_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

var errReset = errors.New("connection reset")

func generateValue(seed uint8, size int) string {
	content := make([]byte, size)
	MustReturn(rand.NewChaCha8([32]byte{seed}).Read(content))
	return string(content)
}

// corruptOnEachServer changes one byte in the middle of the first record of content.
func corruptOnEachServer(t *testing.T, servers *Remote, content string) {
	for index := range servers.URLs {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), content[1000:1032])
	}
}

// expectValueOnEachServer checks that a new lazy clone of each server alone reads expected under key on main.
func expectValueOnEachServer(t *testing.T, servers *Remote, key, expected string) {
	t.Helper()
	options := bkv.CloneOptions{Options: servers.Options, Lazy: true}
	options.Remote.AllowPartial = true
	for index, url := range servers.URLs {
		clone, _, err := bkv.Clone(t.Context(), []string{url}, t.TempDir(), options)
		if err != nil {
			t.Fatalf("clone of server %d: %v", index, err)
		}
		if actual, err := clone.Get(t.Context(), "origin/main", key); string(actual) != expected {
			t.Errorf("server %d returns %d bytes of %q with error %v, expected %d", index, len(actual), key, err, len(expected))
		}
		MustSucceed(clone.Close())
	}
}

// storedSlice is a slice in a data file of the first server.
type storedSlice struct {
	slice.Address
	path string
}

// listSlices returns the whole slices in the data files of the first server, other than those of known.
func listSlices(servers *Remote, known ...storedSlice) (stored []storedSlice) {
	for _, path := range servers.GlobFiles(0, "packs/*.data") {
		for data := MustReturn(os.ReadFile(path)); ; {
			address, isValid := slice.DecodeMarker(data)
			if !isValid || address.Length > int64(len(data)) {
				break
			} else if data = data[address.Length:]; !slices.Contains(known, storedSlice{address, path}) {
				stored = append(stored, storedSlice{address, path})
			}
		}
	}
	return stored
}

// findPart returns the first part of the first unsaved upload of lab. A part that was in flight at an interruption belongs to none.
func findPart(servers *Remote, lab *bkv.Repository) storedSlice {
	stored, part := listSlices(servers), readPushState(lab).Unsaved[0].Slices[0].Address
	return stored[slices.IndexFunc(stored, func(next storedSlice) bool { return next.Address == part })]
}

// replaceByLateAppend truncates the data file at the start of s, and extends it beyond its previous size.
func (s storedSlice) replaceByLateAppend() {
	EditFile(s.path, func(data []byte) []byte { return append(data[:s.Offset], bytes.Repeat([]byte("late"), len(data))...) })
}

// corruptTable changes the last byte of the table of s, which its trailer does not cover.
func (s storedSlice) corruptTable() {
	EditFile(s.path, func(data []byte) []byte {
		data[s.GetEnd()-slice.TrailerSize-1] ^= 0xff
		return data
	})
}

// zeroRecords overwrites all but the marker, the header and the trailer of s with zeros.
func (s storedSlice) zeroRecords() {
	EditFile(s.path, func(data []byte) []byte {
		clear(data[s.Offset+s.GetRecordsOffset() : s.GetEnd()-slice.TrailerSize])
		return data
	})
}

func (s storedSlice) truncateFile() { MustSucceed(os.Truncate(s.path, s.Offset)) }

// pushWithHook pushes lab through hook on the first server.
func pushWithHook(ctx context.Context, servers *Remote, lab *bkv.Repository, hook RequestHook) (bkv.PushResult, error) {
	options := &GetOptions(lab).Remote
	defer func(original bkv.RemoteOptions) { *options = original }(*options)
	WrapTransport(options, servers.URLs[0], hook.WrapTransport)
	return lab.Push(ctx, bkv.PushOptions{})
}

// interruptPush cancels a push of lab once that has moved the ref.
func interruptPush(t *testing.T, servers *Remote, lab *bkv.Repository) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := pushWithHook(ctx, servers, lab, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if IsEntryAppend(request.Path, request.Data) {
			defer cancel()
		}
		return send(request)
	})
	if head := servers.ReadHeads(0)["heads/main"]; err == nil || head != MustReturn(lab.Resolve(t.Context(), "main")) {
		t.Fatalf("push = %v with the head %s, expected an interruption after its entry", err, head)
	}
}

// interruptLargePush returns a clone whose push has failed after it has written 16 parts.
func interruptLargePush(t *testing.T, servers *Remote) *bkv.Repository {
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "import", 400, 3000)
	var partCount atomic.Int64
	if _, err := pushWithHook(t.Context(), servers, lab, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, ".data") && partCount.Add(1) > 22 {
			return transport.ErrRejected
		}
		return send(request)
	}); err == nil {
		t.Fatal("the first push was not interrupted")
	}
	return lab
}

// readPushState returns the file in which the pushes of lab keep their uploads and their read-backs.
func readPushState(lab *bkv.Repository) (state upload.State) {
	MustSucceed(json.Unmarshal(MustReturn(GetStore(lab).Local.ReadFile(fmt.Sprint("push-", codec.ComputeDigest([]byte(bkv.DefaultRemote))))), &state))
	return state
}

// expectIntactPush checks that the push of lab is saved, and that the server then has all of its data.
func expectIntactPush(t *testing.T, servers *Remote, lab *bkv.Repository) {
	t.Helper()
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ExpectIntact(lab)
	servers.ExpectOnEachServer(lab, "main")
}
