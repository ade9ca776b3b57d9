package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/config"
	"tidewater/internal/node"
	"tidewater/internal/release"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

type startCommand struct {
	Config string `short:"c" env:"TIDEWATER_CONFIG" placeholder:"FILE" help:"The config file (default: tidewater.toml, if there is one)."`
	config.Settings
	// MarkNewKey exits, and is not a setting, so that nobody can leave it in a
	// service unit or a config file.
	MarkNewKey bool `help:"Declare that the key has never run, and exit. On a new network, run it once by hand unless the key is still where keygen made it, on a machine that has not rebooted. Never use it for a restore."`
	service
}

func (*startCommand) Help() string {
	return settingsHelp +
		examples("tidewater start --config /etc/tidewater/tidewater.toml", "tidewater start --check",
			"TIDEWATER_LOG_LEVEL=debug tidewater start --data-dir /srv/tidewater")
}

func (c *startCommand) Validate() error {
	if c.Check && c.MarkNewKey {
		return errors.New("--check changes nothing, so it cannot go with --mark-new-key")
	}
	return nil
}

func (c *startCommand) Run(ctx context.Context, out *console) error {
	file := configFile(c.Config, "tidewater.toml")
	settings, err := config.Load(file, c.Settings)
	if err != nil {
		return err
	}
	o, err := settings.Resolve(out.err)
	if err != nil {
		return err
	}
	settings.PeerListen, settings.ClientListen, settings.Memory = o.PeerListen, cmp.Or(o.ClientListen, config.Off), config.FormatSize(o.Memory)
	setup := setup{settings: settings.TOML, logger: o.Logger, clientURL: o.Self.ClientURL, certificate: o.TLS, bucket: o.Bucket, warnings: []string{config.OddName(o.Genesis), o.Leaving(), o.Issuers.Warning()}}
	if err := settings.CheckNotes(); err != nil {
		return err
	}
	volume, err := settings.CheckVolume(o.Owner())
	if err != nil {
		return err
	}
	empty, err := o.CheckData(config.UsualDataDir(file), volume.LastDir())
	if err != nil {
		return err
	}
	if c.MarkNewKey {
		return markNewKey(out, settings, o)
	}
	markers, warnings := settings.FindMarkers(o.Key.Public())
	setup.warnings = append(append(setup.warnings, warnings...), o.OldRules())
	if empty {
		setup.warnings = append(setup.warnings, "data_dir: "+o.DataDir+" has none of this operator's data; unless the operator is new, it counts as a lost disk")
	}
	if empty && !markers.NeverRan() {
		setup.warnings = append(setup.warnings, "key: "+settings.Key+" is not marked as new, so it can join a history but not begin one; see --mark-new-key")
	}
	return c.run(ctx, out, setup, func(ctx context.Context) error {
		o.Logger.Info("configured", "commit", release.Commit(), "name", o.Self.Name, "genesis_hash", config.GenesisHash(o.Genesis), "data_dir", o.DataDir,
			"peer_listen", o.PeerListen, "client_listen", settings.ClientListen, "door_listen", o.DoorListen, "admin_listen", o.AdminListen,
			"tls", o.TLS != nil, "retain", settings.Retain, "bucket", settings.Bucket, "memory", settings.Memory)
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		keyNote, err := settings.OpenKeyNote(o.Owner(), markers, stop)
		if err != nil {
			return err
		}
		tune.Heap(o.Memory)
		err = node.Run(ctx, node.Config{
			Genesis: o.Genesis, Key: o.Key, NextKey: config.KeyFile(settings.Key), DataDir: o.DataDir, TLS: o.TLS.Config(), RetainBytes: o.RetainBytes, Memory: o.Memory, Logger: o.Logger,
			TrustedProxies: o.TrustedProxies, Bucket: o.Bucket,
			PeerListen: o.PeerListen, ClientListen: o.ClientListen, DoorListen: o.DoorListen, AdminListen: o.AdminListen,
			ReservedRates: o.ReservedRates, Issuers: o.Issuers.Read, KeyNote: keyNote, Claimed: volume.Note,
			DoorKeys: func() ([]protocol.PublicKey, error) { return config.ReadPublicKeys(o.DoorKeys) },
		})
		return errors.Join(err, keyNote.Close())
	})
}

func markNewKey(out *console, settings config.Settings, o *config.Operator) error {
	marker, err := settings.MarkNewKey(o.Owner(), o.Key.Public())
	if err == nil {
		fmt.Fprintf(out.err, "Wrote %s. Now start the node, or restart it, without --mark-new-key.\n", marker)
	}
	return err
}
