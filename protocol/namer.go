package protocol

import (
	"fmt"
	"slices"
	"sync"

	"tidewater/protocol/internal/hashes"
)

// namer validates bodies and works out their names. It hashes one kind of input at a time, so that many go side by side.
type namer struct {
	roots   BundleValidator
	bundles []Bundle
	firsts  []int // the first entry of each bundle
	later   []int // the entries whose IDs are not their units'
	ids     []ID
	refs    []Ref
}

var namers = sync.Pool{New: func() any { return new(namer) }}

// name is Name. With byHeaders it is NameByHeaders.
func (b *Bodies) name(network Hash, byHeaders bool, visit func(i int, id ID, ref Ref) error) (failed int, err error) {
	n := namers.Get().(*namer)
	defer func() {
		clear(n.bundles)
		namers.Put(n)
	}()
	valid, err := n.validate(b, network, byHeaders)
	n.hash(b, network, valid)
	for i := range valid {
		if err := visit(i, n.ids[i], n.refs[i]); err != nil {
			return i, err
		}
	}
	if err != nil {
		return valid, err
	}
	return 0, nil
}

// validate counts the entries before the first invalid one, and says what is wrong with that.
func (n *namer) validate(b *Bodies, network Hash, byHeaders bool) (valid int, err error) {
	n.bundles, n.firsts = n.bundles[:0], n.firsts[:0]
	for ; valid < len(b.Txs); valid++ {
		if err = n.add(b, valid, network, byHeaders); err != nil {
			break
		}
	}
	if !byHeaders {
		for i, failure := range n.roots.validate(network, MaxPayload, n.bundles) {
			if failure != nil {
				valid, err = n.firsts[i], failure
				break
			}
		}
	}
	return valid, err
}

// add checks an entry, but leaves a bundle's calls for later, unless they are not to be hashed.
func (n *namer) add(b *Bodies, i int, network Hash, byHeaders bool) (err error) {
	unit, call := b.Unit(i), b.Call(i)
	switch {
	case (unit.Bundle() == nil) != (call.Bundle == nil) || call.Bundle != nil && b.Txs[i] != nil:
		return errTxVersion
	case call.Bundle == nil:
		err = unit.Validate(network)
	case b.Continues(i):
	case len(unit) < BundleHeaderSize:
		return errBundleCut
	default:
		if n.bundles, n.firsts = append(n.bundles, call.Bundle), append(n.firsts, i); byHeaders {
			err = call.Bundle.validateShape(network, len(unit))
		}
	}
	if err == nil && (call.Index < 0 || call.Index >= unit.Calls()) {
		err = fmt.Errorf("a unit of %d calls has no call %d", unit.Calls(), call.Index)
	}
	return err
}

// hash names the first entries, which must be valid.
func (n *namer) hash(b *Bodies, network Hash, count int) {
	n.ids, n.refs, n.later = slices.Grow(n.ids[:0], count)[:count], slices.Grow(n.refs[:0], count)[:count], n.later[:0]
	bundles, _ := slices.BinarySearch(n.firsts, count)
	hashes.Sum(bundles, func(input []byte, i int) []byte {
		return append(append(input, tagBundleID[:]...), n.bundles[i].Header()[:]...)
	}, func(i int, sum [32]byte) { n.ids[n.firsts[i]] = idOfSum(n.bundles[i][headerExpiry:], sum) })
	for i := range count {
		call := b.Call(i)
		if call.Bundle == nil {
			n.ids[i], n.refs[i] = b.Txs[i].Names(network)
			continue
		} else if b.Continues(i) {
			n.ids[i] = n.ids[i-1]
		}
		if n.refs[i] = Ref(n.ids[i]); call.Index > 0 {
			n.later = append(n.later, i)
		}
	}
	hashes.Sum(len(n.later), func(input []byte, i int) []byte {
		return n.ids[n.later[i]].appendCall(input, b.Calls[n.later[i]].Index)
	}, func(i int, sum [32]byte) { n.ids[n.later[i]] = idOfSum(n.refs[n.later[i]][:], sum) })
}
