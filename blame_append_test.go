package bkv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// Every line is unique, so its commit is the one that has last changed its text. Some versions end within a line, or truncate the log.
func TestBlameOfAppendsAgreesWithModel(t *testing.T) {
	for seed := range uint64(12) {
		random, repository := rand.New(rand.NewPCG(seed, 0)), initRepositoryAt(t, new(int64(1)))
		terminator, padding := []string{"\n", "\r\n"}[seed%2], strings.Repeat("x", []int{0, 0, 9000}[seed%3])
		log, commitsByLine := "", map[string]Hash{}
		listLines := func() []string { return strings.Fields(log) }
		for step := range 40 {
			if random.IntN(25) == 0 {
				log = ""
			}
			for line := range 1 + random.IntN(3) {
				log += fmt.Sprint(step, ".", line, padding, terminator)
			}
			if random.IntN(6) == 0 {
				log += fmt.Sprint("partial", step, ":")
			}
			commitKey(t, repository, "run.log", log)
			for _, line := range listLines() {
				if commitsByLine[line].IsZero() {
					commitsByLine[line] = mustReturn(repository.Resolve(t.Context(), "HEAD"))
				}
			}
		}
		attributions := mustReturn(mustReturn(repository.OpenSnapshot(t.Context(), "HEAD")).Blame(t.Context(), CellQuery{Key: "run.log"}))
		if len(attributions) != len(listLines()) {
			t.Fatalf("seed %d: blame has attributed %d lines, expected %d", seed, len(attributions), len(listLines()))
		}
		for _, attribution := range attributions {
			if expected := commitsByLine[*attribution.Value]; attribution.Commit != expected {
				t.Errorf("seed %d: line %.20q has commit %s, expected %s", seed, *attribution.Value, attribution.Commit, expected)
			}
		}
	}
}
