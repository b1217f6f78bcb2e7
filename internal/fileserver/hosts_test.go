package fileserver

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestServerWithoutTokensChecksHostAndOrigin(t *testing.T) {
	onNetwork := Config{AllowUnauthenticated: true}
	for name, test := range map[string]struct {
		config               Config
		host, origin         string
		isBrowser, isAllowed bool
	}{
		"address":              {host: "[::1]:80", isAllowed: true},
		"localhost":            {host: "localhost:80", isBrowser: true, isAllowed: true},
		"foreign name":         {host: "page.invalid"},
		"name with an address": {host: "127.0.0.1.invalid"},
		"origin":               {host: "localhost", origin: "http://page.invalid"},
		"allowed name":         {config: Config{AllowedHosts: []string{"Store"}}, host: "STORE:80", isAllowed: true},
		"bkv on a network":     {config: onNetwork, host: "store", isAllowed: true},
		"browser on a network": {config: onNetwork, host: "page.invalid", isBrowser: true},
		"token":                {config: Config{ReadWriteTokens: []string{"secret"}}, host: "store", isAllowed: true},
	} {
		server := mustStart(t, test.config)
		body := strings.NewReader("a")
		request, err := http.NewRequestWithContext(t.Context(), "POST", server.URL+"/file?op=append", body)
		MustSucceed(t, err)
		request.Host = test.host
		request.Header = http.Header{
			"Bkv-Client": {"test"}, "Authorization": {"Bearer secret"}, "Origin": {test.origin}, "User-Agent": {""},
		}
		response, err := (&http.Transport{DisableCompression: !test.isBrowser}).RoundTrip(request)
		MustSucceed(t, err)
		response.Body.Close()
		isStored := server.readFile("file") != nil
		if isStored != test.isAllowed || (response.StatusCode == http.StatusForbidden) == test.isAllowed {
			t.Errorf("%s: status %d, stored %v; expected stored %v", name, response.StatusCode, isStored, test.isAllowed)
		}
	}
	_, err := NewHandler(Config{Root: t.TempDir(), AllowedHosts: []string{"store:80"}})
	ExpectError(t, err, failure.ErrInvalid, "--allow-host")
}
