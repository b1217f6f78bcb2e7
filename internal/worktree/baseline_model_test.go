package worktree_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/repo"
)

var fileModelSeedCount = flag.Uint64("file-model-seeds", 12, "the number of seeds of each model of file versions")

// The model's values consist of cells: one for each row of the table, which a rule merges, and one for any other value.
// Each edit writes a cell that has never existed, so a cell shows where it came from.
const modelTableKey = "t.csv"

var modelKeys = []string{"a", "d/b", modelTableKey}

// splitCells returns the cells of content, which is "" for an absent file or key.
func splitCells(content string) []string {
	return strings.Fields(strings.TrimPrefix(content, "id,gain\n"))
}

// modelFile is what a user knows about one file. It follows the file when its directory is copied or renamed.
type modelFile struct {
	// seen holds the cells that the file has had, and those in the history of each version that was exported to it.
	seen map[string]bool
	// edits holds the cells that the user has written since the last export.
	edits map[string]bool
	// isAbsenceImported is set once an import has found both the file and its committed key absent.
	isAbsenceImported bool
	// importBranches holds the branches on which the file was imported since the last export.
	importBranches map[string]bool
}

type modelDirectory struct {
	path  string
	files map[string]*modelFile
}

func (d *modelDirectory) readFiles() map[string]string {
	contents := map[string]string{}
	for _, key := range modelKeys {
		content, _ := os.ReadFile(filepath.Join(d.path, key)) // an absent file is ""
		contents[key] = string(content)
	}
	return contents
}

type fileModel struct {
	t              *testing.T
	random         *rand.Rand
	lab, colleague *Repository
	directories    [2]*modelDirectory
	commits        []Hash
	commitValues   map[Hash]map[string]string
	// disposable holds the cells that were committed, or written by an export. overwritten holds those that were replaced
	// on purpose while they were staged.
	disposable, overwritten map[string]bool
	trace                   []string
	copiesMarkers           bool
}

// TestRandomCommandsUndoNoChangeAndLoseNoEdit checks each import and export against the history of the cells.
func TestRandomCommandsUndoNoChangeAndLoseNoEdit(t *testing.T) { runFileModel(t, false) }

// A snapshot, or a copy by `cp -a`, has the markers of its origin.
func TestRandomCommandsWithSnapshotsUndoNoChangeAndLoseNoEdit(t *testing.T) { runFileModel(t, true) }

func runFileModel(t *testing.T, copiesMarkers bool) {
	for seed := range *fileModelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runInFuture(t, func(t *testing.T) {
				m := newFileModel(t, seed)
				m.copiesMarkers = copiesMarkers
				for range 150 {
					m.runCommand()
				}
			})
		})
	}
}

func newFileModel(t *testing.T, seed uint64) *fileModel {
	urls := mustInitRemote(t)
	m := &fileModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), commitValues: map[Hash]map[string]string{}, disposable: map[string]bool{}, overwritten: map[string]bool{}}
	m.colleague = mustClone(t, urls)
	commitKey(t, m.colleague, RulesKey, tableRules)
	commitKey(t, m.colleague, modelTableKey, initialTable)
	mustReturn(m.colleague.Push(t.Context(), PushOptions{}))
	m.lab = mustClone(t, urls)
	mustReturn(m.lab.CreateBranch(t.Context(), "other", "HEAD"))
	for index := range m.directories {
		m.directories[index] = &modelDirectory{path: t.TempDir(), files: map[string]*modelFile{}}
		for _, key := range modelKeys {
			m.directories[index].files[key] = &modelFile{seen: map[string]bool{}, edits: map[string]bool{}, importBranches: map[string]bool{}}
		}
	}
	m.exportFiles(m.directories[0], Staged, false)
	return m
}

func (m *fileModel) requireInvariant(isValid bool, format string, arguments ...any) {
	if !isValid {
		m.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, arguments...), strings.Join(m.trace[max(0, len(m.trace)-40):], "\n"))
	}
}

// editCell returns content with one new cell, and that cell.
func (m *fileModel) editCell(key, content string) (edited, cell string) {
	if key != modelTableKey {
		cell = fmt.Sprint("v", len(m.trace))
		return cell, cell
	}
	cells, row := splitCells(content), m.random.IntN(3)
	if content == "" {
		cells = []string{fmt.Sprint("1,n", len(m.trace)), fmt.Sprint("2,n", len(m.trace)), fmt.Sprint("3,n", len(m.trace))}
	}
	cells[row] = fmt.Sprintf("%d,v%d", row+1, len(m.trace))
	return "id,gain\n" + strings.Join(cells, "\n") + "\n", cells[row]
}

