package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// measureRefusalOfAnOldFormat returns the simulated time after which a fetch refuses a pair of format 2.
func measureRefusalOfAnOldFormat(t *testing.T, isServerDown bool) (elapsed, retryTimeout time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		servers := newRemote(t, 2)
		for index, root := range servers.Roots {
			servers.ReplaceDisk(index, "")
			MustSucceed(os.WriteFile(filepath.Join(root, "format"), []byte(`{"bkv_format":2}`), 0o666))
		}
		servers.Servers[1].IsDown.Store(isServerDown)
		lab, startTime := createEmptyClone(servers), time.Now()
		if _, err := lab.Fetch(t.Context(), bkv.FetchOptions{}); !errors.As(err, new(*backend.FormatError)) || !strings.Contains(err.Error(), "remote upgrade") {
			t.Fatalf("Fetch = %v, expected a FormatError that names `remote upgrade`", err)
		}
		elapsed, retryTimeout = time.Since(startTime), servers.Options.Remote.RetryTimeout
	})
	return elapsed, retryTimeout
}

func TestKnownIssueRefusalOfAnOldFormatWaitsForAServerThatIsDown(t *testing.T) {
	t.Parallel()
	if elapsed, retryTimeout := measureRefusalOfAnOldFormat(t, false); elapsed > retryTimeout/2 {
		t.Fatalf("with both servers up, the refusal has taken %s, expected at most %s", elapsed, retryTimeout/2)
	}
	var failure error
	if elapsed, retryTimeout := measureRefusalOfAnOldFormat(t, true); elapsed > retryTimeout/2 {
		failure = fmt.Errorf("the refusal has taken %s, expected at most half of the retry timeout %s", elapsed, retryTimeout)
	}
	knownissue.ExpectFailure(t, "N34", "half of the retry timeout", failure)
}
