package store

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrPinExpired is the error of a command that has lost its IdlePin to a collection.
var ErrPinExpired = errors.New("`bkv gc` has run while this command made no progress, as on an unresponsive mount; run the command again")

// IdlePin is the pin of PinObjects for a command that may hang. It is released while its holder makes no progress, so a collection can
// run then. It is safe for concurrent use.
type IdlePin struct {
	store        *Store
	timeout      time.Duration
	removalCount uint64
	timer        *time.Timer

	mutex sync.Mutex
	// unpin is nil while the pin is released. renewalTime is zero once it cannot expire.
	unpin       func()
	renewalTime time.Time
}

// PinObjectsWhileActive returns a pin that expires after timeout without a call of Renew. The caller must call Close.
func (s *Store) PinObjectsWhileActive(ctx context.Context, timeout time.Duration) (_ *IdlePin, err error) {
	p := &IdlePin{store: s, timeout: timeout, renewalTime: time.Now()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unpin, p.removalCount, err = s.pinAtRemovalCount(ctx); err != nil {
		return nil, err
	}
	p.timer = time.AfterFunc(timeout, p.releaseIfIdle)
	return p, nil
}

func (p *IdlePin) releaseIfIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unpin == nil || p.renewalTime.IsZero() {
		return
	} else if remaining := p.timeout - time.Since(p.renewalTime); remaining > 0 {
		p.timer.Reset(remaining)
		return
	}
	p.unpin()
	p.unpin = nil
}

// Renew records progress. It returns ErrPinExpired if any object has been removed since the first pin.
func (p *IdlePin) Renew(ctx context.Context) error { return p.pinAgain(ctx, true) }

// Hold is Renew, and the pin then lasts until Close. It must precede the write that refers to the pinned objects.
func (p *IdlePin) Hold(ctx context.Context) error { return p.pinAgain(ctx, false) }

func (p *IdlePin) pinAgain(ctx context.Context, mayExpire bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unpin == nil {
		unpin, removalCount, err := p.store.pinAtRemovalCount(ctx)
		if err != nil {
			return err
		} else if removalCount != p.removalCount {
			unpin()
			return ErrPinExpired
		}
		p.unpin = unpin
		p.timer.Reset(p.timeout)
	}
	if !mayExpire {
		p.renewalTime = time.Time{}
	} else if !p.renewalTime.IsZero() {
		p.renewalTime = time.Now()
	}
	return nil
}

// Close releases the pin. No other call may be in progress or follow.
func (p *IdlePin) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer.Stop(); p.unpin != nil {
		p.unpin()
		p.unpin = nil
	}
}
