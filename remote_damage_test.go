package bkv

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// The damage leaves what a power loss could also leave of an unfinished append.
func TestNewClientNoticesTheLossOfTheLastEntry(t *testing.T) {
	damages := map[string]func(content []byte, start int) []byte{
		"zeroed":    func(content []byte, start int) []byte { clear(content[start:]); return content },
		"truncated": func(content []byte, start int) []byte { return content[:start] },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			remote := startTestRemote(t, 1)
			author, other, path := remote.cloneFrom(), remote.cloneFrom(), filepath.Join(remote.roots[0], "lengths")
			commitRandomValues(t, author, "first", 1, 100)
			mustReturn(author.Push(t.Context(), PushOptions{}))
			start, saved := len(mustReturn(os.ReadFile(path))), commitRandomValues(t, author, "second", 1, 100)
			mustReturn(author.Push(t.Context(), PushOptions{}))
			mustSucceed(os.WriteFile(path, damage(mustReturn(os.ReadFile(path)), start), 0o666))

			if _, err := VerifyRemote(t.Context(), remote.urls, VerifyRemoteOptions{}, remote.options.Remote); !errors.Is(err, ErrCorrupt) {
				t.Errorf("verify: %v, expected ErrCorrupt", err)
			}
			if _, err := other.Maintain(t.Context(), ""); !errors.Is(err, ErrCorrupt) {
				t.Errorf("upkeep, which would roll the saved push back: %v, expected ErrCorrupt", err)
			}
			if listing, err := ListRemote(t.Context(), remote.urls, remote.options.Remote); !errors.Is(err, ErrCorrupt) {
				t.Errorf("listing %v with error %v, expected ErrCorrupt", listing, err)
			}
			mustReturn(author.Repair(t.Context(), RepairOptions{}))
			if head := mustReturn(remote.cloneFrom().GetCurrentBranch()).Commit; head != saved {
				t.Errorf("the head after repair is %s, expected %s", head, saved)
			}
		})
	}
}

func TestPushIsNotSavedOnTopOfItsOwnTruncatedPack(t *testing.T) {
	remote, author := startUsedPair(t)
	for _, file := range remote.listFiles(1, "packs") {
		if filepath.Ext(file.Name()) == ".data" {
			mustSucceed(os.Truncate(filepath.Join(remote.roots[1], "packs", file.Name()), 10))
		}
	}
	saved := commitRandomValues(t, author, "later", 1, 100)
	if result, err := author.Push(t.Context(), PushOptions{}); !errors.Is(err, ErrPartial) {
		t.Errorf("push has status %q and error %v, expected ErrPartial", result.Status, err)
	}
	mustReturn(author.Repair(t.Context(), RepairOptions{}))
	if head := mustReturn(remote.cloneFrom(remote.urls[1]).GetCurrentBranch()).Commit; head != saved {
		t.Errorf("the head after repair is %s, expected %s", head, saved)
	}
}
