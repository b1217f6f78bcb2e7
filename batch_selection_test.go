package bkv_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remotetest"
)

func TestRestoreRefusesAPrefixThatNamesAnUnchangedKey(t *testing.T) {
	for unchangedKey, expected := range map[string]error{"gain": bkv.ErrInvalid, "gain/a": bkv.ErrInvalid, "gain1": nil} {
		t.Run(unchangedKey, func(t *testing.T) {
			remotetest.RunOnLinks(t, func(t *testing.T, r *remotetest.Remote) {
				lab := r.CloneThrough(remotetest.NewFastLink())
				remotetest.CommitKey(t, lab, unchangedKey, "1.00")
				remotetest.MustSucceed(lab.Put(t.Context(), "gain2", strings.NewReader("2.50")))
				if _, err := lab.Restore(t.Context(), "HEAD", nil, []string{"gain"}); !errors.Is(err, expected) {
					t.Errorf("Restore = %v, expected %v", err, expected)
				}
			})
		})
	}
}

func TestRestoreRefusesAPrefixThatNamesTheDirectoryOfANamedKey(t *testing.T) {
	remotetest.RunOnLinks(t, func(t *testing.T, r *remotetest.Remote) {
		lab := r.CloneThrough(remotetest.NewFastLink())
		remotetest.CommitKey(t, lab, "gain/a", "1.00")
		remotetest.MustSucceed(lab.Put(t.Context(), "gain2", strings.NewReader("2.50")))
		if _, err := lab.Restore(t.Context(), "HEAD", []string{"gain/a"}, []string{"gain"}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("Restore = %v, expected ErrInvalid", err)
		}
	})
}
