package config

import (
	"errors"
	"fmt"
	"os"

	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/s3"
)

// BucketSettings are those of an operator's or a follower's bucket.
//
// With one, history outlives retain. There is none by default, since it takes an account at a storage service.
// Set one before you set retain. See journal/history-in-a-bucket.md.
type BucketSettings struct {
	Bucket       string `toml:"bucket,omitempty" env:"TIDEWATER_BUCKET" placeholder:"URL" help:"Copy history to this S3 bucket, as https://HOST/BUCKET/PREFIX, and delete only what is there (default: none)."`
	BucketKey    string `toml:"bucket_key,omitempty" env:"TIDEWATER_BUCKET_KEY" placeholder:"FILE" help:"A file with the bucket's aws_access_key_id and aws_secret_access_key. A change needs no restart."`
	BucketRegion string `toml:"bucket_region,omitempty" env:"TIDEWATER_BUCKET_REGION" placeholder:"NAME" help:"The bucket's region (default: what its host shows, or the service says)."`
}

// Place checks the settings and sends nothing. It returns nil if there is no bucket.
func (s BucketSettings) Place(memory int64) (bucket.Place, error) {
	switch {
	case s == BucketSettings{}:
		return nil, nil
	case s.Bucket == "":
		return nil, errors.New("bucket: it is not set, but bucket_key or bucket_region is")
	case s.BucketKey == "":
		return nil, errors.New("bucket_key: it is not set, and no key is sought anywhere else")
	}
	place, err := s3.New(s3.Config{URL: s.Bucket, Region: s.BucketRegion, Key: s.readKey, Memory: memory})
	if err != nil {
		return nil, fmt.Errorf("bucket: %w", err)
	}
	_, err = s.readKey()
	return place, err
}

func (s BucketSettings) readKey() (s3.Key, error) {
	text, err := readSecret(s.BucketKey, allAccounts)
	if errors.Is(err, os.ErrNotExist) { // Its value may be the secret itself.
		return s3.Key{}, errors.New("bucket_key: it must be the name of a file, and there is no such file")
	} else if err != nil {
		return s3.Key{}, fmt.Errorf("bucket_key: %w", err)
	}
	key, err := s3.ParseKey(string(text))
	if err != nil {
		return key, fmt.Errorf("bucket_key: %s: %w", s.BucketKey, err)
	}
	return key, nil
}
