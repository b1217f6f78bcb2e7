package lazy

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/backend"
)

// downloaderSet has a session and a downloader for each remote of one configuration.
type downloaderSet struct {
	remotes     []Remote
	sessions    []backend.Session
	downloaders []backend.Downloader
	// firstIndex is that of the remote which served the last download, and is tried first.
	firstIndex atomic.Int64
	// referenceCount is the number of downloads in progress.
	referenceCount int
	// isOutdated is set once a fetch has seen heads that the sessions do not know.
	isOutdated bool
}

type transferDownloaderKey struct{}

// transferDownloader downloads on the connections of a transfer.
type transferDownloader struct {
	backend.Downloader
	session backend.Session
}

// WithSession returns a context, valid until session is closed, under which s reads that remote on the connections
// of session. Other connections would each need a login, and wait again for an unreachable server.
func (s *Store) WithSession(ctx context.Context, session backend.Session) context.Context {
	return context.WithValue(ctx, transferDownloaderKey{}, transferDownloader{session.NewDownloader(downloadCache{s}), session})
}

// getTransferDownloader returns the downloader that WithSession has added to ctx for target.
func getTransferDownloader(ctx context.Context, target Remote) (_ transferDownloader, found bool) {
	borrowed, found := ctx.Value(transferDownloaderKey{}).(transferDownloader)
	return borrowed, found && slices.Equal(borrowed.session.GetURLs(), target.URLs)
}

// getDownloader returns the downloader for the remote at index: that of ctx, or else that of set.
func (set *downloaderSet) getDownloader(ctx context.Context, index int) backend.Downloader {
	if borrowed, found := getTransferDownloader(ctx, set.remotes[index]); found {
		return borrowed.Downloader
	}
	return set.downloaders[index]
}

func isSameSource(a, b Remote) bool { return slices.Equal(a.URLs, b.URLs) }

// retryAfterRemoteChange calls read, and once more if it fails while the URLs of a remote change.
func (s *Store) retryAfterRemoteChange(read func() error) error {
	before, _ := s.config.ListRemotes() // read reports the error
	err := read()
	if err == nil {
		return nil
	}
	if after, listErr := s.config.ListRemotes(); listErr == nil && !slices.EqualFunc(before, after, isSameSource) {
		return read()
	}
	return err
}

// acquireDownloaders returns the set for the current remotes, which another process may have changed. The
// caller passes it to releaseDownloaders.
func (s *Store) acquireDownloaders() (*downloaderSet, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remotes, err := s.config.ListRemotes()
	if err != nil {
		return nil, err
	}
	if len(s.downloaderSets) == 0 || s.getCurrentSet().isOutdated || !slices.EqualFunc(s.getCurrentSet().remotes, remotes, isSameSource) {
		set := &downloaderSet{remotes: remotes}
		if set.sessions, err = s.openSessions(remotes); err != nil {
			return nil, err
		}
		for _, session := range set.sessions {
			set.downloaders = append(set.downloaders, session.NewDownloader(downloadCache{s}))
		}
		s.downloaderSets = append(s.downloaderSets, set)
	}
	s.getCurrentSet().referenceCount++
	return s.getCurrentSet(), nil
}

// RenewSessions makes later downloads search the heads that have been seen until now, which hold the newest objects.
func (s *Store) RenewSessions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.downloaderSets) > 0 {
		s.getCurrentSet().isOutdated = true
	}
}

// renewOutdatedSessions retires set if another process has since seen more of a remote that ctx reads through it, and reports whether it has.
func (s *Store) renewOutdatedSessions(ctx context.Context, set *downloaderSet) bool {
	for index, downloader := range set.downloaders {
		if checker, canCheck := downloader.(interface{ IsOutdated() bool }); canCheck && set.getDownloader(ctx, index) == downloader && checker.IsOutdated() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			set.isOutdated = true
			return true
		}
	}
	return false
}

func (s *Store) getCurrentSet() *downloaderSet {
	return s.downloaderSets[len(s.downloaderSets)-1]
}

// releaseDownloaders ends one use of released, and closes the unused sets of earlier configurations.
func (s *Store) releaseDownloaders(released *downloaderSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released.referenceCount--
	var open []*downloaderSet
	for _, set := range s.downloaderSets {
		if set.referenceCount > 0 || set == s.getCurrentSet() {
			open = append(open, set)
		} else {
			s.closedCounters.Add(closeSessions(set.sessions))
		}
	}
	s.downloaderSets = open
}

// openSessions calls Config.OpenSession for each of remotes.
func (s *Store) openSessions(remotes []Remote) (sessions []backend.Session, err error) {
	for _, target := range remotes {
		session, err := s.config.OpenSession(target.Name)
		if err != nil {
			closeSessions(sessions)
			return nil, err
		}
		sessions = append(sessions, session)
	}
	return sessions, nil
}

// closeSessions closes sessions, and returns the sum of their counters.
func closeSessions(sessions []backend.Session) (total backend.Counters) {
	for _, session := range sessions {
		session.Close()
		total.Add(session.GetCounters())
	}
	return total
}

// GetCounters returns the totals of all downloads on demand so far.
func (s *Store) GetCounters() backend.Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := s.closedCounters
	for _, set := range s.downloaderSets {
		for _, session := range set.sessions {
			total.Add(session.GetCounters())
		}
	}
	return total
}

func (s *Store) addCounters(counters backend.Counters) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closedCounters.Add(counters)
}

// Disconnect closes the sessions of s, and makes what they have downloaded durable.
func (s *Store) Disconnect() error {
	for _, set := range s.downloaderSets {
		closeSessions(set.sessions)
	}
	if s.unflushedBytes.Load() > 0 {
		return s.Flush()
	}
	return nil
}
