package protocol

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
)

// provenFields is Proven without its methods.
type provenFields Proven

// provenFile is the JSON of a Proven. A call of a bundle has an empty transaction, and each bundle is given once.
type provenFile struct {
	provenFields
	Bundles []placedBundle `json:"bundles,omitempty"`
}

type placedBundle struct {
	// Position is that of the bundle's first call, which may lie before the page.
	Position uint64 `json:"position"`
	Bundle   Bundle `json:"bundle"`
}

// MarshalJSON writes a page of the JSON feed.
func (p Proven) MarshalJSON() ([]byte, error) {
	file := provenFile{provenFields: provenFields(p)}
	if file.Proof == nil { // the page is the whole tree
		file.Proof = []Hash{}
	}
	for i, call := range p.Calls {
		if call.Bundle != nil && (i == 0 || p.Entries[i].Ref != p.Entries[i-1].Ref) {
			file.Bundles = append(file.Bundles, placedBundle{p.Entries[i].Position - uint64(call.Index), call.Bundle})
		}
	}
	return json.Marshal(file)
}

// UnmarshalJSON reads a page of the JSON feed, and matches the bundles' calls
// to their entries. It verifies nothing.
func (p *Proven) UnmarshalJSON(data []byte) error {
	var file provenFile
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	*p = Proven(file.provenFields)
	if len(file.Bundles) == 0 {
		return nil
	}
	if len(p.Txs) != len(p.Entries) {
		return fmt.Errorf("%d transactions for %d entries", len(p.Txs), len(p.Entries))
	}
	var bodies Bodies
	bundles, used := file.Bundles, 0
	for i, entry := range p.Entries {
		if len(p.Txs[i]) > 0 {
			bodies.AddTx(p.Txs[i])
			continue
		}
		if used < len(bundles) && bundles[used].Position <= entry.Position {
			used++
		}
		if used == 0 || entry.Position-bundles[used-1].Position >= MaxBundleCalls {
			return fmt.Errorf("the page has neither a transaction nor a bundle for position %d", entry.Position)
		}
		bodies.AddCall(bundles[used-1].Bundle, int(entry.Position-bundles[used-1].Position))
	}
	if used < len(bundles) {
		return errors.New("the page has a bundle that none of its entries is in")
	}
	p.Txs, p.Calls = bodies.Txs, bodies.Calls
	return nil
}

// MarshalText writes lowercase hex.
func (b Bundle) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText reads hex. It does not validate the bundle.
func (b *Bundle) UnmarshalText(text []byte) (err error) {
	if *b, err = hex.AppendDecode(nil, text); err != nil {
		return fmt.Errorf("bundle is not hex: %w", err)
	}
	return nil
}
