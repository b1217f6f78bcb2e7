package replica

import "github.com/cuvela/bkv/internal/backend"

// GetSizes returns the thresholds of s. A zero field selects the default.
func (s *Session) GetSizes() *backend.Sizes { return &s.Config.Environment.Sizes }

// GetSizes returns the thresholds of the session of m.
func (m *ServerFiles) GetSizes() *backend.Sizes { return m.session.GetSizes() }
