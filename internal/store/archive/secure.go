package archive

// SecureBundle is StoreBundle for a bundle that must outlast a crash. Each costs a sync, and a summary of the draft so far.
func (a *Archive) SecureBundle(b Bundle, data []byte) (Bundle, error) {
	defer a.enterDraft()()
	if err := a.write(false, func(d *draft) { b = d.addBundle(b, data) }); err != nil || a.draft == nil {
		return b, err
	}
	if err := a.lowerFloor(a.draft); err != nil {
		return b, err
	}
	return b, a.draft.out.Secure(a.draft.appendSummary(nil))
}
