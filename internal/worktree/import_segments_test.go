package worktree_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
	"github.com/cuvela/bkv/internal/worktree"
)

var appendOnlyLogs = ImportOptions{AppendOnly: []string{"*.log"}}

// newLogDirectory commits run.log as the segments "1\n" and "2\n".
func newLogDirectory(t *testing.T) *workingDirectory {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	for _, content := range []string{"1\n", "1\n2\n"} {
		w.writeFile("run.log", content)
		w.importFiles(appendOnlyLogs)
		w.commitStaged()
	}
	return w
}

func (w *workingDirectory) listStagedKeys() (keys []string) {
	core := getWorktree(w.repository)
	head := mustReturn(core.ReadHead(w.t.Context()))
	for _, change := range collectItems(tree.Diff(w.t.Context(), core.Objects, head.Tree, head.StagedTree, nil)) {
		keys = append(keys, string(change.Key))
	}
	return keys
}

func TestRandomAppendsRotationsAndTruncationsAreReadWhole(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runInFuture(t, func(t *testing.T) {
				w, random := &workingDirectory{t, mustInit(t), t.TempDir()}, rand.New(rand.NewPCG(seed, 7))
				mirror, contents := &workingDirectory{t, w.repository, t.TempDir()}, map[Hash]string{}
				var content string
				for step := range 40 {
					switch random.IntN(8) {
					case 0:
						content = content[:random.IntN(len(content)+1)]
					case 1:
						content = strings.Repeat(fmt.Sprintln("rotated", step), random.IntN(3))
					case 2:
						content += strings.Repeat(fmt.Sprintln(step), 100_000) // several chunks
					default:
						content += fmt.Sprint("line ", step, []string{"\n", "\r\n", "\x00", ""}[random.IntN(4)])
					}
					w.writeFile("run.log", content)
					w.importFiles([]ImportOptions{appendOnlyLogs, appendOnlyLogs, appendOnlyLogs, {}}[random.IntN(4)])
					if expectStaged(t, w.repository, map[string]string{"run.log": content}); random.IntN(5) == 0 {
						mustSucceed(w.repository.Reset(t.Context()))
						continue
					}
					w.commitStaged()
					contents[mustReturn(w.repository.Resolve(t.Context(), "HEAD"))] = content
					mustReturn(mirror.exportFiles(ExportOptions{}))
					expectFiles(t, mirror.path, map[string]string{"run.log": content})
					mirror.importFiles(ImportOptions{})
				}
				for commit, content := range contents {
					expectValue(t, w.repository, commit.String(), "run.log", content)
				}
			})
		})
	}
}

func TestAppendStagesOnlyTheManifestAndOneSegment(t *testing.T) {
	t.Parallel()
	w := newLogDirectory(t)
	w.writeFile("run.log", "1\n2\n3\n")
	if result := w.importFiles(appendOnlyLogs); result.KeyCount != 1 || result.AddedCount != 0 || result.ModifiedCount != 1 {
		t.Errorf("result = %+v, expected one modified key", result)
	}
	segmentKey := string(segment.GetKey("run.log", 4))
	if keys := fmt.Sprint(w.listStagedKeys()); keys != "[run.log "+segmentKey+"]" {
		t.Errorf("the staged keys are %s", keys)
	}
	w.expectValue(segmentKey, "3\n")
}

func TestEveryReaderJoinsSegments(t *testing.T) {
	t.Parallel()
	w, ctx := newLogDirectory(t), t.Context()
	snapshot := mustReturn(w.repository.OpenSnapshot(ctx, "HEAD"))
	var output bytes.Buffer
	mustReturn(snapshot.ExportJSONLines(ctx, &output, ExportOptions{}))
	mustReturn(snapshot.ExportKeys(ctx, &output, []string{"run.log"}))
	mustSucceed(snapshot.CopyValue(ctx, &output, "run.log"))
	stream := mustReturn(snapshot.OpenValue(ctx, "run.log"))
	defer stream.Close()
	mustReturn(io.Copy(&output, stream))
	for item, err := range snapshot.Scan(ctx, "") {
		mustReturn(io.Copy(&output, mustReturn(item, err).Value))
	}
	fmt.Fprint(&output, mustReturn(snapshot.Stat(ctx, "run.log")).Size, collectItems(snapshot.List(ctx, ""))[0].Size)
	if expected := strings.Repeat(`{"key":"run.log","value":"1\n2\n"}`+"\n", 2) + strings.Repeat("1\n2\n", 3) + "4 4"; output.String() != expected {
		t.Errorf("the readers gave %q, expected %q", &output, expected)
	}
}

