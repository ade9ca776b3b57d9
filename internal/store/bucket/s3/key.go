package s3

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Key signs requests. It is a function inside, so that printing it shows nothing.
type Key struct{ value func() credentials.Value }

var keyLine = regexp.MustCompile(`^(?i:aws_(access_key_id|secret_access_key|session_token))\s*=\s*"?([!#-~]+)"?$`)

// ParseKey reads the lines of one profile of an AWS credentials file. Its errors never quote the text.
func ParseKey(text string) (Key, error) {
	fields := map[string]string{}
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' || line[0] == '[' {
			continue
		}
		match := keyLine.FindStringSubmatch(line)
		if match == nil || fields[strings.ToLower(match[1])] != "" {
			return Key{}, fmt.Errorf("line %d must set aws_access_key_id, aws_secret_access_key or aws_session_token, each at most once", i+1)
		}
		fields[strings.ToLower(match[1])] = match[2]
	}
	value := credentials.Value{AccessKeyID: fields["access_key_id"], SecretAccessKey: fields["secret_access_key"],
		SessionToken: fields["session_token"], SignerType: credentials.SignatureV4}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return Key{}, errors.New("it needs both aws_access_key_id and aws_secret_access_key")
	}
	return Key{func() credentials.Value { return value }}, nil
}

// keySource is a credentials.Provider that remembers nothing.
type keySource func() (Key, error)

func (keySource) IsExpired() bool { return true }

func (s keySource) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return s.Retrieve()
}

func (s keySource) Retrieve() (credentials.Value, error) {
	key, err := s()
	if err != nil {
		return credentials.Value{}, err
	}
	return key.value(), nil
}
