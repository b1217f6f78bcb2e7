package httpfile

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpwire"
)

// SplitTokenServers splits the value of BKV_TOKEN_SERVERS at commas and white space.
func SplitTokenServers(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

// selectToken returns the token to send to location, which may be none, and the advice for a user
// whom the server then refuses.
func selectToken(location *url.URL, options transport.Options) (token, advice string, err error) {
	token = strings.TrimSpace(strings.TrimPrefix(options.Token, "\uFEFF"))
	if !httpwire.IsValidToken(token) {
		return "", "", failure.Errorf(failure.ErrInvalid,
			"the bearer token (BKV_TOKEN) must be printable ASCII without spaces")
	}
	isListed, err := containsServer(options.TokenServers, location)
	switch {
	case err != nil:
		return "", "", err
	case token == "" || isListed:
	case len(options.TokenServers) > 0:
		return "", "BKV_TOKEN was not sent, because BKV_TOKEN_SERVERS does not list " + getOrigin(location), nil
	case location.Scheme == "http" && !httpwire.IsLoopbackHost(location.Hostname()):
		return "", fmt.Sprintf("BKV_TOKEN was not sent, because it would cross the network in clear text; "+
			"use https, or set BKV_TOKEN_SERVERS=%s on a trusted network", getOrigin(location)), nil
	}
	return token, "set BKV_TOKEN to a token of this server", nil
}

// containsServer reports whether one of serverURLs has the scheme, host and port of location.
func containsServer(serverURLs []string, location *url.URL) (isListed bool, err error) {
	for index, serverURL := range serverURLs {
		parsed, err := url.Parse(serverURL)
		if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return false, failure.Errorf(failure.ErrInvalid,
				"entry %d of BKV_TOKEN_SERVERS is malformed; expected https://HOST:PORT or http://HOST:PORT", index+1)
		}
		isListed = isListed || strings.EqualFold(getOrigin(parsed), getOrigin(location))
	}
	return isListed, nil
}

func getOrigin(location *url.URL) string { return location.Scheme + "://" + getAddress(location) }

// getAddress returns the HOST:PORT of an http or https URL.
func getAddress(location *url.URL) string {
	defaultPort := "80"
	if location.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), defaultPort))
}
