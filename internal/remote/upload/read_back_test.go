package upload_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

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

func TestChangedValueIsReadableAlthoughAnOlderVersionIsCorrupt(t *testing.T) {
	small, medium, large := generateValue(1, 20_000), generateValue(2, 200_000), generateValue(3, 1_500_000)
	for name, test := range map[string]struct {
		oldValue, key, newValue string
		deletesOldKey           bool
	}{
		"small edit":               {small, "table", small + "row", false},
		"delta":                    {medium, "table", medium + "row", false},
		"unchanged chunks":         {large, "table", large + "row", false},
		"copy":                     {medium, "copy", medium, false},
		"copy of a chunked value":  {large, "copy", large, false},
		"value of a deleted key":   {medium, "new", medium, true},
		"swap of chunked values":   {large, "sibling", large, false},
		"prefix of a longer value": {large, "table", large[:900_000], false},
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartLocal(t, 2).SetReadBackSize(0)
			lab, sibling := servers.CloneFrom(), generateValue(4, 300_000)
			MustSucceed(lab.PutBytes(t.Context(), "sibling", []byte(sibling)))
			CommitKey(t, lab, "table", test.oldValue)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if test.deletesOldKey {
				MustSucceed(lab.Delete(t.Context(), "table"))
			}
			SaveNewCommit(t, lab, "later")
			corruptOnEachServer(t, servers, test.oldValue)

			if test.key == "sibling" {
				MustSucceed(lab.PutBytes(t.Context(), "table", []byte(sibling)))
			}
			CommitKey(t, lab, test.key, test.newValue)
			maxSize := int64(700_000) // the new and the corrupt chunks
			if name == "copy of a chunked value" && GetDefaultFormat() == 1 {
				maxSize = int64(len(large)) + 2000 // format 1 has no reuse paths
			}
			if sent := ExpectPush(t, lab, bkv.PushSaved, nil).DataBytes; sent > 2*maxSize {
				t.Errorf("the push sent %d bytes to two servers, expected at most %d for each", sent, maxSize)
			}
			expectValueOnEachServer(t, servers, test.key, test.newValue)
		})
	}
}

func TestEveryChangedValueIsReadableAfterRandomCorruption(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			servers := StartLocal(t, 1).SetReadBackSize([]int{0, 1}[seed%2])
			lab, random := servers.CloneFrom(), rand.New(rand.NewPCG(seed, 0))
			versions := []string{generateValue(1, 3000), generateValue(2, 150_000), generateValue(3, 600_000)}
			current := map[string]string{}
			for round := range 8 {
				changed := map[string]string{}
				for index := range 1 + random.IntN(3) {
					key, content := fmt.Sprint("key", random.IntN(3)), versions[random.IntN(len(versions))]
					if random.IntN(2) == 0 || content == current[key] {
						offset := random.IntN(len(content))
						content = fmt.Sprint(content[:offset], round, index, content[offset:])
					}
					CommitKey(t, lab, key, content)
					current[key], changed[key], versions = content, content, append(versions, content)
				}
				ExpectPush(t, lab, bkv.PushSaved, nil)
				for key, content := range changed {
					expectValueOnEachServer(t, servers, key, content)
				}
				SaveNewCommit(t, lab, fmt.Sprint("later", round))
				// A record of at least this size is no node, and no sample of an append's ends covers its middle.
				blobs := slices.DeleteFunc(servers.ListRecords(0), func(record StoredRecord) bool { return record.Length < 2500 })
				for range 1 + len(blobs)/4 {
					blobs[random.IntN(len(blobs))].EditBytes(func(data []byte) { data[len(data)/2]++ })
				}
			}
		})
	}
}

