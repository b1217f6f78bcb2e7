package heal

import (
	"context"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// copyHeartbeats gives m the heartbeats of source that it lacks, with their times. Monitoring then reports a lab that never reaches m.
// wrapSourceError gets each error of source.
func copyHeartbeats(ctx context.Context, source, m *replica.Member, wrapSourceError func(error) error) error {
	files, err := source.Files.ListHeartbeats(ctx)
	if err != nil || len(files) == 0 {
		return wrapSourceError(err)
	}
	present, err := m.Files.ListHeartbeats(ctx)
	if err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, file := range present {
		isPresent[file.Name] = true
	}
	files = slices.DeleteFunc(files, func(file transport.FileInfo) bool {
		_, isDigest := codec.ParseID(file.Name)
		return !isDigest || isPresent[file.Name]
	})
	return replica.RunParallel(ctx, files, func(ctx context.Context, file transport.FileInfo) error {
		data, err := source.Files.ReadHeartbeat(ctx, file.Name)
		if err != nil {
			return wrapSourceError(failure.Ignore(err, fs.ErrNotExist))
		}
		return failure.Ignore(m.Files.WriteHeartbeat(ctx, file.Name, replica.AddHeartbeatTime(data, file.ModTime)), transport.ErrNoSpace)
	})
}

// completeHeartbeats precedes the return to service of m. If m is admitted, it copies the heartbeats of the other member.
func completeHeartbeats(ctx context.Context, m *replica.Member) {
	if source := getSource(m); source != nil && m.GetMembership().StaleReasons&commitlog.StaleAdmission != 0 {
		_ = copyHeartbeats(ctx, source, m, func(err error) error { return err }) // No heartbeat keeps a server out of service.
	}
}
