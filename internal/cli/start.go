package cli

import (
	"context"
	"io"
	"os"

	"tidewater/internal/config"
	"tidewater/internal/node"
	"tidewater/internal/tune"
)

const defaultConfig = "tidewater.toml"

type startCommand struct {
	Config string `short:"c" env:"TIDEWATER_CONFIG" placeholder:"FILE" help:"The config file (default: tidewater.toml, if there is one)."`
	config.Settings
	Check         bool `help:"Check the settings, print those in effect, and exit."`
	StopWithStdin bool `hidden:"" help:"Stop when standard input closes, as it does when the parent process dies."`
}

func (*startCommand) Help() string {
	return "Each flag is also a key of the config file, with _ for -. A flag beats the environment, which beats the file.\n\n" +
		examples("tidewater start --config /etc/tidewater/tidewater.toml", "tidewater start --check",
			"TIDEWATER_LOG_LEVEL=debug tidewater start --data-dir /srv/tidewater")
}

func (c *startCommand) Run(ctx context.Context, out *console) error {
	if _, err := os.Stat(defaultConfig); c.Config == "" && err == nil {
		c.Config = defaultConfig
	}
	settings, err := config.Load(c.Config, c.Settings)
	if err != nil {
		return err
	}
	o, err := settings.Resolve(out.err)
	if err != nil {
		return err
	}
	if c.Check {
		settings.PeerListen, settings.ClientListen = o.PeerListen, o.ClientListen
		text, err := settings.TOML()
		if err == nil {
			_, err = out.out.Write(text)
		}
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.StopWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, out.in)
			cancel()
		}()
	}
	o.Logger.Info("configured", "name", o.Genesis.Operators[o.Number].Name, "genesis_hash", config.GenesisHash(o.Genesis), "data_dir", o.DataDir,
		"peer_listen", o.PeerListen, "client_listen", o.ClientListen, "admin_listen", o.AdminListen, "tls", o.TLS != nil, "retain", settings.Retain)
	if risk := config.Exposure(o.Genesis.Operators[o.Number].ClientURL); risk != "" {
		o.Logger.Warn(risk)
	}
	tune.Heap()
	err = node.Run(ctx, node.Config{
		Genesis: o.Genesis, Key: o.Key, DataDir: o.DataDir, TLS: o.TLS, RetainBytes: o.RetainBytes, Logger: o.Logger,
		PeerListen: o.PeerListen, ClientListen: o.ClientListen, AdminListen: o.AdminListen,
	})
	if err != nil {
		o.Logger.Error("stopped", "error", err)
		return err
	}
	o.Logger.Info("stopped cleanly")
	return nil
}
