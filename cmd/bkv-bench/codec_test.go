//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/bench"
)

func TestCodecMeasuresCorpus(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	corpus := t.TempDir()
	for _, commit := range []string{"0001", "0002"} {
		directory := filepath.Join(corpus, "tables", commit)
		if err := os.MkdirAll(directory, 0o777); err != nil {
			t.Fatal(err)
		}
		table := bench.GenerateCSV(bench.NewRandom(1, commit), 30_000)
		if err := os.WriteFile(filepath.Join(directory, commit+".csv"), table, 0o666); err != nil {
			t.Fatal(err)
		}
	}
	args := "codec --cpu-time 10ms --corpus " + corpus
	mustRunBench(t, args, "tables", " 2/2 ", "bkv/git", "geometric mean")
	if output, err := runBench(t, args+" --sets absent"); err == nil || !strings.Contains(output, "absent") {
		t.Errorf("a pattern that matches no set gave %v", err)
	}
}
