package replica

import (
	"context"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// maxLostMarkSize bounds the read of LostMarkPath, at 262,144 marks.
const maxLostMarkSize = 16 << 20

// AppendMarks durably appends marks to the file MarkPath of m.
func (m *Member) AppendMarks(ctx context.Context, marks []commitlog.Mark) error {
	// One append is one SFTP write, so that no other client's append splits a mark.
	for chunk := range slices.Chunk(marks, commitlog.MaxAppendSize/commitlog.MarkSize) {
		request := transport.Request{Operation: transport.OperationAppend, Path: m.Files.GetPath(MarkPath), Data: commitlog.EncodeMarks(chunk)}
		for retry := m.StartRetry(); ; {
			if _, err := m.runWriteBatch(ctx, retry.failureCount, request); err == nil {
				break
			} else if err = retry.WaitAfterFailure(ctx, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadLostMarks returns the marks whose head no member had at their last update. A clone may have restored one since.
func (m *ServerFiles) ReadLostMarks(ctx context.Context) (marks []commitlog.Mark, _ error) {
	data, err := m.Client.ReadReplaceable(ctx, m.GetPath(LostMarkPath), 0, maxLostMarkSize)
	for _, mark := range commitlog.IterateMarks(data) {
		marks = append(marks, mark)
	}
	return marks, failure.Ignore(err, fs.ErrNotExist)
}

// WriteLostMarks replaces the result of ReadLostMarks. On a full disk it leaves the old one.
func (m *ServerFiles) WriteLostMarks(ctx context.Context, marks []commitlog.Mark) error {
	return failure.Ignore(m.Client.Replace(ctx, m.GetPath(LostMarkPath), commitlog.EncodeMarks(marks)), transport.ErrNoSpace)
}

// MayHaveLostMarks reports whether the snapshot has a loss without an intact peer, which the first finding of a lost mark records.
func (s *Session) MayHaveLostMarks() bool {
	return slices.ContainsFunc(s.GetSnapshot().Losses, func(loss commitlog.Loss) bool { return !loss.HadIntactPeer })
}
