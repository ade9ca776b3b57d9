package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFaultyBucketIsRefusedByNameAndItsSecretIsNotPrinted(t *testing.T) {
	const url, secret = "http://127.0.0.1:1/history", "hush"
	key := func(text string, mode os.FileMode) string {
		path := filepath.Join(t.TempDir(), "bucket.key")
		must(t, os.WriteFile(path, []byte(text), mode))
		must(t, os.Chmod(path, mode))
		return path
	}
	const text = "aws_access_key_id = a\naws_secret_access_key = " + secret + "\n"
	sound := key(text, 0o600)
	for cause, settings := range map[string]BucketSettings{
		"bucket: it is not set":      {BucketKey: sound},
		"bucket_key: it is not set":  {Bucket: url},
		"must be https://HOST":       {Bucket: "s3://history", BucketKey: sound},
		"no password":                {Bucket: "http://a:" + secret + "/x@127.0.0.1/history", BucketKey: sound},
		"the bucket's name":          {Bucket: "http://127.0.0.1/", BucketKey: sound},
		"must be the name of a file": {Bucket: url, BucketKey: secret},
		"chmod 600":                  {Bucket: url, BucketKey: key(text, 0o644)},
		"line 1":                     {Bucket: url, BucketKey: key(secret, 0o600)},
		"line 4":                     {Bucket: url, BucketKey: key(text+"[other]\n"+text, 0o600)},
		"needs both":                 {Bucket: url, BucketKey: key("", 0o600)},
	} {
		_, err := resolve(t, "http", "", Settings{BucketSettings: settings})
		if wantError(t, err, cause); err != nil && strings.Contains(err.Error(), secret) {
			t.Error(err)
		}
	}
}
