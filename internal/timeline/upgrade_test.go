package timeline_test

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var (
	releaseFlag      = flag.String("release", "", "the program of release 0.4, which makes TestWriteDateFixtures replace its archive")
	fixtureCountFlag = flag.Uint64("fixture-count", 120, "the number of seeds of TestWriteDateFixtures")
)

// TestWriteDateFixtures stores remotes of the seeded scenarios with their file times, and what release 0.4 reads from them.
func TestWriteDateFixtures(t *testing.T) {
	if *releaseFlag == "" {
		t.Skip("needs -release")
	}
	output := t.TempDir()
	for seed := range *fixtureCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			directory := filepath.Join(output, fmt.Sprint(seed))
			var samples []headSample
			var roots []string
			synctest.Test(t, func(t *testing.T) {
				d := &datedRemote{Remote: NewLocalWithFormat(t, min(2, 1+int(seed%3)), 2)}
				d.runFixtureScenario(seed)
				samples = d.samples
				for index, root := range d.Roots {
					roots = append(roots, filepath.Join(directory, fmt.Sprint("server-", index)))
					MustSucceed(os.MkdirAll(directory, 0o777))
					MustSucceed(exec.Command("cp", "-a", root, roots[index]).Run())
				}
			})
			MustSucceed(os.WriteFile(filepath.Join(directory, "manifest.json"), queryRelease(t, roots, samples), 0o666))
		})
	}
	file := MustReturn(os.Create("../upgrade/testdata/dates.tar.zst"))
	compressor := MustReturn(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
	archive := tar.NewWriter(compressor)
	MustSucceed(errors.Join(archive.AddFS(os.DirFS(output)), archive.Close(), compressor.Close(), file.Close()))
}

func (d *datedRemote) runFixtureScenario(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	d.addSample(bkv.Hash{})
	offsets := []time.Duration{0, 0, 0, 0, -1000 * day, -3 * time.Hour, -45 * time.Minute, 45 * time.Minute, day}
	var clones []*skewedClone
	for range 3 {
		clones = append(clones, d.openSkewedClone(offsets[random.IntN(len(offsets))]))
	}
	restores := []func(){d.backUpWithTimes(0), d.backUpWithTimes(len(d.Servers) - 1)}
	if seed%3 == 2 && seed%2 == 0 {
		for range 3 {
			d.runOverlappingFaults(random, clones[0], clones[1], restores)
		}
		return
	}
	legacyCount, other := random.IntN(3)*6, d.openSkewedClone(0)
	d.keepsFileTimes = legacyCount > 0
	MustSucceed(SwitchTo(d.T.Context(), other.Repository, "other"))
	for eventIndex := range 12 {
		d.StripsAnnotations.Store(eventIndex < legacyCount)
		if d.runRandomEvent(random, clones[random.IntN(len(clones))], restores); seed%4 == 1 {
			CommitKey(d.T, other.Repository, "other", fmt.Sprint(eventIndex))
			_, _ = other.Sync(d.T.Context(), bkv.SyncOptions{}) // a restore may have lost its head
			time.Sleep(time.Minute)
		}
	}
}

// queryRelease returns the manifest: for a date between each two pushes the true head and the release's answer, and its reflog.
func queryRelease(t *testing.T, roots []string, samples []headSample) []byte {
	var manifest struct {
		Dates  []map[string]any
		Reflog []json.RawMessage
	}
	clone := t.TempDir()
	runRelease := func(args ...string) (stdout string, stderr string) {
		var errorText strings.Builder
		command := exec.Command(*releaseFlag, args...)
		command.Dir, command.Stderr, command.Env = clone, &errorText, []string{"HOME=" + clone, "BKV_AUTHOR=reader@machine"}
		output, _ := command.Output() // stderr tells a refusal from an absent branch
		return strings.TrimSpace(string(output)), errorText.String()
	}
	runRelease("init", ".")
	runRelease(append([]string{"remote", "add", "origin"}, roots...)...)
	_, fetchError := runRelease("fetch")
	for _, sample := range samples {
		head, stderr := runRelease("rev-parse", sample.formatAbsolute())
		isRight := head == sample.head.String() || sample.head.IsZero() && strings.Contains(stderr, "has no record")
		if head == "" && !isRight && !strings.Contains(stderr, "ambiguous") && !strings.Contains(stderr, "has no record") {
			t.Fatal(fetchError, stderr)
		}
		manifest.Dates = append(manifest.Dates, map[string]any{"Time": sample.time, "Head": sample.head, "IsRight": isRight, "IsRefused": strings.Contains(stderr, "ambiguous")})
	}
	reflog, _ := runRelease("reflog", "--json")
	for line := range strings.Lines(reflog) {
		manifest.Reflog = append(manifest.Reflog, json.RawMessage(line))
	}
	return MustReturn(json.Marshal(manifest))
}
