package legacy

import (
	"context"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// A push requests a step whenever the length record has grown by one checkpoint interval. On a busy remote only a
// random sample of the requests is served, so that the work of all clients does not grow with the rate of pushes.
const (
	maxCheckpointsPerSecond = 4
	maxStepsPerSecond       = 0.5
	growthSampleTime        = 250 * time.Millisecond
)

// SelectWork implements backend.Maintainer. The urgent step renews overdue checkpoints.
func (s *Session) SelectWork(ctx context.Context) (runsUrgentStep, runsBoundedStep bool) {
	session := s.Servers
	first := session.Members[0]
	requestsPerSecond := measureGrowthRate(ctx, session) / float64(first.GetSizes().CheckpointInterval)
	rank := first.GenerateDuration(time.Second).Seconds() * requestsPerSecond
	return rank < maxCheckpointsPerSecond, rank < maxStepsPerSecond
}

// measureGrowthRate returns the bytes per second by which the faster length record grows. The next load reports errors.
func measureGrowthRate(ctx context.Context, session *mirror.Session) (bytesPerSecond float64) {
	var mutex sync.Mutex
	session.ClearErrors()
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		before, err := m.Client.Stat(ctx, remote.LengthsPath)
		if err != nil {
			return err
		}
		start := time.Now()
		if err := reliable.Sleep(ctx, growthSampleTime); err != nil {
			return err
		}
		after, err := m.Client.Stat(ctx, remote.LengthsPath)
		mutex.Lock()
		defer mutex.Unlock()
		bytesPerSecond = max(bytesPerSecond, float64(after.Size-before.Size)/time.Since(start).Seconds())
		return err
	})
	return bytesPerSecond
}
