package config

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"tidewater/protocol"
)

// Bounds on the accounts with a reserved rate, and on each rate.
// readRates reads a TOML file with a line "PUBLIC_KEY = RATE" for each account.
func readRates(path string) (map[protocol.PublicKey]float32, error) {
	if path == "" {
		return nil, nil
	}
	text, err := ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("reserved_rates: %w", err)
	}
	var lines map[string]int
	if err := toml.Unmarshal(text, &lines); err != nil {
		return nil, fmt.Errorf("reserved_rates: each line of %s must be PUBLIC_KEY = WHOLE_NUMBER: %w", path, err)
	}
	if len(lines) > protocol.MaxReserved {
		return nil, fmt.Errorf("reserved_rates: %s names %d accounts, and the most is %d", path, len(lines), protocol.MaxReserved)
	}
	rates := map[protocol.PublicKey]float32{}
	for name, rate := range lines {
		var account protocol.PublicKey
		if err := account.UnmarshalText([]byte(name)); err != nil {
			return nil, fmt.Errorf("reserved_rates: %s: %q: %w", path, name, err)
		}
		if rate < 1 || rate > protocol.MaxReservedRate {
			return nil, fmt.Errorf("reserved_rates: %s: the rate of %s is %d, not from 1 to %d", path, name, rate, protocol.MaxReservedRate)
		}
		rates[account] = float32(rate)
	}
	return rates, nil
}
