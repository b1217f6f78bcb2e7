package remote_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The damage leaves what a power loss could also leave of an unfinished append.
func TestNewClientNoticesTheLossOfTheLastEntry(t *testing.T) {
	damages := map[string]func(content []byte, start int) []byte{
		"zeroed":    func(content []byte, start int) []byte { clear(content[start:]); return content },
		"truncated": func(content []byte, start int) []byte { return content[:start] },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			remote := StartOnHTTP(t, 1)
			author, other, path := remote.CloneFrom(), remote.CloneFrom(), filepath.Join(remote.Roots[0], "lengths")
			CommitRandomValues(t, author, "first", 1, 100)
			MustReturn(author.Push(t.Context(), bkv.PushOptions{}))
			start, saved := len(MustReturn(os.ReadFile(path))), CommitRandomValues(t, author, "second", 1, 100)
			MustReturn(author.Push(t.Context(), bkv.PushOptions{}))
			MustSucceed(os.WriteFile(path, damage(MustReturn(os.ReadFile(path)), start), 0o666))

			if _, err := bkv.VerifyRemote(t.Context(), remote.URLs, bkv.VerifyRemoteOptions{}, remote.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify: %v, expected ErrCorrupt", err)
			}
			if _, err := other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("upkeep, which would roll the saved push back: %v, expected ErrCorrupt", err)
			}
			if listing, err := bkv.ListRemote(t.Context(), remote.URLs, remote.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("listing %v with error %v, expected ErrCorrupt", listing, err)
			}
			MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
			if head := MustReturn(remote.CloneFrom().GetCurrentBranch()).Commit; head != saved {
				t.Errorf("the head after repair is %s, expected %s", head, saved)
			}
		})
	}
}

func TestPushIsNotSavedOnTopOfItsOwnTruncatedPack(t *testing.T) {
	remote, author := StartUsedPair(t)
	for _, file := range remote.ListFiles(1, "packs") {
		if filepath.Ext(file.Name()) == ".data" {
			MustSucceed(os.Truncate(filepath.Join(remote.Roots[1], "packs", file.Name()), 10))
		}
	}
	saved := CommitRandomValues(t, author, "later", 1, 100)
	if result, err := author.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("push has status %q and error %v, expected ErrPartial", result.Status, err)
	}
	MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
	if head := MustReturn(remote.CloneFrom(remote.URLs[1]).GetCurrentBranch()).Commit; head != saved {
		t.Errorf("the head after repair is %s, expected %s", head, saved)
	}
}
