package filetree

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
)

// listWithChanges returns the files of directory that still exist when they are examined, and the directories that keep changing, with
// "" for an error of directory itself. It calls change before and after it examines a file.
func listWithChanges(t *testing.T, directory string, change func() error) (paths, changingPaths []string) {
	source, err := NewSource(directory, staging.Target{Objects: &object.Memory{}, Root: tree.EmptyRoot}, ReadOptions{
		ReportSkipped: func(file SkippedFile) {
			if file.Cause == SkipChanging {
				changingPaths = append(changingPaths, file.Path)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	listing := source.NewListing()
	if err := listing.VisitRounds(t.Context(), func(files iter.Seq2[ListedFile, error]) error {
		for file, err := range files {
			err = cmp.Or(err, change())
			if _, _, err := listing.StatFile(file); err == nil {
				paths = append(paths, file.Path)
			}
			if err = cmp.Or(err, change()); err != nil {
				return err
			}
		}
		return nil
	}); errors.Is(err, errChangingDirectory) {
		return paths, []string{""}
	} else if err != nil {
		t.Fatal(err)
	}
	return paths, changingPaths
}

func TestListingFindsAFileThatMovesDuringTheWalk(t *testing.T) {
	parents := []string{"a", "b", "c"}
	for seed := range uint64(200) {
		directory, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		for _, name := range []string{"a/1", "b/2", "c/3", "a/run/inner/result"} {
			name = filepath.Join(directory, name)
			if err := cmp.Or(os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, nil, 0o666)); err != nil {
				t.Fatal(err)
			}
		}
		current, moveCount := "a", 0
		paths, changingPaths := listWithChanges(t, directory, func() error {
			previous, next := current, parents[random.IntN(len(parents))]
			if next == previous || moveCount == 4 {
				return nil
			}
			current, moveCount = next, moveCount+1
			return os.Rename(filepath.Join(directory, previous, "run"), filepath.Join(directory, next, "run"))
		})
		slices.Sort(paths)
		if !slices.Contains(paths, current+"/run/inner/result") || len(slices.Compact(slices.Clone(paths))) < len(paths)-moveCount || len(changingPaths) > 0 {
			t.Fatalf("seed %d: the listing has %q and the changing directories %q, and the file is under %s", seed, paths, changingPaths, current)
		}
	}
}

func TestListingReportsADirectoryThatKeepsChanging(t *testing.T) {
	for _, busyPath := range []string{"busy", ""} {
		directory, fileCount := t.TempDir(), 0
		addFile := func() error {
			fileCount++
			return os.WriteFile(filepath.Join(directory, busyPath, fmt.Sprint(fileCount)), nil, 0o666)
		}
		if err := cmp.Or(os.MkdirAll(filepath.Join(directory, busyPath), 0o777), addFile()); err != nil {
			t.Fatal(err)
		}
		paths, changingPaths := listWithChanges(t, directory, func() error {
			return cmp.Or(os.Remove(filepath.Join(directory, busyPath, fmt.Sprint(fileCount))), addFile())
		})
		if !slices.Equal(changingPaths, []string{busyPath}) || len(paths) > 0 {
			t.Errorf("the listing has %q, and the changing directories are %q; expected only %q", paths, changingPaths, busyPath)
		}
	}
}

func TestListingFindsAFileThatIsRenamedOverAListedOne(t *testing.T) {
	directory, replacement := t.TempDir(), filepath.Join(t.TempDir(), "new")
	if err := cmp.Or(os.WriteFile(filepath.Join(directory, "result"), nil, 0o666), os.WriteFile(replacement, nil, 0o666)); err != nil {
		t.Fatal(err)
	}
	callCount := 0
	paths, _ := listWithChanges(t, directory, func() error {
		if callCount++; callCount != 2 {
			return nil
		}
		// The times of the directory must change too, however coarse they are.
		return cmp.Or(os.Rename(replacement, filepath.Join(directory, "result")), os.Chtimes(directory, time.Unix(1e9, 0), time.Unix(1e9, 0)))
	})
	if !slices.Equal(paths, []string{"result", "result"}) {
		t.Errorf("the listing has %q, expected both files of that path", paths)
	}
}

func TestListingFindsAFileThatIsCopiedOverAnExaminedOne(t *testing.T) {
	directory, names := t.TempDir(), []string{"a", "b"}
	for _, name := range names {
		if err := cmp.Or(os.Mkdir(filepath.Join(directory, name), 0o777), os.WriteFile(filepath.Join(directory, name, "result"), nil, 0o666)); err != nil {
			t.Fatal(err)
		}
	}
	if first, _ := listWithChanges(t, directory, func() error { return nil }); first[0] != "a/result" {
		slices.Reverse(names)
	}
	callCount := 0
	paths, _ := listWithChanges(t, directory, func() error {
		if callCount++; callCount != 2 {
			return nil
		}
		return cmp.Or(os.WriteFile(filepath.Join(directory, names[0], "result"), []byte("copy"), 0o666), os.Remove(filepath.Join(directory, names[1], "result")))
	})
	if expected := names[0] + "/result"; !slices.Equal(paths, []string{expected, expected}) {
		t.Errorf("the listing has %q, expected both versions of %s", paths, expected)
	}
}
