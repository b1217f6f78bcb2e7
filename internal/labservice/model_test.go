package labservice

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// labModel runs an instrument, an analyst, a technician and faults beside the jobs of a watcher.
type labModel struct {
	*testLab
	random   *rand.Rand
	analyst  *bkv.Repository
	approver *bkv.Repository
	// calibration is the last approved content of the exported file.
	calibration string
	capacity    int64
	// stepCount makes each name and each size unique, so that no two versions of a file have the same metadata.
	stepCount int
	// files is the expected content of the directory. A link has the content linkContent.
	files map[string]string
	// durable holds what a power loss leaves of each file that was written since its last sync.
	durable sync.Map
	// permits holds, for each version whose deletion `status` has permitted, the heads of the servers at that time.
	permits map[fileVersion][]bkv.Hash
	// corrections are the values that the analyst has given to keys of the instrument. An empty one is a deletion.
	corrections map[string]string
}

type fileVersion struct{ name, content string }

const linkContent = "link"

func TestRandomFaultsLoseNoFileThatStatusCallsSaved(t *testing.T) {
	seedCount := 6
	if text := os.Getenv("BKV_LAB_MODEL_SEEDS"); text != "" {
		MustReturn(fmt.Sscan(text, &seedCount))
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithOldFiles(t, func(t *testing.T) { runLabModel(t, uint64(seed)) })
		})
	}
}

func runLabModel(t *testing.T, seed uint64) {
	m := &labModel{
		testLab: newTestLab(t, newTestRemote(t, 2), "max-size = '400K'"), random: rand.New(rand.NewPCG(seed, 51)), capacity: 1 << 30,
		files: map[string]string{}, permits: map[fileVersion][]bkv.Hash{}, corrections: map[string]string{},
	}
	m.limitDisk(&m.capacity)
	original := filetree.SyncOpenFile
	filetree.SyncOpenFile = func(file *os.File) error { m.durable.Delete(file.Name()); return nil }
	defer func() { filetree.SyncOpenFile = original }()
	m.directory = MustReturn(filepath.EvalSymlinks(m.directory))
	m.setFile("first", "1")
	m.saveFiles()
	m.analyst, m.approver = m.remote.OpenClone(false, testBranch), m.remote.OpenClone(false, "main")
	m.approveCalibration()
	// A failure of a scan, a sync or a collection is expected during the faults, and must end with them.
	scan, sync := func() { _ = m.scanFiles() }, func() { _ = m.syncBranch() }
	collect := func() { m.job.disk.limitSize(t.Context()) }
	// The export shares the directory and the prefix of the import.
	export := func() {
		config := ExportConfig{Directory: m.directory, Branch: "approved", Prefix: testPrefix}
		(&exportJob{generation: m.job.generation, config: config, poller: Poller{Repository: m.repository}}).exportFiles(t.Context())
	}
	steps := []func(){
		m.addResults, m.addResults, m.appendToLog, m.appendToLog, m.rewriteSummary, m.rotateLog, m.renameRun, m.recreateDirectory, m.toggleLink, m.deleteSavedFile,
		m.correctKey, m.approveCalibration, export, m.losePower, m.changeServers, m.changeDisk, m.reopenClone, scan, scan, scan, scan, sync, sync, sync, collect,
	}
	for m.stepCount = 1; m.stepCount <= 150; m.stepCount++ {
		steps[m.random.IntN(len(steps))]()
		m.recordPermits()
	}
	m.setOutage(false)
	if m.capacity = 1 << 30; m.files["link"] != "" {
		m.toggleLink()
	}
	m.approveCalibration()
	export()
	for round := 0; round < 100 && (round < 2 || m.listUnsavedFiles().Count > 0); round++ {
		time.Sleep(m.job.Interval)
		scan()
		sync()
		collect()
	}
	m.saveFiles()
	m.expectUnsaved()
	m.recordPermits()
	m.checkDirectory()
	m.checkServers()
}

func (m *labModel) setFile(name, content string) {
	m.durable.LoadOrStore(m.getPath(name), m.files[name])
	m.files[name] = content
	m.writeFile(name, content)
}

