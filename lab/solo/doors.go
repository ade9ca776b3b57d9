package solo

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"tidewater/internal/config"
	"tidewater/lab/load"
	"tidewater/lab/scene"
)

const (
	usualMemory = 4 << 30
	// A door is given up to doorBytes for its frames and its readers' pages, beside the heldBytes that each client keeps.
	// It takes only as many clients as it has clientBytes for.
	doorBytes   = 256 << 20
	heldBytes   = 9 << 10
	clientBytes = 17 << 10 // since clients do not spread quite evenly

	tlsCert, tlsKey = "tls.crt", "tls.key"
)

func (o *Operator) doorMemory() int64 {
	w := o.Scene.Workload
	clients := int64(load.CrowdSize(w) / w.Doors)
	return max(min(doorBytes, cmp.Or(o.Memory, usualMemory)/4/int64(w.Doors))+heldBytes*clients, clientBytes*clients)
}

// startDoor writes a door's settings beside the core's, and starts it.
func (o *Operator) startDoor(door int) error {
	s, name := o.Scene, fmt.Sprint("door-", door)
	address, err := scene.DoorAddress(s.Doors[0][door])
	settings := config.DoorSettings{Operator: s.Genesis.Operators[0].Name, Core: s.Addresses[0].Link(), URL: s.URL(address.Client()),
		AdminListen: address.Admin(), Memory: config.FormatSize(o.doorMemory()), LogFormat: "text"}
	if s.Workload.UsesTLS() {
		settings.TLSCert, settings.TLSKey = tlsCert, tlsKey
	}
	text, encodeErr := settings.TOML()
	file := filepath.Join(o.Home, name+".toml")
	if err := errors.Join(err, encodeErr, config.WriteNew(file, text, 0o644)); err != nil {
		return err
	}
	cores := o.Cores[len(o.Cores)-cmp.Or(o.DoorCores, len(o.Cores)):]
	// Doors that each thought all the cores theirs would spend much of them on idle threads.
	threads := max(len(o.Cores)/s.Workload.Doors, 2)
	if o.DoorCores > 0 {
		threads = max(o.DoorCores/s.Workload.Doors, 1)
	}
	return o.start(name, address.Admin(), cores, []string{fmt.Sprint("GOMAXPROCS=", threads)}, "door", "--config", file)
}
