package mirror

import "context"

// WriteCheckpoints is the first part of MaintainLoaded alone. It follows a push.
func (s *Session) WriteCheckpoints(ctx context.Context) error {
	s.runAll(ctx, func(ctx context.Context, m *member) error { return m.WriteCheckpoint(ctx) })
	if len(s.listUsable()) < len(s.members) {
		return s.getFailure(ctx)
	}
	return nil
}
