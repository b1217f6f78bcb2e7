package bench

import (
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/httpfile"
)

// OpenTransport gives direct access to a server's files, with the credentials that bkv would take
// from the environment variables that getVariable returns.
func OpenTransport(url string, getVariable func(name string) string) (transport.Transport, error) {
	return dial.Open(url, transport.Options{
		TokenServers:   httpfile.SplitTokenServers(getVariable("BKV_TOKEN_SERVERS")),
		Token:          getVariable("BKV_TOKEN"),
		SSHKeyPath:     getVariable("BKV_SSH_KEY"),
		KnownHostsPath: getVariable("BKV_KNOWN_HOSTS"),
	})
}