// chooseFile returns a random file that matches pattern, or "".
func (m *labModel) chooseFile(pattern string) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.files)), func(name string) bool { return !MustReturn(path.Match(pattern, name)) })
	if len(names) == 0 {
		return ""
	}
	return names[m.random.IntN(len(names))]
}

func (m *labModel) addResults() {
	for index := range 1 + m.random.IntN(4) {
		m.setFile(fmt.Sprintf("run%d/%d-%d.bin", m.stepCount/20, m.stepCount, index), generateBytes(4*m.stepCount+index, 1+m.random.IntN(80_000)))
	}
}

// appendToLog also creates the log again, after a rotation or a deletion.
func (m *labModel) appendToLog() {
	m.setFile("pump.log", m.files["pump.log"]+strings.Repeat(fmt.Sprintln("sample", m.stepCount), m.stepCount))
}

func (m *labModel) rewriteSummary() { m.setFile("summary", generateBytes(m.stepCount, m.stepCount)) }

// moveFiles renames the file or directory oldName.
func (m *labModel) moveFiles(oldName, newName string) {
	m.renameFile(oldName, newName)
	for name, content := range maps.Clone(m.files) {
		if rest, found := strings.CutPrefix(name, oldName); found && (rest == "" || rest[0] == '/') {
			delete(m.files, name)
			m.files[newName+rest] = content
			if durable, found := m.durable.LoadAndDelete(m.getPath(name)); found {
				m.durable.Store(m.getPath(newName+rest), durable)
			}
		}
	}
}

func (m *labModel) rotateLog() {
	if _, exists := m.files["pump.log"]; exists {
		m.moveFiles("pump.log", fmt.Sprint("pump.log.", m.stepCount))
	}
}

func (m *labModel) renameRun() {
	if name := m.chooseFile("run*/*"); name != "" {
		m.moveFiles(path.Dir(name), fmt.Sprint("done", m.stepCount))
	}
}

// recreateDirectory starts a run in a directory with the same name, and the same file name, as the last one.
func (m *labModel) recreateDirectory() {
	if _, err := os.Stat(m.getPath("current")); err == nil {
		m.moveFiles("current", fmt.Sprint("done", m.stepCount))
	}
	m.setFile("current/data", generateBytes(m.stepCount, 10+m.stepCount))
}

func (m *labModel) toggleLink() {
	if m.files["link"] != "" {
		delete(m.files, "link")
		MustSucceed(os.Remove(m.getPath("link")))
	} else if os.Symlink(m.t.TempDir(), m.getPath("link")) == nil {
		m.files["link"] = linkContent
	}
}

func (m *labModel) deleteSavedFile() {
	name := m.chooseFile([]string{"pump.log", "*", "*/*"}[m.random.IntN(3)])
	if slices.Contains(m.listPermitted(), name) {
		delete(m.files, name)
		m.durable.Delete(m.getPath(name))
		MustSucceed(os.Remove(m.getPath(name)))
	}
}

// correctKey changes or deletes the key of a saved result, and adds keys between those of the instrument.
func (m *labModel) correctKey() {
	name := m.chooseFile("*/*.bin")
	if _, isCorrected := m.corrections[name]; isCorrected || m.permits[fileVersion{name, m.files[name]}] == nil {
		return
	}
	ctx := m.t.Context()
	if _, err := m.analyst.Sync(ctx, bkv.SyncOptions{}); err != nil {
		return
	}
	if m.corrections[name] = []string{"", "corrected"}[m.random.IntN(2)]; m.corrections[name] == "" {
		MustSucceed(m.analyst.Delete(ctx, testPrefix+name))
	} else {
		MustSucceed(m.analyst.PutBytes(ctx, testPrefix+name, []byte(m.corrections[name])))
	}
	CommitKeys(m.t, m.analyst, testPrefix+name+".analysis", 0, 200)
	MustReturn(m.analyst.Sync(ctx, bkv.SyncOptions{}))
}

