// Package s3 is a bucket.Place in Amazon S3, or in a store that speaks its API.
//
// It talks only to the address that it is given, with the key that it is given. It follows no
// redirect, and looks for no credentials in the environment or at a metadata service.
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"path"
	"regexp"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"tidewater/internal/store/bucket"
)

const (
	// S3 takes up to 10,000 parts, of at least 5 MiB.
	partBytes = 8 << 20
	// An upload holds one part for each memoryPerPart, and at most partsAtOnce.
	partsAtOnce, memoryPerPart = 4, 256 << 20
	// tries is how often one request is made. The library backs off between them, and the caller's retries come on top.
	tries = 3
)

// namesBucket matches the hosts that Amazon gives to single buckets.
var namesBucket = regexp.MustCompile(`(?i).\.s3(\.dualstack)?([.-][a-z0-9-]+)?\.amazonaws\.com$`)

// Config says where a bucket is.
type Config struct {
	// URL is that of the service, then the bucket's name, and then any prefix.
	URL string
	// Region may be empty if the URL shows it, or the service tells.
	Region string
	// Key is called for each request, so a new one needs no restart.
	Key func() (Key, error)
	// Memory is the node's setting, or zero for plenty.
	Memory int64
}

// Place is a prefix in a bucket.
type Place struct {
	client         *minio.Core
	bucket, prefix string
	parts          uint // at once
}

// New checks a Config, and sends nothing. Its errors do not quote the URL, in which someone may have put a secret.
func New(config Config) (*Place, error) {
	address, err := url.Parse(config.URL)
	if err != nil || address.Scheme != "https" && address.Scheme != "http" || address.Host == "" || strings.ContainsAny(config.URL, "@?#") {
		return nil, errors.New("it must be https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, with no password or query")
	}
	if namesBucket.MatchString(address.Hostname()) {
		return nil, errors.New("the bucket's name goes in its path, and not in its host: write https://s3.REGION.amazonaws.com/BUCKET/PREFIX")
	}
	name, prefix, _ := strings.Cut(path.Clean("/" + address.Path)[1:]+"/", "/")
	if err := s3utils.CheckValidBucketNameStrict(name); err != nil {
		return nil, fmt.Errorf("its path must begin with the bucket's name: %w", err)
	}
	secure := address.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0 // bounded has the limits
	client, err := minio.NewCore(address.Host, &minio.Options{Creds: credentials.New(keySource(config.Key)), Secure: secure,
		Region: config.Region, Transport: bounded{transport}, MaxRetries: tries})
	if err != nil {
		return nil, errors.New("its host is neither a name nor an IP address")
	}
	client.SetS3EnableDualstack(false)
	return &Place{client, name, prefix, uint(min(max(cmp.Or(config.Memory, math.MaxInt64)/memoryPerPart, 1), partsAtOnce))}, nil
}

// List implements bucket.Place.
func (p *Place) List(ctx context.Context, prefix, after string, most int) (objects []bucket.Object, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime) // Empty pages could go on for ever.
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: p.prefix + prefix, StartAfter: p.prefix + after, MaxKeys: most, Recursive: true, FetchOwner: new(false)}
	for o := range p.client.ListObjectsIter(ctx, p.bucket, options) {
		if o.Err != nil {
			return nil, explain(o.Err)
		}
		if objects = append(objects, bucket.Object{Name: strings.TrimPrefix(o.Key, p.prefix), Size: o.Size}); len(objects) == most {
			break
		}
	}
	return objects, ctx.Err() // The library ends a listing in silence if its context does.
}

// ReadAt implements bucket.Place.
func (p *Place) ReadAt(ctx context.Context, name string, data []byte, offset int64) error {
	var options minio.GetObjectOptions
	span := fmt.Sprintf("%d-%d", offset, offset+int64(len(data))-1)
	options.Set("Range", "bytes="+span)
	body, _, header, err := p.client.GetObject(ctx, p.bucket, p.prefix+name, options)
	if err != nil {
		return explain(err)
	}
	defer body.Close()
	if !strings.HasPrefix(header.Get("Content-Range"), "bytes "+span+"/") {
		return fmt.Errorf("it does not give bytes %s of %s", span, name)
	}
	_, err = io.ReadFull(body, data)
	return err
}

// Put implements bucket.Place.
func (p *Place) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer reader.Close()
	writing.Go(func() {
		if err := write(writer); err != nil {
			// The library would take a bare io.ErrUnexpectedEOF for the end, and store half an object.
			writer.CloseWithError(fmt.Errorf("make the object: %w", err))
		}
		writer.Close()
	})
	_, err := p.client.Client.PutObject(ctx, p.bucket, p.prefix+name, reader, -1, minio.PutObjectOptions{
		PartSize: partBytes, NumThreads: p.parts, ConcurrentStreamParts: true, SendContentMd5: true, DisableContentSha256: true})
	return explain(err)
}

// explain leaves out the service's message, which may quote the request's key and token.
func explain(err error) error {
	answer, ok := errors.AsType[minio.ErrorResponse](err)
	if !ok {
		return err
	}
	said := fmt.Sprintf("it answers %.60q, with status %d", cmp.Or(answer.Code, "nothing"), answer.StatusCode)
	if answer.Region != "" {
		said += fmt.Sprintf(", and gives the bucket's region as %.30q", answer.Region)
	}
	return errors.New(said)
}
