package heal_test

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// collectBesideOthers returns the error of a collection whose first otherCount attempts are each overtaken by another one.
func (f *fixture) collectBesideOthers(otherCount int) error {
	lab := f.newLab("main")
	path, _ := f.findValue(0, lab.getValue(lab.save(1)))
	garbagePath := filepath.Join(filepath.Dir(path), filepath.Base(filepath.Dir(path))+"0000000000000.data")
	addGarbage := func() {
		MustSucceed(os.WriteFile(garbagePath, []byte("a torn upload"), 0o644))
		MustSucceed(os.Chtimes(garbagePath, time.Time{}, time.Now().Add(-30*24*time.Hour)))
	}
	overtaken := f.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if strings.HasSuffix(request.Path, "/packs") && otherCount > 0 { // Each attempt begins with that listing.
			otherCount--
			addGarbage()
			MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{MinAge: time.Hour}))
			addGarbage()
		}
		return send(request)
	})
	_, err := f.collectGarbage(overtaken, backend.CollectRequest{MinAge: time.Hour})
	return err
}

func TestCollectionOutlastsFortyOthers(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) { expectError(t, "the collection", f.collectBesideOthers(40), nil) })
}

func TestKnownIssueOtherCollectionsUseUpTheRestartsOfOne(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		knownissue.ExpectFailure(t, "seed 130600092", "run the command again", f.collectBesideOthers(math.MaxInt))
	})
}