func TestRotatedAppendOnlyLogWithOpenWriterIsImportedAtOnce(t *testing.T) {
	t.Parallel()
	w := newLogDirectory(t)
	mustSucceed(os.Rename(filepath.Join(w.path, "run.log"), filepath.Join(w.path, "run.log.1")))
	writer := mustReturn(os.Create(filepath.Join(w.path, "run.log")))
	defer writer.Close()
	options := ImportOptions{AppendOnly: []string{"*.log*"}, MinAge: time.Hour}
	mustReturn(writer.WriteString("3"))
	w.importFiles(options, "run.log:too-recent")
	mustReturn(writer.WriteString("\n4,0."))
	w.importFiles(options)
	expectStaged(t, w.repository, map[string]string{"run.log": "3\n", "run.log.1": "1\n2\n"})
}

func TestRevertedSegmentDoesNotReturn(t *testing.T) {
	t.Parallel()
	w := newLogDirectory(t)
	mustReturn(w.repository.Revert(t.Context(), "HEAD", PickOptions{}))
	w.commitValue(RulesKey, "[[rule]]\npattern = \"*.log\"\nmerge = \"set\"\n")
	w.importFiles(appendOnlyLogs, "run.log:stale")
	w.importFiles(ImportOptions{}, "run.log:stale")
	w.writeFile("run.log", "1\n2\n3\n")
	w.importFiles(appendOnlyLogs, "run.log:conflict")
	if w.expectValue("run.log", "1\n"); len(w.listStagedKeys()) > 0 {
		t.Errorf("the staged keys are %q, expected none", w.listStagedKeys())
	}
}

func TestDeletionAndRestoreIncludeTheSegments(t *testing.T) {
	t.Parallel()
	for name, deleteLog := range map[string]func(*workingDirectory){
		"rm": func(w *workingDirectory) { mustSucceed(w.repository.Delete(t.Context(), "run.log")) },
		"import": func(w *workingDirectory) {
			mustSucceed(os.Remove(filepath.Join(w.path, "run.log")))
			w.importFiles(ImportOptions{DeleteMissing: true})
		},
	} {
		w := newLogDirectory(t)
		w.writeFile("other", "1")
		w.importFiles(appendOnlyLogs)
		w.commitStaged()
		if deleteLog(w); len(w.listStagedKeys()) != 3 {
			t.Errorf("%s: the staged keys are %q, expected the manifest and two segments", name, w.listStagedKeys())
		}
		mustReturn(w.repository.Restore(t.Context(), "HEAD~2", []string{"run.log"}, nil))
		w.expectValue("run.log", "1\n")
	}
}

func TestWrongSegmentIsAnErrorUntilTheNextImport(t *testing.T) {
	t.Parallel()
	for _, content := range []string{"", "9\n"} {
		w := newLogDirectory(t)
		mustSucceed(getWorktree(w.repository).Update(t.Context(), func(batch *worktree.Batch) error {
			return stageSegment(w.repository, batch, 0, content)
		}))
		w.commitValue("other", "1")
		mirror := &workingDirectory{t, w.repository, t.TempDir()}
		for _, err := range []error{getError(w.repository.Get(t.Context(), Staged, "run.log")), getError(mirror.exportFiles(ExportOptions{}))} {
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("the read returned %v, expected ErrCorrupt", err)
			}
		}
		expectFiles(t, mirror.path, map[string]string{"other": "1"})
		w.importFiles(appendOnlyLogs)
		w.expectValue("run.log", "1\n2\n")
	}
}

// stageSegment changes a segment of run.log, as release 0.5 let a user do. An empty content deletes it.
func stageSegment(repository *Repository, batch *worktree.Batch, offset int64, content string) error {
	edit := tree.Entry{Key: segment.GetKey("run.log", offset)}
	if content != "" {
		edit.Value = mustReturn(value.WriteBytes(getWorktree(repository).Objects, []byte(content)))
	}
	return batch.AddEdit(edit)
}

