package heal

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/replica"
)

// The times of the sweeps and passes are on the clock of the server that stores them. On their own clocks, two clients that disagree
// would each find the other's last pass overdue.

// readScheduleTime returns the time for a schedule on m. Work must be due on the client's clock too, so an idle step measures no clock.
func (t *task) readScheduleTime(ctx context.Context, m *replica.Member, isDue func(now time.Time) bool) time.Time {
	if now := t.session.Config.Environment.Now(); !isDue(now) {
		return now
	}
	return m.ReadSharedTime(ctx)
}