// listHistoryCells returns the cells of key in commit and its ancestors.
func (m *fileModel) listHistoryCells(commit Hash, key string) map[string]bool {
	ancestors, _, err := getWorktree(m.lab).Graph.ListNew(m.t.Context(), []Hash{commit}, nil)
	mustSucceed(err)
	cells := map[string]bool{}
	for _, ancestor := range ancestors {
		if m.commitValues[ancestor] == nil {
			m.commitValues[ancestor] = readAllValues(m.t, m.lab, ancestor.String())
		}
		addCells(cells, m.commitValues[ancestor][key])
	}
	return cells
}

func addCells(cells map[string]bool, content string) {
	for _, cell := range splitCells(content) {
		cells[cell] = true
	}
}

func (m *fileModel) runCommand() {
	ctx, head := m.t.Context(), mustReturn(getWorktree(m.lab).ReadHead(m.t.Context()))
	if !slices.Contains(m.commits, head.Commit) {
		m.commits = append(m.commits, head.Commit)
		for _, key := range modelKeys {
			maps.Copy(m.disposable, m.listHistoryCells(head.Commit, key))
		}
	}
	commands := strings.Fields("write write write remove import import import import export export commit commit commit " +
		"put rm restore reset switch merge cherry-pick revert colleague sync copy rename swap")
	command, hasFlag := commands[m.random.IntN(len(commands))], m.random.IntN(2) == 0
	index, key := m.random.IntN(5)/4, modelKeys[m.random.IntN(len(modelKeys))]
	d, commit := m.directories[index], m.commits[max(0, len(m.commits)-1-m.random.IntN(6))].String()
	files, staged := d.readFiles(), readAllValues(m.t, m.lab, Staged)
	delete(staged, RulesKey)
	m.trace = append(m.trace, fmt.Sprintf("%d: on %s %.6s, files %q, keys %q: %s %d %s %t %.6s",
		len(m.trace), head.Branch, head.Commit, files, staged, command, index, key, hasFlag, commit))
	var err error
	switch command {
	case "write":
		content, cell := m.editCell(key, files[key])
		mustSucceed(os.MkdirAll(filepath.Dir(filepath.Join(d.path, key)), 0o777))
		mustSucceed(os.WriteFile(filepath.Join(d.path, key), []byte(content), 0o666))
		addCells(d.files[key].seen, content)
		d.files[key].edits[cell], d.files[key].isAbsenceImported = true, false
	case "remove":
		mustSucceed(os.RemoveAll(filepath.Join(d.path, key)))
	case "copy":
		m.copyDirectory(d, 1-index)
	case "rename":
		newPath := filepath.Join(m.t.TempDir(), "renamed")
		mustSucceed(os.Rename(d.path, newPath))
		d.path = newPath
	case "swap":
		first, second := m.directories[0], m.directories[1]
		mustSucceed(errors.Join(os.Rename(first.path, first.path+"-"), os.Rename(second.path, first.path), os.Rename(first.path+"-", second.path)))
		first.files, second.files = second.files, first.files
	case "import":
		m.importFiles(d, head, hasFlag)
	case "export":
		m.exportFiles(d, []string{Staged, Staged, commit}[m.random.IntN(3)], hasFlag)
	case "put":
		content, _ := m.editCell(key, staged[key])
		if err = m.lab.PutBytes(ctx, key, []byte(content)); err == nil {
			addCells(m.overwritten, staged[key])
		}
	case "rm":
		err = m.lab.Delete(ctx, key)
	case "restore":
		_, err = m.lab.Restore(ctx, commit, []string{key}, nil)
	case "reset":
		err = m.lab.Reset(ctx)
	case "commit":
		_, err = m.lab.Commit(ctx, fmt.Sprint(len(m.trace)))
	case "switch":
		_, err = m.lab.Switch(ctx, map[string]string{"main": "other", "other": "main"}[head.Branch])
	case "merge":
		_, err = m.lab.Merge(ctx, []string{commit}, MergeOptions{})
	case "cherry-pick":
		_, err = m.lab.CherryPick(ctx, commit, PickOptions{})
	case "revert":
		_, err = m.lab.Revert(ctx, "HEAD", PickOptions{})
	case "colleague":
		mustReturn(m.colleague.Pull(ctx, PullOptions{}))
		content, _ := m.editCell(key, readAllValues(m.t, m.colleague, "HEAD")[key])
		commitKey(m.t, m.colleague, key, content)
		mustReturn(m.colleague.Push(ctx, PushOptions{}))
	case "sync":
		_, err = m.lab.Sync(ctx, SyncOptions{})
	}
	isRefusal := errors.Is(err, ErrInvalid) || errors.Is(err, ErrKeyNotFound) || errors.Is(err, ErrConflict)
	m.requireInvariant(err == nil || isRefusal, "%s = %v", command, err)
}

