package storm

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/knownhosts"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

const knownHostsVariable = "BKV_KNOWN_HOSTS"

// getConnectionFaultCount returns the number of labs, from the first, that get connection faults. It is
// rounded at random, so that the rate also holds over many machines with few labs each.
func (s *storm) getConnectionFaultCount() int {
	random := bench.NewRandom(s.Seed, "connection faults "+s.Prefix)
	return int(s.ConnectionFaultRate*float64(s.PusherCount) + random.Float64())
}

// copyKnownHosts gives the run its own copy of the operator's known_hosts file, if fault proxies will add to it.
func (s *storm) copyKnownHosts() error {
	if s.ConnectionFaultRate == 0 {
		return nil
	}
	content, err := os.ReadFile(s.environment.GetVariable(knownHostsVariable))
	if err != nil {
		return fmt.Errorf("--connection-fault-rate with --urls requires %s: %w", knownHostsVariable, err)
	}
	path := s.environment.GetPath("known_hosts")
	s.environment.Variables = append(s.environment.Variables, knownHostsVariable+"="+path)
	return os.WriteFile(path, append(content, '\n'), 0o600)
}

// startFaultProxies starts one lab's own proxy to each of urls, so that a fault affects no other lab.
// It returns the URLs that lead through the proxies.
func (s *storm) startFaultProxies(urls []string) (proxies []*sshtest.Proxy, proxyURLs []string, err error) {
	knownHostsPath := s.environment.GetVariable(knownHostsVariable)
	for _, serverURL := range urls {
		parsed, err := url.Parse(serverURL)
		if err != nil || parsed.Scheme != "sftp" {
			return nil, nil, fmt.Errorf("--connection-fault-rate requires sftp:// URLs; got %q", serverURL)
		}
		address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "22"))
		hostKey, err := findHostKey(knownHostsPath, address)
		if err != nil {
			return nil, nil, err
		}
		target := sshtest.Server{Endpoint: sshtest.Endpoint{Address: address, KnownHostsPath: knownHostsPath}}
		target.HostKey = hostKey
		proxy, err := target.StartProxy(sshtest.ProxyConfig{})
		if err != nil {
			return nil, nil, err
		}
		s.environment.AddCleanup(func() { proxy.Close() })
		parsed.Host = proxy.Address
		proxies = append(proxies, proxy)
		proxyURLs = append(proxyURLs, parsed.String())
	}
	return proxies, proxyURLs, nil
}

// findHostKey returns the first key that a known_hosts file has for address.
func findHostKey(knownHostsPath, address string) (ssh.PublicKey, error) {
	checkKey, err := knownhosts.New(knownHostsPath)
	if err != nil {
		return nil, err
	}
	// The library lists a host's keys only in the error for a key that is not among them.
	zeroKey, err := ssh.NewPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	if err != nil {
		return nil, err
	}
	var mismatch *knownhosts.KeyError
	if !errors.As(checkKey(address, &net.TCPAddr{}, zeroKey), &mismatch) || len(mismatch.Want) == 0 {
		return nil, fmt.Errorf("%s has no key for %s", knownHostsPath, address)
	}
	return mismatch.Want[0].Key, nil
}
