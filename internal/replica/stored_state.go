package replica

import "bytes"

// IsStateOutdated reports whether another session has stored its state since s was opened. s is not exclusive.
func (s *Session) IsStateOutdated() bool {
	current, err := loadSession(s.Config)
	return err == nil && !bytes.Equal(current.stored, s.stored)
}
