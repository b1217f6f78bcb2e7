package protocol

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/tracking"
)

// confirmEarlierTags fetches the tags that were saved at an earlier URL, once after each change of URLs. A tag has no tracking ref, and
// nothing from an earlier URL counts as lost. So only this fetch makes a later loss of those tags noticed, in a clone that selects none.
// After a failure, the next transfer tries again.
func (s *Session) confirmEarlierTags(ctx context.Context) {
	config := s.Replica.Config
	objects, isRepository := config.Local.Reader.(*lazy.Store)
	if !isRepository || !s.IsEveryServerUsable() {
		return
	}
	state, err := objects.Local.GetState()
	if err != nil {
		return
	}
	var names backend.Patterns
	for _, tag := range tracking.ListEarlierTags(state, config.Name) {
		names = append(names, tag.Name)
	}
	if len(names) == 0 {
		return
	}
	fileName, urls := "earlier-tags-"+codec.ComputeDigest([]byte(config.Name)).String(), []byte(strings.Join(config.URLs, "\n"))
	if confirmed, _ := config.Files.ReadFile(fileName); bytes.Equal(confirmed, urls) {
		return
	}
	if result, err := s.Fetch(ctx, slices.Compact(names), nil); err == nil && result.IsComplete {
		_ = config.Files.WriteFile(fileName, urls, false)
	}
}
