package mirror

import (
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/remote"
)

// NewPartialError returns the error of an operation that only completed has done. Its causes are the
// errors of the servers that have failed.
func (s *Session) NewPartialError(completed *Member, format string, args ...any) *failure.PartialError {
	causes := map[string]error{}
	for _, m := range s.Members {
		if err := m.GetError(); err != nil {
			causes[m.URL] = errors.Unwrap(err)
		}
	}
	return &failure.PartialError{Message: fmt.Sprintf(format, args...), CompletedURL: completed.URL, Causes: causes}
}

// CheckReadComplete ends a successful read of heads. It returns a *failure.PartialError unless that read
// compared every server of the remote: one server of a pair cannot show that it was not restored from a
// backup. Config.AllowPartial suppresses that error. Without an error, it warns of each server that has failed.
func (s *Session) CheckReadComplete() error {
	usable := s.ListUsable()
	if len(usable) != 1 || usable[0].GetFormat().Count == 1 {
		return nil
	}
	if s.config.AllowPartial || s.IsEveryServerCompared() {
		s.warnOfFailures()
		return nil
	}
	reason := "the URL of the other server was not given"
	if peer := s.GetPeer(usable[0]); peer != nil {
		reason = peer.GetError().Error()
	}
	return s.NewPartialError(usable[0], "read from %s only, so a saved commit may be missing "+
		"(--allow-partial accepts that): %s", usable[0].URL, reason)
}

// IsEveryServerCompared reports whether a server is usable, and was checked against the record of any other.
func (s *Session) IsEveryServerCompared() bool {
	usable := s.ListUsable()
	if len(usable) == 1 && len(s.Members) == 2 {
		return s.GetPeer(usable[0]).hasShownRecord()
	}
	return s.IsEveryServerUsable()
}

// NewLoadedPartialError returns the error of an operation that was done on completed alone, one of servers.
func NewLoadedPartialError(servers []LoadedServer, completed *remote.Server, participle string) error {
	reason := "the URL of the other server of the pair was not given"
	causes := map[string]error{}
	for _, loaded := range servers {
		if loaded.Err != nil {
			reason = loaded.Err.Error()
			causes[loaded.Server.URL] = errors.Unwrap(loaded.Err)
		}
	}
	message := fmt.Sprintf("only %s was %s: %s", completed.URL, participle, reason)
	return &failure.PartialError{Message: message, CompletedURL: completed.URL, Causes: causes}
}
