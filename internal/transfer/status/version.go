package status

import (
	"context"
	"fmt"
	"io/fs"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// ReadRefVersion implements backend.Administrator. It is no operation of the session, and so changes no state.
func (r Reporter) ReadRefVersion(ctx context.Context, name string) (string, error) {
	versions := make([]string, len(r.session.Members))
	group, ctx := errgroup.WithContext(ctx)
	for index, m := range r.session.Members {
		group.Go(func() error {
			if m.Files.GetDirectory() == "" {
				return fmt.Errorf("%s has not been contacted yet: %w", m.URL, fs.ErrNotExist)
			}
			replies, err := m.Client.RunBatch(ctx, 1,
				transport.Request{Operation: transport.OperationStat, Path: m.Files.GetPath(replica.StatePath), IsOptional: true}, // A restore renames the directory.
				transport.Request{Operation: transport.OperationStat, Path: m.Files.GetRecordPath(commitlog.GetRefID(name)), IsOptional: true})
			for _, reply := range replies {
				versions[index] += fmt.Sprintln(m.URL, reply.Info.Size, reply.Info.ModTime.UnixNano())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	return strings.Join(versions, ""), nil
}