func (m *fileModel) copyDirectory(source *modelDirectory, targetIndex int) {
	copied := &modelDirectory{path: m.t.TempDir(), files: map[string]*modelFile{}}
	mustSucceed(os.CopyFS(copied.path, os.DirFS(source.path)))
	for key, file := range source.files {
		copied.files[key] = &modelFile{maps.Clone(file.seen), maps.Clone(file.edits), file.isAbsenceImported, maps.Clone(file.importBranches)}
	}
	for _, subdirectory := range []string{".", "d"} {
		if marker := readMarker(filepath.Join(source.path, subdirectory)); m.copiesMarkers && marker != (filetree.Marker{}) {
			mustReturn(filetree.WriteMarkers(m.t.Context(), map[string]filetree.Marker{filepath.Join(copied.path, subdirectory): marker}))
		}
	}
	m.directories[targetIndex] = copied
}

// exportFiles checks that an export destroys only disposable cells, and writes each file that it does not report.
func (m *fileModel) exportFiles(d *modelDirectory, revision string, deletesMissing bool) {
	ctx, before := m.t.Context(), d.readFiles()
	result, err := mustReturn(m.lab.OpenSnapshot(ctx, revision)).ExportDirectory(ctx, d.path, ExportOptions{DeleteMissing: deletesMissing})
	if errors.Is(err, ErrInvalid) {
		return // no key is left
	}
	m.requireInvariant((err != nil) == (result.SkippedCount > 0), "export = %+v, %v", result, err)
	after, values := d.readFiles(), readAllValues(m.t, m.lab, revision)
	commit := mustReturn(m.lab.Resolve(ctx, "HEAD"))
	if revision != Staged {
		commit = mustReturn(m.lab.Resolve(ctx, revision))
	}
	for key, file := range d.files {
		if slices.ContainsFunc(result.Skipped, func(skipped SkippedKey) bool { return skipped.Key == key }) || (values[key] == "" && !deletesMissing) {
			m.requireInvariant(after[key] == before[key], "export changed the skipped file %s", key)
			continue
		}
		m.requireInvariant(after[key] == values[key], "export left %s = %q", key, after[key])
		for _, cell := range splitCells(before[key]) {
			m.requireInvariant(after[key] == before[key] || m.disposable[cell], "export destroyed the cell %q of %s", cell, key)
		}
		if after[key] != "" {
			addCells(file.seen, after[key])
			maps.Copy(file.seen, m.listHistoryCells(commit, key))
			file.isAbsenceImported = false
			clear(file.edits)
		}
		if after[key] != before[key] {
			addCells(m.disposable, after[key])
			clear(file.importBranches)
		}
	}
}

// importFiles checks that an import undoes no change, and stages each new edit of a file that it does not report as a conflict.
func (m *fileModel) importFiles(d *modelDirectory, head repo.Head, deletesMissing bool) {
	files, before := d.readFiles(), readAllValues(m.t, m.lab, Staged)
	result, err := m.lab.ImportDirectory(m.t.Context(), d.path, ImportOptions{DeleteMissing: deletesMissing, Exclude: []string{RulesKey}})
	if errors.Is(err, ErrInvalid) {
		return // no file is left
	}
	m.requireInvariant(err == nil || errors.Is(err, ErrIncomplete), "import = %v", err)
	after, committed := readAllValues(m.t, m.lab, Staged), readAllValues(m.t, m.lab, "HEAD")
	for key, file := range d.files {
		history, oldCells, newCells := m.listHistoryCells(head.Commit, key), splitCells(before[key]), splitCells(after[key])
		file.importBranches[head.Branch] = true
		for _, cell := range oldCells {
			if !slices.Contains(newCells, cell) {
				m.requireInvariant(file.seen[cell], "import replaced the cell %q, which the file %s has not seen", cell, key)
				m.requireInvariant(!file.isAbsenceImported, "import deleted %s again", key)
				m.overwritten[cell] = true
			}
		}
		// A file that is staged whole brings along the exported cells of the branch that took it first, and so does an edit
		// of a table whose key is gone.
		for _, cell := range newCells {
			isCarried := !file.edits[cell] && len(file.edits) > 0 && (len(file.importBranches) > 1 || before[key] == "")
			m.requireInvariant(slices.Contains(oldCells, cell) || isCarried || (file.seen[cell] && !history[cell]),
				"import brought back the cell %q of %s", cell, key)
		}
		isSkipped := func(cause SkipCause) bool {
			return slices.ContainsFunc(result.Skipped, func(skipped SkippedFile) bool { return skipped.Cause == cause && strings.HasPrefix(key, skipped.Path) })
		}
		for _, cell := range splitCells(files[key]) {
			if m.overwritten[cell] && after[key] != before[key] && !slices.Contains(newCells, cell) {
				m.disposable[cell] = true // a merge has applied the user's replacement of it
			}
			isNew := file.edits[cell] && !history[cell] && !m.disposable[cell] && !m.overwritten[cell]
			m.requireInvariant(!isNew || isSkipped(SkipConflict) || slices.Contains(newCells, cell), "import left out the cell %q of %s", cell, key)
		}
		if deletesMissing && files[key] == "" && after[key] == "" && committed[key] == "" && !isSkipped(SkipEmptyDirectory) {
			file.isAbsenceImported = true
		}
	}
}
