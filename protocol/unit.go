package protocol

// Unit is what operators admit, list and order as one, in its wire form: a format 1 transaction, which
// is one call, or a bundle. Its first byte says which. Its calls take consecutive positions.
// Calls and Names may be used once Validate has accepted it.
type Unit []byte

// Bundle returns u if it is a bundle, and otherwise nil.
func (u Unit) Bundle() Bundle {
	if len(u) == 0 || u[0] != BundleFormat {
		return nil
	}
	return Bundle(u)
}

// Tx returns u if it is not a bundle, and otherwise nil.
func (u Unit) Tx() Tx {
	if u.Bundle() != nil {
		return nil
	}
	return Tx(u)
}

// Validate calls Bundle.Validate or Tx.Validate, by u's format.
func (u Unit) Validate(network Hash) error {
	if b := u.Bundle(); b != nil {
		return b.Validate(network)
	}
	return Tx(u).Validate(network)
}

// Calls returns how many positions u takes.
func (u Unit) Calls() int {
	if b := u.Bundle(); b != nil {
		return b.Header().CallCount()
	}
	return 1
}

// Names returns the ID of u's first call, and the Ref of all its calls. For a bundle they are equal.
func (u Unit) Names(network Hash) (ID, Ref) {
	if b := u.Bundle(); b != nil {
		id := b.Header().ID()
		return id, Ref(id)
	}
	return Tx(u).Names(network)
}
