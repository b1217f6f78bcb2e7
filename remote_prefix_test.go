package bkv

import (
	"fmt"
	"testing"
)

func TestFetchOfPrefixesCoversUnpushedHead(t *testing.T) {
	m, ctx := startMeteredRemote(t), t.Context()
	source := m.openClone(t, false)
	commitKeys(t, source, "calibration", 0, 200)
	pushCommits(t, source, "other", 1, 2000)
	lab := m.openClone(t, true, "lab/11")
	mustReturn(lab.Pull(ctx, PullOptions{Branch: "main"}))
	mustReturn(lab.Fetch(ctx, FetchOptions{Prefixes: []string{"lab/11/", "calibration/"}}))
	m.runOffline(lab, func(offline *Repository) {
		expectValue(t, offline, Staged, "calibration/00100", getTestValue("calibration/00100"))
		commitKeys(t, offline, "lab/11", 0, 100)
	})
}

func TestFetchedPrefixCanChangeAtBothEndsOffline(t *testing.T) {
	const labCount = 100
	m, ctx := startMeteredRemote(t), t.Context()
	source := m.openClone(t, false)
	for index := range labCount {
		commitKeys(t, source, fmt.Sprint("lab/", index), 1, 30)
	}
	mustReturn(source.Push(ctx, PushOptions{}))
	// With this many prefixes, some start or end at a node boundary. The last one has no key yet.
	for index := range labCount + 1 {
		prefix := fmt.Sprintf("lab/%d/", index)
		lazy := m.clone(t, true)
		mustReturn(lazy.Fetch(ctx, FetchOptions{Prefixes: []string{prefix}}))
		m.runOffline(lazy, func(offline *Repository) {
			for _, key := range []string{prefix + "00000", prefix + "99999"} {
				if err := offline.PutBytes(ctx, key, nil); err != nil {
					t.Fatalf("offline put of %q: %v", key, err)
				}
			}
			if _, err := offline.DeletePrefix(ctx, prefix); err != nil {
				t.Fatalf("offline deletion of %q: %v", prefix, err)
			}
			mustReturn(offline.GetStatus(ctx, ""))
		})
		mustSucceed(lazy.Close())
	}
}
