package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
)

const (
	rollbackCopyName    = "rollback"
	maxRollbackCopySize = 4 << 10
)

// rollbackCopy holds a pack's committed lengths before a push. It is a lower bound that reveals a
// damaged length record. A truncation length never comes from it (I2).
type rollbackCopy struct {
	Server lengthlog.ID `json:"server"`
	Epoch  int64        `json:"epoch"`
	lengthlog.Lengths
	Author   string       `json:"author"`
	Checksum lengthlog.ID `json:"checksum"`
}

func (c rollbackCopy) computeChecksum() lengthlog.ID {
	return lengthlog.ComputeDigest(fmt.Appendf(nil, "%s %d %d %d", c.Server, c.Epoch, c.Data, c.Index))
}

// readRollbackCopy returns the zero value if the lock has no intact copy.
func (s *Server) readRollbackCopy(ctx context.Context, lockName string) (rollbackCopy, error) {
	data, err := s.Client.Read(ctx, getLockPath(lockName)+"/"+rollbackCopyName, 0, maxRollbackCopySize)
	var stored rollbackCopy
	if err != nil || json.Unmarshal(data, &stored) != nil || stored.Checksum != stored.computeChecksum() {
		return rollbackCopy{}, ignoreAbsence(err)
	}
	return stored, nil
}

func getLockPath(name string) string { return locksDirectory + "/" + name }

// parseLockName returns the pack of a lock, whose name is the pack ID and a unique ID.
func parseLockName(name string) (pack lengthlog.ID, isValid bool) {
	var unique lengthlog.ID
	packText, uniqueText, _ := strings.Cut(name, "-")
	return pack, pack.UnmarshalText([]byte(packText)) == nil && unique.UnmarshalText([]byte(uniqueText)) == nil
}

// packLock tells other clients that a pack has an unfinished push. Nothing waits for it, and safety
// does not rest on it (I1), so it is taken and released beside the push's other requests.
type packLock struct {
	name string
	// beginRelease deletes the rollback copy, and finishRelease then deletes the lock.
	beginRelease, finishRelease func()
	cancel                      context.CancelFunc
	done                        chan struct{}
}

func (s *Server) startLock(ctx context.Context, pack lengthlog.ID, stored rollbackCopy) *packLock {
	lock := &packLock{name: pack.String() + "-" + s.drawID().String(), done: make(chan struct{})}
	begun, finished := make(chan struct{}), make(chan struct{})
	lock.beginRelease = sync.OnceFunc(func() { close(begun) })
	lock.finishRelease = sync.OnceFunc(func() { lock.beginRelease(); close(finished) })
	ctx, lock.cancel = context.WithCancel(ctx)
	waitFor := func(signal chan struct{}) bool {
		select {
		case <-signal:
			return true
		case <-ctx.Done():
			return false
		}
	}
	stored.Checksum = stored.computeChecksum()
	encoded, _ := json.Marshal(stored) // every field is encodable

	// Errors are dropped: whatever is left behind is found by the next writer.
	go func() {
		defer close(lock.done)
		path := getLockPath(lock.name)
		if s.makeDirectory(ctx, path) == nil {
			_ = s.Client.Replace(ctx, path+"/"+rollbackCopyName, append(encoded, '\n'))
		}
		if waitFor(begun) && s.Client.Delete(ctx, path+"/"+rollbackCopyName) == nil && waitFor(finished) {
			_ = s.deleteLock(ctx, lock.name)
		}
	}()
	return lock
}

// stop ends the lock's requests, and leaves on the server whatever they made.
func (l *packLock) stop() {
	l.cancel()
	<-l.done
}

// deleteLock deletes a lock with whatever is in it. A write that lands meanwhile can leave it in place.
func (s *Server) deleteLock(ctx context.Context, name string) error {
	path := getLockPath(name)
	if err := s.Client.Delete(ctx, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	entries, err := s.Client.List(ctx, path)
	if err != nil {
		return ignoreAbsence(err)
	}
	for _, entry := range entries {
		if err := s.Client.Delete(ctx, path+"/"+entry.Name); err != nil {
			return err
		}
	}
	if err := s.Client.Delete(ctx, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
