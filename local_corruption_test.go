package bkv

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

const corruptedClone = "/lab"

// listNonemptyFiles returns the paths of the files below directory that have content.
func listNonemptyFiles(disk vfs.FS, directory string) (paths []string) {
	for _, name := range mustReturn(disk.ListDirectory(directory)) {
		path := filepath.Join(directory, name)
		if info := mustReturn(disk.Stat(path)); info.IsDirectory {
			paths = append(paths, listNonemptyFiles(disk, path)...)
		} else if info.Size > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// corruptRandomRegion deletes or truncates the file at path, or overwrites one region of it.
func corruptRandomRegion(disk vfs.FS, path string, random *rand.Rand) {
	data := mustReturn(vfs.ReadFile(disk, path))
	start := random.IntN(len(data))
	region := data[start:min(len(data), start+1<<random.IntN(13))]
	switch random.IntN(6) {
	case 0:
		mustSucceed(disk.Remove(path))
		return
	case 1:
		data = data[:start]
	case 2, 3:
		clear(region)
	default:
		for index := range region {
			region[index] ^= byte(1 + random.IntN(255))
		}
	}
	mustSucceed(vfs.ReplaceFile(disk, path, data, true))
}

// commitValueMap stages values, and commits even if nothing has changed.
func commitValueMap(t *testing.T, r *Repository, values map[string]string) error {
	return r.Update(t.Context(), func(batch *Batch) error {
		for key, content := range values {
			if err := batch.PutBytes(key, []byte(content)); err != nil {
				return err
			}
		}
		return getError(batch.Commit(t.Context(), "Add values"))
	})
}

// compareValues returns the first error of reading expected at HEAD, or one for a wrong value.
func compareValues(t *testing.T, r *Repository, expected map[string]string) error {
	snapshot, err := r.OpenSnapshot(t.Context(), "HEAD")
	if err != nil {
		return err
	}
	for key, content := range expected {
		if actual, err := snapshot.Get(t.Context(), key); err != nil {
			return err
		} else if string(actual) != content {
			return fmt.Errorf("key %s has value %q, expected %q", key, actual, content)
		}
	}
	return nil
}

func TestCorruptionOfAnyLocalFileLosesNothingSilently(t *testing.T) {
	t.Parallel()
	ctx, urls, original := t.Context(), mustInitRemote(t), vfs.NewMemory()
	r := mustReturn(Init(corruptedClone, Options{fileSystem: original}))
	mustSucceed(r.AddRemote(ctx, DefaultRemote, urls...))
	values := map[string]string{}
	for _, valueCount := range []int{800, 1, 1, 1} { // The first commit fills an index run.
		for range valueCount {
			values[fmt.Sprint("key/", len(values))] = fmt.Sprint("measurement ", len(values))
		}
		mustSucceed(commitValueMap(t, r, values))
		mustReturn(r.Push(ctx, PushOptions{}))
	}
	head := mustReturn(r.Resolve(ctx, "HEAD"))
	mustSucceed(r.Close())

	for _, path := range listNonemptyFiles(original, corruptedClone) {
		for seed := range uint64(12) {
			t.Run(fmt.Sprint(filepath.Base(path), " seed ", seed), func(t *testing.T) {
				disk := original.Clone()
				corruptRandomRegion(disk, path, rand.New(rand.NewPCG(seed, 0)))
				checkCorruptedClone(t, disk, path, head, values)
			})
		}
	}
}

func checkCorruptedClone(t *testing.T, disk vfs.FS, corruptPath string, head Hash, values map[string]string) {
	// Only packs and index runs, whose names are numbers, are stored once and needed for a read.
	mayFail := strings.Trim(filepath.Base(corruptPath), "0123456789") == ""
	checkError := func(step string, err error) {
		if err != nil && (!mayFail || !errors.Is(err, ErrCorrupt)) {
			t.Fatalf("%s: %v", step, err)
		}
	}
	packPath := filepath.Join(getStoreDirectory(corruptedClone), "packs", "000000")
	packBefore, _ := vfs.ReadFile(disk, packPath) // It may be the deleted file.
	r := mustReturn(Open(corruptedClone, Options{fileSystem: disk}))
	defer r.Close()
	if actual := mustReturn(r.core.ReadHeadRef()).Commit; actual != head {
		t.Fatalf("HEAD is %s, expected %s", actual, head)
	}
	readErr := compareValues(t, r, values)
	checkError("read", readErr)
	if _, err := r.Verify(t.Context()); readErr != nil && !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Verify returned %v after a read returned %v", err, readErr)
	}

	copies := map[string]string{}
	for key, content := range values {
		copies["second/"+key] = content
	}
	commitErr := commitValueMap(t, r, copies)
	checkError("commit", commitErr)
	if commitErr == nil {
		mustSucceed(compareValues(t, r, copies))
	}
	if packAfter, _ := vfs.ReadFile(disk, packPath); !bytes.HasPrefix(packAfter, packBefore) {
		t.Fatal("the commit destroyed bytes of the pack")
	}
	if result, err := r.Repair(t.Context(), RepairOptions{}); err != nil {
		t.Fatalf("Repair: %v; problems %v", err, result.Problems)
	}
	mustSucceed(compareValues(t, r, values))
	mustReturn(r.Verify(t.Context()))
}

func TestFetchRestoresCommitsThatOnlyTheCommitGraphLists(t *testing.T) {
	ctx, urls := t.Context(), mustInitRemote(t)
	author, reader := mustClone(t, urls), mustClone(t, urls)
	older := map[string][]byte{}
	for _, name := range []string{"manifest", "index/manifest-copy", "files/last-commit.data"} {
		path := filepath.Join(getStoreDirectory(reader.Directory()), name)
		older[path] = mustReturn(vfs.ReadFile(vfs.OS, path))
	}
	for index := range 5 {
		mustSucceed(commitValueMap(t, author, map[string]string{"key": fmt.Sprint(index)}))
		mustReturn(author.Push(ctx, PushOptions{}))
	}
	mustReturn(reader.Fetch(ctx, FetchOptions{}))
	mustSucceed(reader.Close())
	for path, data := range older {
		mustSucceed(vfs.ReplaceFile(vfs.OS, path, data, false))
	}

	reopened := mustReturn(Open(reader.Directory(), Options{}))
	defer reopened.Close()
	mustReturn(reopened.Fetch(ctx, FetchOptions{}))
	if value := readAllValues(t, reopened, "origin/main")["key"]; value != "4" {
		t.Fatalf("key has value %q, expected 4", value)
	}
}
