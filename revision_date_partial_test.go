package bkv_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestDateThatIsResolvedOnOneServerHasAValidResult(t *testing.T) {
	servers := StartLocal(t, 2)
	servers.Options.Remote.AllowPartial = false
	lab := servers.CloneFrom()
	head := SaveNewCommit(t, lab, "first")
	servers.Servers[1].IsDown.Store(true)
	actual, err := lab.Resolve(t.Context(), "main@{"+time.Now().Add(time.Hour).Format(time.RFC3339)+"}")
	if !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("Resolve returned %v, expected ErrPartial", err)
	}
	var failure error
	if actual != head {
		failure = fmt.Errorf("the result is %s, expected %s", actual, head)
	}
	knownissue.ExpectFailure(t, "CT13", "the result is "+bkv.Hash{}.String(), failure)
}
