package upgrade_test

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// datesManifest is what the program of release 0.4 has read from a remote of testdata/dates.tar.zst. Seeded clients with wrong clocks
// have pushed to those remotes, some with the entries of release 0.1, through outages and restores. journal/format-3-dates.md names the generator.
type datesManifest struct {
	Dates []struct {
		Time time.Time
		// Head is the one that main really had.
		Head               bkv.Hash
		IsRight, IsRefused bool
	}
	Reflog []bkv.ReflogEntry
}

// extractWithTimes unpacks the archive at path with the times of its files and directories.
func extractWithTimes(path, destination string) {
	file := MustReturn(os.Open(path))
	defer file.Close()
	decompressor := MustReturn(zstd.NewReader(file))
	defer decompressor.Close()
	times := map[string]time.Time{}
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		name := filepath.Join(destination, MustReturn(header, err).Name)
		if times[name] = header.ModTime; header.Typeflag == tar.TypeDir {
			MustSucceed(os.MkdirAll(name, 0o777))
		} else {
			MustSucceed(os.WriteFile(name, MustReturn(io.ReadAll(archive)), 0o666))
		}
	}
	for name, modTime := range times {
		MustSucceed(os.Chtimes(name, modTime, modTime))
	}
}

func formatDatedMoves(entries []bkv.ReflogEntry) (lines []string) {
	for _, entry := range entries {
		lines = append(lines, fmt.Sprintf("%d %s %.8s..%.8s by %s on %d servers, gap %t",
			entry.Time.Unix(), entry.Name, entry.Previous, entry.Commit, entry.Author, len(entry.URLs), entry.FollowsGap))
	}
	return lines
}

// listsMoveAboveItsSuccessor reports a fault of release 0.4, which interleaves the moves of two servers by wrong clocks.
func listsMoveAboveItsSuccessor(entries []bkv.ReflogEntry) bool {
	for index, entry := range entries {
		if slices.ContainsFunc(entries[index:], func(lower bkv.ReflogEntry) bool { return lower.Name == entry.Name && lower.Previous == entry.Commit }) {
			return true
		}
	}
	return false
}

func TestUpgradeKeepsTheDatesAndTheReflogOfRelease04(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	extractWithTimes("testdata/dates.tar.zst", root)
	for _, seed := range MustReturn(os.ReadDir(root)) {
		t.Run(seed.Name(), func(t *testing.T) {
			t.Parallel()
			f, expected := fixture{Remote: &Remote{T: t}, directory: filepath.Join(root, seed.Name())}, datesManifest{}
			MustSucceed(json.Unmarshal(MustReturn(os.ReadFile(filepath.Join(f.directory, manifestName))), &expected))
			f.Roots = MustReturn(filepath.Glob(filepath.Join(f.directory, "server-*")))
			f.URLs = f.Roots
			f.configure()
			f.completeUpgrade()
			reader := f.OpenClone(true)
			for _, date := range expected.Dates {
				head, err := reader.Resolve(t.Context(), "main@{"+date.Time.Format(time.RFC3339)+"}")
				isRight := head == date.Head && (err == nil || head.IsZero() && errors.Is(err, bkv.ErrNotFound))
				if !isRight && (date.IsRight || date.IsRefused && !errors.Is(err, bkv.ErrInvalid)) {
					t.Errorf("main at %s is %.12s (%v), expected %.12s; release 0.4 has refused it: %t", date.Time, head, err, date.Head, date.IsRefused)
				}
			}
			lines, expectedLines := formatDatedMoves(MustReturn(reader.ReadReflog(t.Context(), ""))), formatDatedMoves(expected.Reflog)
			if listsMoveAboveItsSuccessor(expected.Reflog) {
				slices.Sort(lines)
				slices.Sort(expectedLines)
			}
			if !slices.Equal(lines, expectedLines) {
				t.Errorf("the reflog is\n%s\nexpected\n%s", strings.Join(lines, "\n"), strings.Join(expectedLines, "\n"))
			}
		})
	}
}
