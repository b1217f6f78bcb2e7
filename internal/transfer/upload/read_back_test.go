package upload_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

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
			const maxSize = 700_000 // the new and the corrupt chunks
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
				// A record of at least this size is no node.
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
	SaveNewCommit(t, lab, "base")
	other := servers.CloneFrom()
	CommitKey(t, lab, "table", content)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	SaveNewCommit(t, lab, "later")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content[1000:1032])

	// A refused push leaves an intact copy that no move reaches, which `remote gc` removes after the next push.
	known := listSlices(servers)
	CommitKey(t, other, "copy", content)
	ExpectPush(t, other, bkv.PushRefused, bkv.ErrRefused)
	copied := listSlices(servers, known...)[0]
	CommitKey(t, lab, "table", content+"row")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	copied.truncateFile()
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
		for _, command := range []string{"push", "sync"} {
			t.Run(name+", "+command, func(t *testing.T) {
				t.Parallel()
				servers, lab := upload(t)
				corrupted := *servers
				if name == "partial" {
					corrupted.URLs = servers.URLs[:1]
				}
				for index := range corrupted.URLs {
					CorruptValue(t, servers.GlobFiles(index, "packs/*"), content[1000:1032])
				}
				if command != "push" {
					MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
				} else {
					MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				}
				expectValueOnEachServer(t, servers, "table", content)
				if unsaved := readPushState(lab).Unsaved; len(unsaved) > 0 {
					t.Errorf("Unsaved = %v after a saved push, expected none", unsaved)
				}
			})
		}
	}
}

// Each attempt moves 12 MB at most, which is half of what one server must return.
func TestPushEndsAlthoughEveryAttemptIsShorterThanItsReadBack(t *testing.T) {
	content := generateValue(1, 24_000_000)
	for _, isAppend := range []bool{false, true} {
		t.Run(fmt.Sprint("append=", isAppend), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				newLink := func() *Link { return &Link{BytesPerSecond: 2_000_000, RoundTripTime: 40 * time.Millisecond} }
				lab := r.CloneThrough(newLink(), newLink())
				CommitKey(t, lab, "log", content)
				if isAppend {
					ExpectPush(t, lab, bkv.PushSaved, nil)
					CommitKey(t, lab, "log", content+"line")
				}
				var err error
				for attemptCount := 0; attemptCount == 0 || (err != nil && attemptCount < 12); attemptCount++ {
					ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
					_, err = lab.Push(ctx, bkv.PushOptions{})
					cancel()
				}
				if err != nil {
					t.Fatalf("push = %v after 12 attempts", err)
				}
				if progress := readPushState(lab).ReadBack; len(progress) > 0 {
					t.Errorf("ReadBack = %v after a saved push, expected none", progress)
				}
				r.ExpectSaved(lab)
			})
		})
	}
}

func TestPushRewritesTheCorruptBaseThatItHasRead(t *testing.T) {
	servers := StartLocal(t, 2)
	lab, content := servers.CloneFrom(), generateValue(1, 20_000)
	first := CommitKey(t, lab, "table", content)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	SaveNewCommit(t, lab, "later")
	corruptOnEachServer(t, servers, content)
	CommitKey(t, lab, "table", content+"row")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	ExpectValue(t, servers.CloneFrom(), first.String(), "table", content)
}

func TestPushReadsBackTheUnsavedCommitsThatItSharesWithAnotherRef(t *testing.T) {
	for variant := range 4 {
		// Unless the second server has been healed, the copy to it finds the corruption before the read-back does.
		pushesTwice, isHealed := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("two partial pushes %t, healed %t", pushesTwice, isHealed), func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				servers, ctx := StartLocal(t, 2), t.Context()
				PushLongHistory(t, servers.CloneFrom())
				lab, content := servers.OpenClone(isLazy), generateValue(1, 50_000)
				servers.Servers[1].IsDown.Store(true)
				shared := CommitKey(t, lab, "gain", content)
				if pushesTwice {
					ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
				}
				later := PushPartially(t, lab, "later")
				if servers.Servers[1].IsDown.Store(false); isHealed {
					MustReturn(servers.CloneLazily().PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
					CorruptValue(t, servers.GlobFiles(1, "packs/*"), content[1000:1032])
				}
				CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content[1000:1032])
				MustReturn(lab.SwitchToNewBranch(ctx, "side", shared.String()))
				ExpectPush(t, lab, bkv.PushSaved, nil)
				maxCopyCount := 2
				if isLazy && !pushesTwice { // An early upload precedes the read-back, in a data file and in a side file.
					maxCopyCount = 4
				}
				if copyCount := len(servers.FindCopies(0, content)); copyCount < 2 || copyCount > maxCopyCount {
					t.Fatalf("the first server has %d copies of the value, expected the corrupt one, a new one, and at most %d", copyCount, maxCopyCount)
				}
				servers.Options.Remote.AllowPartial = false
				servers.ExpectOnEachServer(lab, "side")
				if unsaved := readPushState(lab).Unsaved; len(unsaved) != 1 || !slices.Equal(unsaved[0].Roots, []bkv.Hash{later}) {
					t.Errorf("the next push reads back %v, expected only commit %s", unsaved, later)
				}
			})
		})
	}
}

// The log starts as one blob, and grows past its first chunks.
func TestAppendsToAPlainLogStoreLittleMoreThanTheirBytes(t *testing.T) {
	const appendCount, appendSize, maxStoredSize = 40, 9000, 9000 + 5000
	servers := StartLocal(t, 1).SetReadBackSize(0)
	lab, log := servers.CloneFrom(), generateValue(1, 30_000+appendCount*appendSize)
	var sentBytes int64
	for size := 30_000; size <= len(log); size += appendSize {
		CommitKey(t, lab, "log", log[:size])
		sentBytes += ExpectPush(t, lab, bkv.PushSaved, nil).DataBytes
	}
	if limit := int64(appendCount*maxStoredSize + 256<<10); sentBytes > limit { // a chain of deltas may end once
		t.Errorf("the pushes sent %d bytes, expected at most %d", sentBytes, limit)
	}
	expectValueOnEachServer(t, servers, "log", log)
}
