package store

import "sync"

const stripeCount = 32

// stripedMutex is a reader-writer lock whose readers do not all update one cache line. A reader
// locks one stripe, and a writer locks them all.
type stripedMutex [stripeCount]struct {
	sync.RWMutex
	_ [40]byte // pads to a cache line
}

// lockForReading returns the stripe that selector picks, for the caller to RUnlock.
func (m *stripedMutex) lockForReading(selector byte) *sync.RWMutex {
	stripe := &m[selector%stripeCount].RWMutex
	stripe.RLock()
	return stripe
}

func (m *stripedMutex) lock() {
	for index := range m {
		m[index].Lock()
	}
}

func (m *stripedMutex) unlock() {
	for index := range m {
		m[index].Unlock()
	}
}