func TestUncommittedCopyIsNoBase(t *testing.T) {
	servers := StartLocal(t, 1)
	lab, content := servers.CloneFrom(), generateValue(1, 20_000)
	CommitKey(t, lab, "table", content)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	original := servers.ListSlices(0)[0]
	SaveNewCommit(t, lab, "later")

	// A void entry names a copy of the slice in a sealed pack, which a rollback removes after the push.
	copied := original
	copied.Pack = lengthlog.ID{7}
	var copiedPaths []string
	for _, getPath := range []func(lengthlog.ID) string{remote.GetDataPath, remote.GetIndexPath} {
		path := filepath.Join(servers.Roots[0], getPath(copied.Pack))
		MustSucceed(os.WriteFile(path, MustReturn(os.ReadFile(filepath.Join(servers.Roots[0], getPath(original.Pack)))), 0o600))
		copiedPaths = append(copiedPaths, path)
	}
	for _, entry := range []lengthlog.Entry{
		{Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{1}, Epoch: 1, Packs: []lengthlog.ID{copied.Pack}},
		{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{2}, Epoch: 1, Slices: []lengthlog.Slice{copied}},
	} {
		servers.EditFiles(0, remote.LengthsPath, func(data []byte) []byte { return append(data, MustReturn(entry.Encode())...) })
	}
	CorruptValue(t, servers.GlobFiles(0, remote.GetDataPath(original.Pack)), content[1000:1032])

	CommitKey(t, lab, "table", content+"row")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	for _, path := range copiedPaths {
		MustSucceed(os.Truncate(path, 0))
	}
	expectValueOnEachServer(t, servers, "table", content+"row")
}

// pushPartially returns a clone that has made two pushes to only the first server. The first has content.
func pushPartially(t *testing.T, content string) (*Remote, *bkv.Repository) {
	servers := NewLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	servers.Servers[1].IsDown.Store(true)
	for _, key := range []string{"table", "later"} {
		CommitKey(t, lab, key, map[string]string{"table": content}[key])
		pushDuringOutage(t, lab)
	}
	servers.Servers[1].IsDown.Store(false)
	return servers, lab
}

func pushDuringOutage(t *testing.T, lab *bkv.Repository) {
	options := &GetOptions(lab).Remote
	options.RetryTimeout = time.Second
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	options.RetryTimeout = 0
}

func TestFirstSavedPushReadsBackWhatEarlierPushesUploaded(t *testing.T) {
	content := generateValue(1, 20_000)
	for name, upload := range map[string]func(*testing.T) (*Remote, *bkv.Repository){
		"interrupted after its entry": func(t *testing.T) (*Remote, *bkv.Repository) {
			servers := StartOnHTTP(t, 1)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "base")
			CommitKey(t, lab, "table", content)
			CommitKey(t, lab, "later", "1")
			interruptPush(t, servers, lab)
			MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
			return servers, lab
		},
		"refused": func(t *testing.T) (*Remote, *bkv.Repository) {
			servers := NewLocal(t, 2)
			other := servers.CloneFrom()
			SaveNewCommit(t, other, "base")
			lab := servers.CloneFrom()
			SaveNewCommit(t, other, "other")
			CommitKey(t, lab, "table", content)
			CommitKey(t, lab, "later", "1")
			ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
			MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
			return servers, lab
		},
		"partial": func(t *testing.T) (*Remote, *bkv.Repository) { return pushPartially(t, content) },
		"partial, and healed by another clone": func(t *testing.T) (*Remote, *bkv.Repository) {
			servers, lab := pushPartially(t, content)
			MustReturn(servers.CloneFrom().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
			return servers, lab
		},
	} {
		for _, command := range []string{"push", "sync", "sync after an upgrade"} {
			if strings.Contains(name, "healed") && strings.Contains(command, "upgrade") {
				continue // the state of release 0.3 shows no partial push any more
			}
			t.Run(name+", "+command, func(t *testing.T) {
				t.Parallel()
				servers, lab := upload(t)
				corrupted := *servers
				if name == "partial" {
					corrupted.URLs = servers.URLs[:1]
				}
				corruptOnEachServer(t, &corrupted, content)
				if strings.Contains(command, "upgrade") {
					removeUnsavedCommits(lab, servers.URLs)
				}
				if command != "push" {
					MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
				} else {
					MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				}
				expectValueOnEachServer(t, servers, "table", content)
				session := MustReturn(OpenSession(lab, "origin"))
				defer session.Close()
				if unsaved := session.Members[0].State.UnsavedCommits; len(unsaved) > 0 {
					t.Errorf("UnsavedCommits = %v after a saved push, expected none", unsaved)
				}
			})
		}
	}
}