func TestNoCommandStagesASegmentByName(t *testing.T) {
	t.Parallel()
	w, ctx, key := newLogDirectory(t), t.Context(), string(segment.GetKey("run.log", 4))
	w.writeFile("run.log", "1\n2\n3\n")
	w.importFiles(appendOnlyLogs)
	for _, err := range []error{
		w.repository.PutBytes(ctx, key, nil), w.repository.Delete(ctx, key), getError(w.repository.Restore(ctx, "HEAD", []string{key}, nil)),
		getError(w.repository.ImportJSONLines(ctx, strings.NewReader(`{"key":"`+key+`","delete":true}`), ImportOptions{})),
	} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("the command returned %v, expected ErrInvalid", err)
		}
	}
	if status := mustReturn(w.repository.GetStatus(ctx, "")); status.StagedCount != 1 || status.Staged[0].Key != "run.log" {
		t.Errorf("the status is %+v, expected only run.log", status)
	}
	w.expectValue("run.log", "1\n2\n3\n")
}

func TestValueThatResemblesAManifestStaysAsItIs(t *testing.T) {
	t.Parallel()
	w := newLogDirectory(t)
	entry := mustReturn(mustReturn(w.repository.OpenSnapshot(t.Context(), Staged)).Stat(t.Context(), "run.log"))
	manifest := string(segment.EncodeManifest(value.Ref{Hash: entry.Hash, Size: entry.Size}))
	w.commitValue("copy", manifest)
	w.expectValue("copy", manifest)
}

// commitLog imports and commits each of contents in turn, whatever the branch has.
func (w *workingDirectory) commitLog(contents ...string) {
	for _, content := range contents {
		w.writeFile("run.log", content)
		w.importFiles(ImportOptions{AppendOnly: appendOnlyLogs.AppendOnly, Force: true})
		w.commitStaged()
	}
}

func TestPrefixBelowASegmentedKeySelectsNoSegment(t *testing.T) {
	t.Parallel()
	w, ctx, prefixes := newLogDirectory(t), t.Context(), []string{"run.log/"}
	if _, err := w.repository.DeletePrefixes(ctx, prefixes); !errors.Is(err, ErrKeyNotFound) {
		t.Errorf("the deletion returned %v, expected ErrKeyNotFound", err)
	}
	mustReturn(w.repository.Restore(ctx, "HEAD~1", nil, prefixes))
	mustReturn(w.repository.ImportJSONLines(ctx, strings.NewReader(`{"key":"a","value":"1"}`), ImportOptions{Prefix: prefixes[0], DeleteMissing: true}))
	mustReturn(w.repository.DeletePrefixes(ctx, prefixes))
	expectStaged(t, w.repository, map[string]string{"run.log": "1\n2\n"})
}

func TestRandomMergesAndPicksKeepSegmentsWithTheirManifest(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runInFuture(t, func(t *testing.T) {
				w, random, ctx := newLogDirectory(t), rand.New(rand.NewPCG(seed, 9)), t.Context()
				repository, branches := w.repository, []string{"main", "other"}
				w.commitValue(RulesKey, "[[rule]]\npattern = \"*\"\nmerge = \"set\"\n")
				mustReturn(repository.CreateBranch(ctx, "other", "HEAD"))
				contents, commits := map[string]bool{"1\n2\n": true}, []string{}
				for step := range 40 {
					index := random.IntN(2)
					mustReturn(repository.Switch(ctx, branches[index]))
					content := string(mustReturn(repository.Get(ctx, Staged, "run.log")))
					content = []string{content, content, content, ""}[random.IntN(4)] + fmt.Sprintln("line", step)
					contents[content] = true
					w.commitLog(content)
					commits = append(commits, mustReturn(repository.Resolve(ctx, "HEAD")).String())
					commit, side := commits[random.IntN(len(commits))], []string{"ours", "theirs"}[random.IntN(2)]
					options := MergeOptions{Resolutions: []Resolution{{Key: "run.log", Take: side}}, DiscardCleanEdits: true}
					switch random.IntN(5) {
					case 0:
						mustReturn(repository.Merge(ctx, []string{branches[1-index]}, options))
					case 1:
						mustReturn(repository.CherryPick(ctx, commit, PickOptions{MergeOptions: options}))
					case 2:
						mustReturn(repository.Revert(ctx, "HEAD", PickOptions{MergeOptions: options}))
					case 3:
						mustReturn(repository.Revert(ctx, commit, PickOptions{MergeOptions: options}))
					}
					if merged, err := repository.Get(ctx, "HEAD", "run.log"); err != nil || !contents[string(merged)] {
						t.Fatalf("step %d: run.log is %q with the error %v, expected an imported content", step, merged, err)
					}
				}
			})
		})
	}
}

