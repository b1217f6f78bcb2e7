package httpfile

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestTokenIsSentOnlyToPermittedServers(t *testing.T) {
	authorizations := make(chan string, 1)
	_, server := mustServe(t, func(writer http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
		writer.Header().Set(httpwire.ProtocolHeader, httpwire.ProtocolVersion)
		writer.WriteHeader(http.StatusUnauthorized)
	})
	for _, test := range []struct{ location, tokenServers, expectedHeader, expectedAdvice string }{
		{"http://127.0.0.1", "", "Bearer secret", "set BKV_TOKEN to"},
		{"http://[::1]:8080", "", "Bearer secret", "set BKV_TOKEN to"},
		{"http://LOCALHOST", "", "Bearer secret", "set BKV_TOKEN to"},
		{"http://store.invalid/a", "", "", "BKV_TOKEN_SERVERS=http://store.invalid:80"},
		{"http://127.0.0.1.invalid", "", "", "clear text"},
		{"http://store.invalid/a", "https://b.invalid http://Store.invalid:80/", "Bearer secret", "set BKV_TOKEN to"},
		{"http://store.invalid:8443", "https://store.invalid:8443", "", "does not list"},
		{"http://localhost:81", "http://localhost", "", "does not list"},
	} {
		options := transport.Options{Token: "secret", TokenServers: strings.Fields(test.tokenServers)}
		client := mustOpen(t, test.location, options)
		client.pool.address = server.Listener.Addr().String()
		ExpectError(t, client.Mkdir(t.Context(), "a"), transport.ErrRejected, test.expectedAdvice)
		if header := <-authorizations; header != test.expectedHeader {
			t.Errorf("%+v: the server received Authorization %q", test, header)
		}
	}
}
