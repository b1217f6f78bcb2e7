package sshconn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
)

// maxIncludeDepth is OpenSSH's limit on nested Include directives.
const maxIncludeDepth = 16

// usedKeywords are the keywords of ssh_config(5) that affect a hostConfig.
var usedKeywords = []string{
	"canonicalizehostname", "certificatefile", "globalknownhostsfile", "hostkeyalias", "hostname", "identitiesonly",
	"identityagent", "identityfile", "port", "proxycommand", "proxyjump", "revokedhostkeys", "user",
	"userknownhostsfile",
}

// settings maps the lower-case keywords that `ssh -G` prints to their values. Nil means the defaults.
type settings map[string][]string

func (s settings) getValue(keyword string) string {
	if values := s[keyword]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// localAccount is the user that runs this process.
type localAccount struct {
	name, homeDirectory string
	// isHomeOverridden is set if $HOME differs from the account database, which is all that ssh consults.
	isHomeOverridden bool
}

func getLocalAccount() localAccount {
	current, err := user.Current()
	if err != nil {
		current = &user.User{}
	}
	homeDirectory, _ := os.UserHomeDir() // A service may have no HOME.
	homeDirectory = cmp.Or(homeDirectory, current.HomeDir, "/")
	return localAccount{
		name:             current.Username[strings.LastIndex(current.Username, `\`)+1:], // without a Windows domain
		homeDirectory:    homeDirectory,
		isHomeOverridden: homeDirectory != current.HomeDir,
	}
}

// loadSettings has OpenSSH evaluate its configuration for target. Starting ssh costs about as much CPU
// time as a small push, so it is skipped if no file sets any of usedKeywords (journal/ssh-client.md).
func loadSettings(ctx context.Context, target Target, account localAccount) (settings, error) {
	userDirectory := filepath.Join(account.homeDirectory, ".ssh")
	userPath := filepath.Join(userDirectory, "config")
	systemPath := getSystemConfigPath()
	if !needsEvaluation(userPath, userDirectory, 0) && !needsEvaluation(systemPath, filepath.Dir(systemPath), 0) {
		return nil, nil
	}
	// The input of the token %C depends on OpenSSH's version, so ssh computes it, as the value of "controlpath".
	arguments := []string{"-G", "-T", "-o", "ControlPath=%C"}
	if account.isHomeOverridden {
		knownHostsPath := strings.ReplaceAll(filepath.Join(userDirectory, "known_hosts"), "%", "%%")
		configPath, err := writeTemporaryFile(fmt.Appendf(nil, "Include %q\nInclude %q\nUserKnownHostsFile %q %q\n",
			userPath, systemPath, knownHostsPath, knownHostsPath+"2"))
		if err != nil {
			return nil, err
		}
		defer os.Remove(configPath)
		arguments = append(arguments, "-F", configPath)
	}
	if target.User != "" {
		arguments = append(arguments, "-l", target.User)
	}
	if target.Port != "" {
		arguments = append(arguments, "-p", target.Port)
	}
	output, err := runOpenSSH(ctx, "ssh", append(arguments, "--", target.Host)...)
	if err != nil {
		return nil, err
	}
	result := settings{}
	for line := range strings.Lines(output) {
		keyword, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		keyword = strings.ToLower(keyword)
		result[keyword] = append(result[keyword], value)
	}
	return result, nil
}

// needsEvaluation reports whether the file at configPath, or one that it includes, may set one of
// usedKeywords for any host. A relative Include starts at baseDirectory. In doubt, it returns true.
func needsEvaluation(configPath, baseDirectory string, depth int) bool {
	text, err := os.ReadFile(configPath)
	if err != nil || depth > maxIncludeDepth {
		return !errors.Is(err, fs.ErrNotExist)
	}
	includesUsedKeyword := func(pattern string) bool {
		if strings.ContainsAny(pattern, `"'\~%$=[`) { // Only ssh interprets these exactly.
			return true
		}
		if !filepath.IsAbs(pattern) {
			pattern = filepath.Join(baseDirectory, pattern)
		}
		paths, err := filepath.Glob(pattern)
		return err != nil || slices.ContainsFunc(paths, func(includedPath string) bool {
			return needsEvaluation(includedPath, baseDirectory, depth+1)
		})
	}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimLeft(line, "\uFEFF \t=\"")
		rest := strings.TrimLeftFunc(line, unicode.IsLetter)
		keyword := strings.ToLower(strings.TrimSuffix(line, rest))
		if slices.Contains(usedKeywords, keyword) {
			return true
		}
		if keyword == "include" && slices.ContainsFunc(strings.Fields(rest), includesUsedKeyword) {
			return true
		}
	}
	return false
}

// runOpenSSH returns the stdout of a program of the OpenSSH client, also if it fails.
func runOpenSSH(ctx context.Context, program string, arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = &stderr
	command.WaitDelay = time.Second // A background process of "Match exec" may inherit the pipes.
	output, err := command.Output()
	switch {
	case err == nil, errors.Is(err, exec.ErrWaitDelay):
		return string(output), nil
	case errors.Is(err, exec.ErrNotFound):
		return "", fmt.Errorf("%w; install the OpenSSH client", err)
	}
	return string(output), fmt.Errorf("%s: %w: %s", program, err, strings.Join(strings.Fields(stderr.String()), " "))
}

// writeTemporaryFile returns the path of a new private file, which the caller removes.
func writeTemporaryFile(content []byte) (string, error) {
	file, err := os.CreateTemp("", "bkv-ssh-")
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}
