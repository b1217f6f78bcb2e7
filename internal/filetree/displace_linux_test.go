package filetree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	racedName = "day/result.csv"
	// The three contents have one length, so that only a comparison of bytes distinguishes them.
	recordedContent, exportedContent, writtenContent = "recorded", "exported", "unsaved!"
)

// racingWriters write writtenContent to path. The result completes the write, after the export has ended.
var racingWriters = map[string]func(t *testing.T, path string) (finishWrite func()){
	"in place, with the old time": func(t *testing.T, path string) func() {
		before, statErr := os.Stat(path)
		mustSucceed(t, os.WriteFile(path, []byte(writtenContent), 0o666))
		if statErr == nil {
			mustSucceed(t, os.Chtimes(path, before.ModTime(), before.ModTime()))
		}
		return func() {}
	},
	"by renaming": func(t *testing.T, path string) func() {
		mustSucceed(t, os.WriteFile(path+"~", []byte(writtenContent), 0o666), os.Rename(path+"~", path))
		return func() {}
	},
	"through a descriptor that stays open": func(t *testing.T, path string) func() {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
		mustSucceed(t, err)
		return func() {
			_, err := file.WriteString(writtenContent)
			mustSucceed(t, err, file.Close())
		}
	},
}

// exportRace is one export of racedName, during which another program writes that file.
type exportRace struct {
	operation   string
	hasExchange bool
	writer      string
	// writeStep and killStep count the calls of Destination.reportStep. A step that is not reached has no effect.
	writeStep, killStep int
}

// TestNoWriteIsLostAtAnyStepOfExport writes before each step of a creation, a replacement and a deletion, kills the
// export at that step, at each later one or never, and then lets the next export clean up.
func TestNoWriteIsLostAtAnyStepOfExport(t *testing.T) {
	const stepLimit = 7
	for _, race := range []exportRace{{operation: "create"}, {operation: "delete"}, {operation: "replace", hasExchange: true}, {operation: "replace"}} {
		for race.writer = range racingWriters {
			for race.writeStep = 1; race.writeStep <= stepLimit; race.writeStep++ {
				for race.killStep = 1; race.killStep <= stepLimit; race.killStep++ {
					// Without an exchange, a rename onto the path between the last check and the replacement is lost.
					isUndetectable := race.operation == "replace" && !race.hasExchange && race.writer == "by renaming" && race.writeStep == 3
					if (race.killStep >= race.writeStep || race.writeStep == stepLimit) && !isUndetectable {
						t.Run(fmt.Sprintf("%+v", race), race.checkOutcome)
					}
				}
			}
		}
	}
}

// runExport returns the function that completes the write, or nil if there was none, and whether the export reported the file.
func (r exportRace) runExport(t *testing.T, directory string) (finishWrite func(), isKilled, isReported bool) {
	objects := &object.Memory{}
	recorded, recordedErr := value.WriteBytes(objects, []byte(recordedContent))
	exported, exportedErr := value.WriteBytes(objects, []byte(exportedContent))
	d, err := OpenDestination(directory)
	mustSucceed(t, recordedErr, exportedErr, err)
	if !r.hasExchange {
		d.exchangeFiles = func(*os.Root, string, string) error { return errors.ErrUnsupported }
	}
	step := 0
	d.reportStep = func() {
		if step++; step == r.writeStep {
			finishWrite = racingWriters[r.writer](t, filepath.Join(directory, racedName))
		}
		if step == r.killStep {
			// The killed export's files move away with their inodes. It continues in a directory of no interest.
			isKilled = true
			for _, name := range []string{"day", "."} {
				entries, err := os.ReadDir(filepath.Join(directory, name))
				mustSucceed(t, err, os.MkdirAll(filepath.Join(directory+"-killed", name), 0o777))
				for _, entry := range entries {
					if !entry.IsDir() {
						mustSucceed(t, os.Rename(filepath.Join(directory, name, entry.Name()), filepath.Join(directory+"-killed", name, entry.Name())))
					}
				}
			}
		}
	}
	getRecorded := func(context.Context, string) (value.Ref, error) { return recorded, nil }
	if r.operation == "delete" {
		_, err = d.DeleteObsolete(t.Context(), []string{""}, DeleteOptions{
			SelectObsolete: func(_ context.Context, paths []string) ([]string, error) { return paths, nil },
			GetDeletable:   getRecorded,
			ReportResult:   func(_, reason string) { isReported = reason != "" },
		})
	} else {
		_, err = d.Write(t.Context(), segment.NewReader(objects, tree.EmptyRoot), pipeline.IterateSlice([]tree.Entry{{Key: []byte(racedName), Value: exported}}), WriteOptions{
			GetReplaceable: getRecorded, AddProgress: func(int64) {}, ReportSkipped: func(string, string, bool) { isReported = true },
		})
	}
	if err = errors.Join(err, d.Close()); !isKilled {
		mustSucceed(t, err)
	}
	return finishWrite, isKilled, isReported || len(d.ListPreserved()) > 0
}

func (r exportRace) checkOutcome(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "out")
	mustSucceed(t, os.MkdirAll(filepath.Join(directory, "day"), 0o777))
	if r.operation != "create" {
		mustSucceed(t, os.WriteFile(filepath.Join(directory, racedName), []byte(recordedContent), 0o666))
	}
	finishWrite, isKilled, isReported := r.runExport(t, directory)
	if isKilled {
		directory += "-killed"
	}
	next, err := OpenDestination(directory)
	mustSucceed(t, err, next.Close())
	if finishWrite != nil {
		finishWrite()
	}
	pathsByContent := map[string]string{}
	mustSucceed(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.Contains(path, temporaryPrefix) || (finishWrite == nil && path != racedName) {
			t.Errorf("the file %s is left", path)
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		pathsByContent[string(content)] = path
		return err
	}))
	_, statErr := os.Stat(filepath.Join(directory, racedName))
	switch writtenPath := pathsByContent[writtenContent]; {
	case r.operation == "replace" && statErr != nil:
		t.Errorf("the replaced file is absent: %v", statErr)
	case finishWrite == nil:
	case writtenPath == "":
		t.Errorf("the write is lost; the files are %q", pathsByContent)
	case writtenPath != racedName && ((isKilled && len(next.ListPreserved()) == 0) || (!isKilled && !isReported)):
		t.Errorf("the write is in %s, which no export has reported", writtenPath)
	case writtenPath != racedName && !isKilled && (r.hasExchange || r.operation != "replace"):
		t.Errorf("the write is in %s, expected it to get its name back", writtenPath)
	}
}