func TestResumedPushSendsTheObjectsOfACorruptPartAgain(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, _ := interruptLargePush(t, servers, func(string) {})
	for _, record := range servers.ListRecords(0)[:10] {
		record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
	}
	expectIntactPush(t, servers, lab)
}

// The interrupted push writes three commits in one slice. Another clone pushes the last two one by one, so that the slice of
// the head links to the corrupt one only through another.
func TestUploadThatLinksToACorruptOneIndirectlyIsNoCopy(t *testing.T) {
	servers, exchange := StartWithSmallPacks(t, 1), StartOnHTTP(t, 1)
	ctx, lab := t.Context(), servers.CloneFrom()
	root := CommitKey(t, lab, "root", generateValue(1, 4000))
	later := []bkv.Hash{CommitKey(t, lab, "parent", "1"), CommitKey(t, lab, "child", "2")}
	MustSucceed(lab.AddRemote(ctx, "exchange", exchange.URLs...))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Remote: "exchange"}))
	interruptPush(t, servers, lab)
	upload := getLastSlice(servers)
	MustReturn(lab.Pull(ctx, bkv.PullOptions{}))

	analyst := servers.CloneFrom()
	MustReturn(analyst.CreateBranch(ctx, "base", root.String()))
	MustReturn(analyst.Push(ctx, bkv.PushOptions{Branches: []string{"base"}}))
	colleague := servers.OpenClone(false, "base")
	MustSucceed(colleague.AddRemote(ctx, "exchange", exchange.URLs...))
	MustReturn(colleague.Fetch(ctx, bkv.FetchOptions{Remote: "exchange"}))
	MustSucceed(SwitchTo(ctx, colleague, "review", root.String()))
	for _, commit := range later {
		MustReturn(colleague.Merge(ctx, []string{commit.String()}, bkv.MergeOptions{}))
		ExpectPush(t, colleague, bkv.PushSaved, nil)
	}
	servers.EditFiles(0, remote.GetDataPath(upload.Pack), func(data []byte) []byte { return make([]byte, len(data)) })
	expectPushDetectsLoss(t, lab)
}

// cuttingTransport ends each read of a data file after maxLength bytes, like a connection that is reset.
type cuttingTransport struct {
	transport.Transport
	maxLength int64
	cutCount  *atomic.Int64
}

func (c cuttingTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if !strings.HasSuffix(path, ".data") || length <= c.maxLength {
		return c.Transport.Read(ctx, path, offset, length)
	}
	c.cutCount.Add(1)
	data, err := c.Transport.Read(ctx, path, offset, c.maxLength)
	return data, errors.Join(err, errors.New("connection reset"))
}

func TestReadBackResumesOnConnectionsShorterThanAChunk(t *testing.T) {
	servers := StartLocal(t, 1).SetReadBackSize(0)
	var cutCount atomic.Int64
	lab := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return cuttingTransport{server, 5000, &cutCount}
	}).CloneFrom()
	content := generateValue(1, 2_000_000)
	CommitKey(t, lab, "log", content)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	CommitKey(t, lab, "log", content+"line")
	if sent := ExpectPush(t, lab, bkv.PushSaved, nil).DataBytes; sent > 300_000 || cutCount.Load() < 300 {
		t.Errorf("the push sent %d bytes with %d cut reads, expected it to read the unchanged chunks", sent, cutCount.Load())
	}
	expectValueOnEachServer(t, servers, "log", content+"line")
}