func (m *labModel) approveCalibration() {
	m.calibration = strings.Repeat("1", 1+m.stepCount)
	CommitKey(m.t, m.approver, testPrefix+"calibration", m.calibration)
	_, _ = m.approver.Push(m.t.Context(), bkv.PushOptions{Branches: []string{"main:approved"}}) // the last one has no fault
}

func (m *labModel) losePower() {
	permitted := m.listPermitted()
	for filePath, content := range m.durable.Range {
		name := filepath.ToSlash(MustReturn(filepath.Rel(m.directory, filePath.(string))))
		if slices.Contains(permitted, name) && m.files[name] != content {
			m.t.Fatalf("a power loss at step %d changes the saved file %s", m.stepCount, name)
		}
		m.files[name] = content.(string)
		m.writeFile(name, m.files[name])
	}
	m.durable.Clear()
	m.reopenClone()
}

func (m *labModel) reopenClone() {
	reopened := MustReturn(bkv.Open(m.repository.Directory(), m.remote.Options))
	m.t.Cleanup(func() { MustSucceed(reopened.Close()) })
	MustSucceed(GetStore(m.repository).Flush())
	m.repository = reopened
	m.restartService()
}

func (m *labModel) changeServers() {
	for _, server := range m.remote.Servers {
		server.IsDown.Store(m.random.IntN(3) == 0)
	}
}

func (m *labModel) changeDisk() {
	m.capacity = []int64{1 << 30, 1 << 30, m.repository.MeasureSize() + minDiskReserve + m.random.Int64N(500_000)}[m.random.IntN(3)]
}

// listPermitted returns the files that the manual allows to delete.
func (m *labModel) listPermitted() []string {
	unsaved := m.listUnsavedFiles()
	if unsaved.ListingError != "" {
		m.t.Fatalf("step %d: %s", m.stepCount, unsaved.ListingError)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.files)), func(name string) bool {
		return unsaved.Count > int64(len(unsaved.Files)) || slices.ContainsFunc(unsaved.Files, func(file bkv.SkippedFile) bool { return file.Path == name })
	})
}

func (m *labModel) recordPermits() {
	for _, name := range m.listPermitted() {
		if version := (fileVersion{name, m.files[name]}); m.permits[version] == nil {
			m.permits[version] = []bkv.Hash{m.remote.ReadHeads(0)["heads/"+testBranch], m.remote.ReadHeads(1)["heads/"+testBranch]}
		}
	}
}

func (m *labModel) checkDirectory() {
	actual := map[string]string{}
	MustSucceed(fs.WalkDir(os.DirFS(m.directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".bkv-") {
			actual[name] = string(MustReturn(os.ReadFile(m.getPath(name))))
		}
		return err
	}))
	if m.files["calibration"] = m.calibration; !maps.Equal(actual, m.files) {
		m.t.Errorf("the directory has %.20q, expected %.20q", actual, m.files)
	}
}

func (m *labModel) checkServers() {
	reader := m.remote.OpenClone(false, testBranch)
	m.remote.ExpectOnEachServer(reader, testBranch)
	values := ReadAllValues(m.t, reader, "HEAD")
	for name, content := range m.corrections {
		if values[testPrefix+name] != content {
			m.t.Errorf("the import has undone the correction of %s", name)
		}
	}
	for version, heads := range m.permits {
		for _, head := range heads {
			if !slices.ContainsFunc(CollectItems(reader.Log(m.t.Context(), head.String())), func(commit bkv.Commit) bool {
				content, err := reader.Get(m.t.Context(), commit.Hash.String(), testPrefix+version.name)
				return err == nil && string(content) == version.content
			}) {
				m.t.Errorf("status called %s saved while a server's head %s lacked it", version.name, head)
			}
		}
		hasLines := func(content string) bool { return strings.HasPrefix(content, version.content) }
		if version.name == "pump.log" && !slices.ContainsFunc(slices.Collect(maps.Values(values)), hasLines) {
			m.t.Errorf("no key has the saved lines %.20q any more", version.content)
		}
	}
}