func TestRuleDoesNotMergeManifests(t *testing.T) {
	t.Parallel()
	w := newLogDirectory(t)
	w.commitLog("1\n2\n3\n")
	w.commitValue(RulesKey, "[[rule]]\npattern = \"*.log\"\nmerge = \"set\"\n")
	if _, err := w.repository.Revert(t.Context(), "HEAD~2", PickOptions{}); !errors.Is(err, ErrConflict) {
		t.Errorf("the revert returned %v, expected ErrConflict", err)
	}
	w.expectValue("run.log", "1\n2\n3\n")
}

func TestRevertsOfAContentInOtherSegments(t *testing.T) {
	t.Parallel()
	w, ctx := newLogDirectory(t), t.Context()
	appended := mustReturn(w.repository.Resolve(ctx, "HEAD")).String()
	w.commitLog("rotated\n", "1\n2\n") // now one segment
	mustReturn(w.repository.Revert(ctx, appended, PickOptions{}))
	w.expectValue("run.log", "1\n")
}

func TestRevertByAuthorTakesAllSegments(t *testing.T) {
	t.Parallel()
	runInFuture(t, func(t *testing.T) {
		w := newLogDirectory(t)
		time.Sleep(time.Hour)
		selection := CommitSelection{Author: "*", Since: time.Now().Add(-time.Minute)}
		w.commitLog("1\n2\n3\n")
		selection.Until = time.Now().Add(time.Minute)
		time.Sleep(time.Hour)
		w.commitLog("rotated\n")
		options := MergeOptions{Resolutions: []Resolution{{Key: "run.log", Take: "theirs"}}}
		mustReturn(w.repository.RevertSelection(t.Context(), selection, PickOptions{MergeOptions: options}))
		w.expectValue("run.log", "1\n2\n")
	})
}

func TestReplacedManifestLeavesNoSegment(t *testing.T) {
	t.Parallel()
	for name, record := range map[string]string{"delete": `{"key":"run.log","delete":true}`, "put": `{"key":"run.log","value":"x"}`, "omit": `{"key":"a","value":"x"}`} {
		w, maxDeleteCount, options := newLogDirectory(t), int64(1), ImportOptions{}
		if name == "omit" {
			options = ImportOptions{DeleteMissing: true, MaxDeleteCount: &maxDeleteCount}
		}
		mustReturn(w.repository.ImportJSONLines(t.Context(), strings.NewReader(record), options))
		for _, entry := range mustReturn(mustReturn(w.repository.OpenSnapshot(t.Context(), Staged)).ListLevel(t.Context(), "")) {
			if strings.HasSuffix(entry.Key, "/") {
				t.Errorf("%s: the directory %q is listed, and has no key", name, entry.Key)
			}
		}
	}
}

func TestCleanMergeWithOtherSegmentsOfTheBase(t *testing.T) {
	t.Parallel()
	w, ctx := newLogDirectory(t), t.Context()
	mustReturn(w.repository.CreateBranch(ctx, "other", "HEAD"))
	w.commitLog("rotated\n", "1\n2\n") // now one segment
	for _, content := range []string{"1\n", "1\n3\n4\n"} {
		mustReturn(w.repository.Switch(ctx, "other"))
		w.commitLog(content)
		mustReturn(w.repository.Switch(ctx, "main"))
		mustReturn(w.repository.Merge(ctx, []string{"other"}, MergeOptions{}))
		w.expectValue("run.log", content)
	}
}
