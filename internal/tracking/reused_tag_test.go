package tracking_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestFetchReportsAReusedTagWhileAServerIsOutOfService(t *testing.T) {
	pair := StartLocal(t, 2)
	unsavedAuthor, savedAuthor := pair.OpenClone(false), pair.OpenClone(false)
	backup := pair.BackUp(0)
	unsaved := pair.PushUnsavedTag(t, unsavedAuthor, "unsaved")
	reader := pair.OpenClone(false)
	expectTagAfterFetch(t, reader, unsaved)

	pair.ReplaceDisk(0, backup)
	saved := PushTag(t, savedAuthor, "saved", nil)
	var failure error
	if _, err := reader.Fetch(t.Context(), bkv.FetchOptions{}); err == nil && MustReturn(reader.Resolve(t.Context(), "v1")) != saved {
		failure = errors.New("the fetch succeeds without the saved tag")
	}
	if failure != nil {
		t.Error(failure)
	}
}
