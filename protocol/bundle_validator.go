package protocol

// BundleValidator gives the verdicts of Genesis.ValidateBundle for many bundles, whose trees it hashes
// side by side. The zero value is ready. It belongs to one goroutine, and reuses its memory.
type BundleValidator struct {
	failures []error
	nodes    []Hash // one for each call. A subtree's hash replaces that of its first call.
	trees    []callTree
	lefts    []int
	joined   []Hash
}

// callTree is the nodes of one bundle.
type callTree struct{ bundle, first, count int }

// Validate returns an error or nil for each bundle. The slice is valid until
// the next call.
func (v *BundleValidator) Validate(g *Genesis, bundles []Bundle) []error {
	return v.validate(g.network, g.Params.MaxPayload, bundles)
}

func (v *BundleValidator) validate(network Hash, maxPayload int, bundles []Bundle) []error {
	failures, trees, calls := v.failures[:0], v.trees[:0], 0
	for i, b := range bundles {
		failure := b.validateShape(network, maxPayload)
		if failures = append(failures, failure); failure == nil {
			trees = append(trees, callTree{i, calls, b.Header().CallCount()})
			calls += b.Header().CallCount()
		}
	}
	v.failures, v.trees = failures, trees
	var bundle Bundle
	var packed []byte // its calls that are left
	v.nodes = appendSums(v.nodes[:0], calls, func(b []byte, _ int) []byte {
		if len(packed) == 0 {
			bundle, trees = bundles[trees[0].bundle], trees[1:]
			packed = bundle.packedCalls()
		}
		var call Call
		call, packed = bundle.cutCall(packed)
		return append(call.appendLeafHead(b), call.Payload...)
	})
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
	v.joined = appendAlikeSums(v.joined[:0], len(v.lefts), func(b []byte, i int) []byte {
		return append(append(append(b, 1), v.nodes[v.lefts[i]][:]...), v.nodes[v.lefts[i]+width][:]...)
	})
	for i, left := range v.lefts {
		v.nodes[left] = v.joined[i]
	}
	return len(v.lefts) > 0
}
