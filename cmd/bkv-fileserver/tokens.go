package main

import (
	"os"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport/httpwire"
)

// loadTokens returns the tokens of an environment variable and, unless filePath is empty, of a file.
func loadTokens(filePath, variableName string) ([]string, error) {
	var tokens []string
	if text := os.Getenv(variableName); text != "" {
		var err error
		if tokens, err = parseTokens(text, variableName); err != nil {
			return nil, err
		}
	}
	if filePath == "" {
		return tokens, nil
	}
	text, err := os.ReadFile(filePath)
	if err != nil {
		return nil, failure.Errorf(failure.ErrInvalid, "read the token file: %w", err)
	}
	fileTokens, err := parseTokens(string(text), filePath)
	return append(tokens, fileTokens...), err
}

// parseTokens reads one token per line, and skips blank lines and comments. Text without any token
// is an error, because it would disable authentication. Errors never contain a token.
func parseTokens(text, sourceName string) ([]string, error) {
	var tokens []string
	for lineIndex, line := range strings.Split(strings.TrimPrefix(text, "\uFEFF"), "\n") {
		token := strings.TrimSpace(line)
		if token == "" || token[0] == '#' {
			continue
		}
		if !httpwire.IsValidToken(token) {
			return nil, failure.Errorf(failure.ErrInvalid, "%s, line %d: a token must be printable ASCII without spaces", sourceName, lineIndex+1)
		}
		tokens = append(tokens, token)
	}
	if len(tokens) == 0 {
		return nil, failure.Errorf(failure.ErrInvalid, "%s contains no token; generate one with `openssl rand -hex 32`", sourceName)
	}
	return tokens, nil
}
