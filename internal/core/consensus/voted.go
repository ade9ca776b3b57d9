package consensus

// Voted returns this view's proposal of a height if it was found valid here, and otherwise nil. It may never be certified.
func (m *Machine) Voted(height uint64) *Block {
	if e := m.view.proposed[height]; e != nil && e.verdict == Valid {
		return e.Block
	}
	return nil
}
