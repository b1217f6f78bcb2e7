package reliable

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// checkConnections panics if it runs before New has opened a connection.
func TestNewToleratesAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{IsSerial: true, Dial: func(func(int)) (transport.Transport, error) {
			time.Sleep(time.Hour)
			return &serialConnection{server: &serialServer{}}, nil
		}})
		if err == nil {
			err = client.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}
