package cli

import (
	"context"
	"errors"
	"fmt"
	"net"

	"tidewater/internal/config"
	"tidewater/internal/follower"
	"tidewater/internal/tune"
)

type followCommand struct {
	service
	networkFlags
	From        uint64 `help:"The first position to keep, if the archive is new. The archive remembers it."`
	AdminListen string `env:"TIDEWATER_ADMIN_LISTEN" placeholder:"HOST:PORT" help:"Serve metrics, health checks and profiles here, without authentication (default: nowhere)."`
	DataDir     string `default:"follower-data" env:"TIDEWATER_DATA_DIR" placeholder:"DIR" help:"Where the archive is kept (default ${default})."`
	Listen      string `default:"127.0.0.1:7103" env:"TIDEWATER_LISTEN" placeholder:"HOST:PORT" help:"Where clients connect (default ${default})."`
	TLSCert     string `env:"TIDEWATER_TLS_CERT" placeholder:"FILE" help:"PEM certificate chain for clients."`
	TLSKey      string `env:"TIDEWATER_TLS_KEY" placeholder:"FILE" help:"PEM private key of that certificate."`
	Retain      string `default:"all" env:"TIDEWATER_RETAIN" placeholder:"SIZE" help:"Delete the oldest history beyond this size, such as 2TB (default all: delete nothing)."`
	KeepReports bool   `env:"TIDEWATER_KEEP_REPORTS" help:"Keep the operators' reports too, so that audits can read them here."`
	Support     bool   `env:"TIDEWATER_SUPPORT" help:"Serve a page for support staff at /support/. Any visitor can start audits, so keep this follower private."`
	LogLevel    string `default:"info" env:"TIDEWATER_LOG_LEVEL" help:"debug, info, warn or error."`
	LogFormat   string `default:"json" env:"TIDEWATER_LOG_FORMAT" help:"json or text."`

	TrustedProxies string `env:"TIDEWATER_TRUSTED_PROXIES" placeholder:"CIDR,..." help:"Your proxies, which are believed when they name a caller (default: none)."`

	config.BucketSettings
}

func (*followCommand) Help() string {
	return examples("tidewater follow --data-dir /srv/archive --listen :7103", "tidewater feed --via http://127.0.0.1:7103")
}

func (c *followCommand) Run(ctx context.Context, out *console) error {
	g, genesisErr := c.load()
	certificate, tlsErr := config.ReadCertificate(c.TLSCert, c.TLSKey)
	retain, retainErr := config.ParseRetain(c.Retain)
	memory, memoryErr := config.FollowerMemory()
	place, bucketErr := c.Place(memory)
	proxies, proxiesErr := config.ParseProxies(c.TrustedProxies)
	logger, logErr := config.NewLogger(out.err, c.LogLevel, c.LogFormat)
	if err := errors.Join(genesisErr, tlsErr, retainErr, memoryErr, bucketErr, proxiesErr, logErr); err != nil {
		return err
	}
	settings := func() ([]byte, error) {
		return fmt.Appendf(nil, "genesis = %q\ndata_dir = %q\nlisten = %q\nretain = %q\nbucket = %q\n", c.Genesis, c.DataDir, c.Listen, c.Retain, c.Bucket), nil
	}
	return c.run(ctx, out, setup{settings: settings, logger: logger, certificate: certificate, bucket: place}, func(ctx context.Context) error {
		tune.Limit(memory)
		return c.serve(ctx, follower.Config{
			Genesis: g, DataDir: c.DataDir, Listen: c.Listen, TLS: certificate.Config(), Upstreams: c.Via, From: c.From, RetainBytes: retain, Logger: logger,
			TrustedProxies: proxies, Bucket: place, Reports: c.KeepReports, Support: c.Support, Memory: memory,
		})
	})
}

func (c *followCommand) serve(ctx context.Context, settings follower.Config) error {
	if c.AdminListen != "" {
		listener, err := net.Listen("tcp", c.AdminListen)
		if err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
		defer listener.Close()
		settings.Admin = listener
	}
	return follower.Run(ctx, settings)
}
