package protocol

import "tidewater/protocol/internal/hashes"

// BundleValidator gives the verdicts of Genesis.ValidateBundle for many bundles, whose trees it hashes
// side by side. The zero value is ready. It belongs to one goroutine, and reuses its memory.
type BundleValidator struct {
	failures []error
	calls    []Call
	nodes    []Hash // one for each call. A subtree's hash replaces that of its first call.
	trees    []callTree
	lefts    []int
}

// callTree is the nodes of one bundle.
type callTree struct{ bundle, first, count int }

// Validate returns an error or nil for each bundle. The slice is valid until
// the next call.
func (v *BundleValidator) Validate(g *Genesis, bundles []Bundle) []error {
	return v.validate(g.network, g.Params.MaxPayload, bundles)
}

func (v *BundleValidator) validate(network Hash, maxPayload int, bundles []Bundle) []error {
	v.failures, v.calls, v.trees = v.failures[:0], v.calls[:0], v.trees[:0]
	for i, b := range bundles {
		failure := b.validateShape(network, maxPayload)
		if v.failures = append(v.failures, failure); failure == nil {
			v.trees = append(v.trees, callTree{i, len(v.calls), b.Header().CallCount()})
			for _, call := range b.Calls() {
				v.calls = append(v.calls, call)
			}
		}
	}
	v.nodes = appendSums(v.nodes[:0], len(v.calls), func(b []byte, i int) []byte {
		return append(v.calls[i].appendLeafHead(b), v.calls[i].Payload...)
	})
	clear(v.calls)
	for width := 1; v.join(width); {
		width *= 2
	}
	for _, tree := range v.trees {
		if v.nodes[tree.first] != bundles[tree.bundle].Header().root() {
			v.failures[tree.bundle] = errBundleRoot
		}
	}
	return v.failures
}

// join joins the subtrees of up to width calls in pairs, and reports whether there were any.
func (v *BundleValidator) join(width int) bool {
	v.lefts = v.lefts[:0]
	for _, tree := range v.trees {
		for at := 0; at+width < tree.count; at += 2 * width {
			v.lefts = append(v.lefts, tree.first+at)
		}
	}
	hashes.Sum(len(v.lefts), func(b []byte, i int) []byte {
		return append(append(append(b, 1), v.nodes[v.lefts[i]][:]...), v.nodes[v.lefts[i]+width][:]...)
	}, func(i int, sum [32]byte) { v.nodes[v.lefts[i]] = sum })
	return len(v.lefts) > 0
}
