package sshconn

import (
	"cmp"
	"net/url"
	"os"
	"os/user"
	"regexp"
	"strconv"
	"strings"
)

// expansionPattern matches a token or an environment variable of ssh_config(5).
var expansionPattern = regexp.MustCompile(`%.|\$\{[^}]+\}`)

// tokens maps the tokens of ssh_config(5) to their values.
type tokens map[string]string

// newTokens returns the tokens for config. alias is the host as the URL names it.
func newTokens(config *hostConfig, account localAccount, alias string, values settings) tokens {
	localHostName, _ := os.Hostname() // Only a path with its token then names no file.
	shortHostName, _, _ := strings.Cut(localHostName, ".")
	return tokens{
		"%%": "%", "%C": values.getValue("controlpath"), "%d": account.homeDirectory, "%h": config.hostName,
		"%i": strconv.Itoa(os.Getuid()), "%j": config.jumpHosts, "%k": cmp.Or(values.getValue("hostkeyalias"), alias),
		"%L": shortHostName, "%l": localHostName, "%n": alias, "%p": config.port, "%r": config.user, "%u": account.name,
	}
}

// expandText replaces the tokens and each ${NAME} in text.
func (t tokens) expandText(text string) string {
	return expansionPattern.ReplaceAllStringFunc(text, func(match string) string {
		if value, isToken := t[match]; isToken {
			return value
		} else if match[0] == '$' {
			return os.Getenv(match[2 : len(match)-1])
		}
		return match
	})
}

// expandPath is expandText, and also replaces a leading ~ or ~USER. $NAME is literal, as for OpenSSH, if that file
// exists. Otherwise it is a variable.
func (t tokens) expandPath(text string) string {
	var homeDirectory string
	if first, rest, _ := strings.Cut(text, "/"); first == "~" {
		homeDirectory, text = t["%d"], "/"+rest
	} else if name, isInHome := strings.CutPrefix(first, "~"); isInHome {
		if account, err := user.Lookup(name); err == nil {
			homeDirectory, text = account.HomeDir, "/"+rest
		}
	}
	literalPath := homeDirectory + t.expandText(text)
	if _, err := os.Stat(literalPath); err == nil {
		return literalPath
	}
	return homeDirectory + t.expandText(os.ExpandEnv(text))
}

// expandJumpHosts replaces the tokens in the value of ProxyJump, whose hosts are then parsed as URLs.
func (t tokens) expandJumpHosts(text string) string {
	return strings.NewReplacer("%%", "%25", "%h", t["%h"], "%n", t["%n"], "%p", t["%p"], "%r", url.User(t["%r"]).String()).Replace(text)
}
