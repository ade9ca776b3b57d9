package protocol

// VerifyLast is Verify for only the last account, and so costs the same for any bundle. It can show a forgery, but not that there is none.
func (b Bundle) VerifyLast(network Hash, id ID) bool {
	last := b.Header().AccountCount() - 1
	return signedBundle(network, id, b.account(last), b.signature(last))
}
