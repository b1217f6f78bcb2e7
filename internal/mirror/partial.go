package mirror

import (
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
)

// newPartialError returns the error of an operation that only completed has done. Its causes are the
// errors of the servers that have failed.
func (s *Session) newPartialError(completed *member, format string, args ...any) *failure.PartialError {
	causes := map[string]error{}
	for _, m := range s.members {
		if err := m.getError(); err != nil {
			causes[m.URL] = errors.Unwrap(err)
		}
	}
	return &failure.PartialError{Message: fmt.Sprintf(format, args...), CompletedURL: completed.URL, Causes: causes}
}

// CheckReadComplete ends a successful read of heads. It returns a *failure.PartialError unless that read
// compared every server of the remote: one server of a pair cannot show that it was not restored from a
// backup. Config.AllowPartial suppresses that error. Without an error, it warns of each server that has failed.
func (s *Session) CheckReadComplete() error {
	usable := s.listUsable()
	if len(usable) != 1 || usable[0].GetFormat().Count == 1 {
		return nil
	}
	if s.config.AllowPartial || s.isEveryServerCompared() {
		s.warnOfFailures()
		return nil
	}
	reason := "the URL of the other server was not given"
	if peer := s.getPeer(usable[0]); peer != nil {
		reason = peer.getError().Error()
	}
	return s.newPartialError(usable[0], "read from %s only, so a saved commit may be missing "+
		"(--allow-partial accepts that): %s", usable[0].URL, reason)
}

// isEveryServerCompared reports whether a server is usable, and was checked against the record of any other.
func (s *Session) isEveryServerCompared() bool {
	usable := s.listUsable()
	if len(usable) == 1 && len(s.members) == 2 {
		return s.getPeer(usable[0]).hasShownRecord()
	}
	return s.isEveryServerUsable()
}
