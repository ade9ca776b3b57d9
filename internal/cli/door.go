package cli

import (
	"context"

	"tidewater/internal/config"
	"tidewater/internal/node"
	"tidewater/internal/release"
	"tidewater/internal/tune"
)

type doorCommand struct {
	Config string `short:"c" env:"TIDEWATER_DOOR_CONFIG" placeholder:"FILE" help:"The config file (default: door.toml, if there is one)."`
	config.DoorSettings
	service
}

func (*doorCommand) Help() string {
	return "A door serves clients and checks their transactions. It has no disk and no voting key. " +
		"Its operator needs door_listen, and the door's public key in door_keys.\n\n" + settingsHelp +
		examples("tidewater keygen door.key >> doors.txt", "tidewater start --door-listen :7104",
			`tidewater door --operator alpha --core 10.0.0.1:7104 \`,
			`  --url https://door1.alpha.example.com:7101 --tls-cert tls.crt --tls-key tls.key`)
}

func (c *doorCommand) Run(ctx context.Context, out *console) error {
	settings, err := config.LoadDoor(configFile(c.Config, "door.toml"), c.DoorSettings)
	if err != nil {
		return err
	}
	d, err := settings.Resolve(out.err)
	if err != nil {
		return err
	}
	settings.ClientListen, settings.Memory = d.ClientListen, config.FormatSize(d.Memory)
	return c.run(ctx, out, setup{settings: settings.TOML, logger: d.Logger, clientURL: d.URL, certificate: d.TLS}, func(ctx context.Context) error {
		d.Logger.Info("configured", "commit", release.Commit(), "operator", settings.Operator, "genesis_hash", config.GenesisHash(d.Genesis), "key", d.Key.Public(),
			"core", settings.Core, "url", d.URL, "client_listen", d.ClientListen, "admin_listen", settings.AdminListen,
			"tls", d.TLS != nil, "reserved_for", len(d.ReservedFor), "memory", settings.Memory)
		tune.DoorHeap(d.Memory)
		return node.RunDoor(ctx, node.DoorConfig{
			Genesis: d.Genesis, Key: d.Key, Operator: d.Operator, Core: settings.Core, URL: d.URL, ClientListen: d.ClientListen,
			AdminListen: settings.AdminListen, TLS: d.TLS.Config(), ReservedFor: d.ReservedFor, Memory: d.Memory, Logger: d.Logger,
			TrustedProxies: d.TrustedProxies,
		})
	})
}
