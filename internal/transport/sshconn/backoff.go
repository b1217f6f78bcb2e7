package sshconn

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/transport"
)

// Since OpenSSH 9.8, each rejected login adds up to 5 seconds to a penalty of the client's address, and
// sshd then blocks every machine behind that address. With maxLoginDelay, about 180 machines with
// withdrawn keys can share an address before penalties accrue faster than they expire.
const (
	firstLoginDelay  = 10 * time.Second
	loginDelayFactor = 3
	maxLoginDelay    = 15 * time.Minute
)

// rejectedLogins is shared by the whole process, as the penalty is.
var rejectedLogins loginBackoff

// login identifies an attempt to authenticate.
type login struct {
	user, address, jumpHosts string
	// credentials changes with the client's keys and known hosts, so a local correction is tried at once.
	credentials [sha256.Size]byte
}

func newLogin(config *hostConfig, address string, signers []ssh.Signer) login {
	state := []byte(config.hostKeyAddress)
	for _, signer := range signers {
		state = append(state, signer.PublicKey().Marshal()...)
	}
	for _, filePath := range slices.Concat(config.knownHostsPaths, config.revokedKeysPaths) {
		content, err := os.ReadFile(filePath)
		state = fmt.Appendf(state, "%x %v\n", sha256.Sum256(content), err)
	}
	return login{user: config.user, address: address, jumpHosts: config.jumpHosts, credentials: sha256.Sum256(state)}
}

// loginBackoff delays the repetition of rejected logins. It is safe for concurrent use.
type loginBackoff struct {
	mutex      sync.Mutex
	rejections map[login]rejection
}

type rejection struct {
	cause     error
	delays    *backoff.ExponentialBackOff
	retryTime time.Time
}

// checkLogin returns the last rejection of attempt if its delay has not passed.
func (b *loginBackoff) checkLogin(attempt login) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	last := b.rejections[attempt]
	if remaining := time.Until(last.retryTime); remaining > 0 {
		return fmt.Errorf("%w (this process repeats the login after %s)", last.cause, remaining.Round(time.Second))
	}
	return nil
}

// recordResult extends the delay after a rejection and clears it after a success. Other errors keep it.
func (b *loginBackoff) recordResult(attempt login, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		delete(b.rejections, attempt)
	}
	if !errors.Is(err, transport.ErrRejected) {
		return
	}
	if b.rejections == nil {
		b.rejections = map[login]rejection{}
	}
	delays := b.rejections[attempt].delays
	if delays == nil {
		delays = &backoff.ExponentialBackOff{
			InitialInterval: firstLoginDelay, Multiplier: loginDelayFactor, MaxInterval: maxLoginDelay, RandomizationFactor: 0.25,
		}
	}
	b.rejections[attempt] = rejection{cause: err, delays: delays, retryTime: time.Now().Add(delays.NextBackOff())}
}
