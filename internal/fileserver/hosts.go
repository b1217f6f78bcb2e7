package fileserver

import (
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport/httpwire"
)

// hostPolicy keeps web pages from using a server without tokens. A page can point its own DNS name at
// the server's address (DNS rebinding), but its requests then have that name in the Host header.
type hostPolicy struct {
	isEnabled    bool
	allowedNames []string
	// allowsClientAliases lets bkv use any name, because a server does not know its names on a network.
	allowsClientAliases bool
}

func newHostPolicy(config Config) (hostPolicy, error) {
	policy := hostPolicy{isEnabled: !config.hasTokens(), allowsClientAliases: config.AllowUnauthenticated}
	for _, name := range config.AllowedHosts {
		if name == "" || strings.ContainsAny(name, ":/* ") {
			return policy, failure.Errorf(failure.ErrInvalid, "--allow-host %q must be a host name without a port", name)
		}
		policy.allowedNames = append(policy.allowedNames, strings.ToLower(name))
	}
	if listenName := getHostName(config.ListenAddress); listenName != "" {
		policy.allowedNames = append(policy.allowedNames, listenName)
	}
	return policy, nil
}

// getHostName returns the lower-case HOST of HOST[:PORT].
func getHostName(address string) string { return strings.ToLower((&url.URL{Host: address}).Hostname()) }

// checkRequest returns nil unless request may come from a web page.
func (p hostPolicy) checkRequest(request *http.Request) *refusal {
	if !p.isEnabled {
		return nil
	}
	if request.Header.Get("Origin") != "" {
		return &refusal{http.StatusForbidden, "a server without tokens refuses requests with an Origin header"}
	}
	name := getHostName(request.Host)
	if net.ParseIP(name) != nil || httpwire.IsLoopbackHost(name) || slices.Contains(p.allowedNames, name) {
		return nil
	}
	// bkv sends neither header, and a page cannot remove Accept-Encoding.
	isClient := request.UserAgent() == "" && request.Header.Get("Accept-Encoding") == ""
	if isClient && p.allowsClientAliases {
		return nil
	}
	return &refusal{http.StatusForbidden, "the Host header names another server; pass --allow-host NAME, or use tokens"}
}
