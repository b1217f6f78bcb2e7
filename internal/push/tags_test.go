package push_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSecondServerAloneAcceptsNoNewTag(t *testing.T) {
	ctx, pair := t.Context(), StartLocal(t, 2)
	author := pair.OpenClone(false)
	PushTag(t, author, "saved", nil)
	MustSucceed(author.SetRemoteURLs(ctx, bkv.DefaultRemote, pair.Roots[1]))
	PushPartially(t, author, "with a saved tag")

	MustReturn(author.CreateTag(ctx, "v2", "HEAD"))
	_, err := author.Push(ctx, bkv.PushOptions{Tags: true})
	if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), `tag "v2"`) {
		t.Errorf("push = %v, expected ErrInvalid that names the tag", err)
	}
	if tags := MustReturn(author.ListRemote(ctx, "")).Tags; len(tags) != 1 {
		t.Errorf("the second server has the tags %v, expected only v1", tags)
	}
}
