package tracking

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// runPush is push.Run. If a server lacks a tree node that the push replaces, it restores the commit of that node, and pushes again.
func (s *Session) runPush(ctx context.Context, request push.Request) (push.Result, error) {
	result, err := push.Run(ctx, s.Servers, request)
	lacksNode := func(m *mirror.Member) bool { return errors.Is(m.GetError(), upload.ErrLostParentNode) }
	if !slices.ContainsFunc(s.Servers.Members, lacksNode) {
		return result, err
	}
	if restoreErr := s.RestoreFoundCommits(ctx, s.Servers); restoreErr != nil {
		s.Warn(fmt.Sprintf("cannot restore the commits of the accepted losses: %v", restoreErr))
	}
	return push.Run(ctx, s.Servers, request)
}
