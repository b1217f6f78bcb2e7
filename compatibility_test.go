package bkv

import (
	"archive/zip"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var newFixturePath = flag.String("write-fixture", "", "write a fixture in the current formats to this new zip file")

// getFixtureValues returns what main holds in every fixture.
func getFixtureValues() map[string]string {
	var series strings.Builder
	for row := range 60_000 { // long enough to be stored in chunks
		fmt.Fprintf(&series, "%d,%d\n", row/1000, row%7)
	}
	values := map[string]string{"series.csv": series.String(), "lab/a": "1.02", "lab/b": "0.97"}
	for index := range 100 {
		values[fmt.Sprintf("day/%03d", index)] = fmt.Sprint(index * index)
	}
	return values
}

// TestWriteFixture writes a clone and a pair with a merge, a tag, deltas, a staged change and an
// object index, and pushes after those. Each released format version gets one, which never changes.
func TestWriteFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("needs -write-fixture")
	}
	ctx, root, values := t.Context(), t.TempDir(), getFixtureValues()
	urls := []string{filepath.Join(root, "server-0"), filepath.Join(root, "server-1")}
	mustSucceed(InitRemote(ctx, urls, RemoteOptions{}))
	r, _, err := Clone(ctx, urls, filepath.Join(root, "clone"), CloneOptions{Options: Options{Author: "fixture"}})
	mustSucceed(err)
	pushPrefix := func(prefix string) {
		for key, content := range values {
			if strings.HasPrefix(key, prefix) {
				mustSucceed(r.PutBytes(ctx, key, []byte(content)))
			}
		}
		mustReturn(r.Commit(ctx, "Add "+prefix))
		mustReturn(r.Push(ctx, PushOptions{Tags: true}))
	}
	for group := range 10 {
		pushPrefix(fmt.Sprintf("day/0%d", group))
	}
	mustReturn(r.CreateTag(ctx, "days", "main"))
	var growingLog []byte
	for line := range 60 { // its second and third versions are a chain of deltas
		if growingLog = fmt.Appendf(growingLog, "%x\n", sha256.Sum256(growingLog)); line%20 == 19 {
			mustSucceed(r.PutBytes(ctx, "growing.log", growingLog))
			pushPrefix("growing.log")
		}
	}
	mustSucceed(r.Delete(ctx, "growing.log"))
	pushPrefix("series")
	mustReturn(r.Maintain(ctx, ""))
	mustReturn(r.SwitchToNewBranch(ctx, "lab/b", "HEAD"))
	pushPrefix("lab/b")
	mustReturn(r.Switch(ctx, "main"))
	pushPrefix("lab/a")
	mustReturn(r.Merge(ctx, []string{"lab/b"}, MergeOptions{}))
	mustReturn(r.Push(ctx, PushOptions{}))
	mustSucceed(r.PutBytes(ctx, "staged", []byte("not committed")))
	mustSucceed(r.Close())
	for _, url := range urls {
		for _, path := range mustReturn(filepath.Glob(filepath.Join(url, "store-*", "reserve"))) {
			mustSucceed(os.Remove(path)) // maintenance writes it again
		}
	}

	file := mustReturn(os.OpenFile(*newFixturePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666))
	archive := zip.NewWriter(file)
	mustSucceed(archive.AddFS(os.DirFS(root)))
	mustSucceed(archive.Close())
	mustSucceed(file.Close())
}

func TestEveryReleasedFormatOpensWhole(t *testing.T) {
	paths := mustReturn(filepath.Glob("testdata/format-*.zip"))
	if len(paths) == 0 {
		t.Fatal("testdata has no fixture")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	ctx, root, expected := t.Context(), t.TempDir(), getFixtureValues()
	archive := mustReturn(zip.OpenReader(path))
	defer archive.Close()
	mustSucceed(os.CopyFS(root, archive))
	urls := []string{filepath.Join(root, "server-0"), filepath.Join(root, "server-1")}
	checkValues := func(name string, r *Repository) {
		if !maps.Equal(readAllValues(t, r, "main"), expected) || len(readAllValues(t, r, "days")) != 100 {
			t.Errorf("%s does not have the expected values", name)
		}
	}
	checkServers := func() {
		options := Options{Remote: RemoteOptions{AllowPartial: true}}
		for index, url := range urls {
			fresh, _, err := Clone(ctx, []string{url}, t.TempDir(), CloneOptions{Options: options, Lazy: index == 1})
			mustSucceed(err)
			checkValues(url, fresh)
			mustSucceed(fresh.Close())
		}
	}

	r := mustReturn(Open(filepath.Join(root, "clone"), Options{}))
	defer r.Close()
	mustReturn(r.Verify(ctx))
	checkValues("the clone", r)
	mustSucceed(r.SetRemoteURLs(ctx, DefaultRemote, urls...))
	mustSucceed(r.UpgradeRemote(ctx, DefaultRemote))
	checkServers()

	// The merge of the old clone is still the one that this version computes.
	merged := mustReturn(r.ReadCommit(ctx, "main"))
	again := mustReturn(r.local.computeMerge(ctx, merged.Parents[0], []Ref{{Commit: merged.Parents[1]}}, MergeOptions{}))
	if again.Commit != mustReturn(r.Resolve(ctx, "main")) {
		t.Errorf("merging the same parents now gives %s", again.Commit)
	}
	mustReturn(r.Commit(ctx, "Commit the staged change"))
	if status := mustReturn(r.Push(ctx, PushOptions{})).Status; status != PushSaved {
		t.Fatalf("push = %q, expected %q", status, PushSaved)
	}
	expected["staged"] = "not committed"
	checkServers()
	mustReturn(r.VerifyRemote(ctx, DefaultRemote, VerifyRemoteOptions{}))
}
