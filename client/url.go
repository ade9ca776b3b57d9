package client

// UsableURL reports whether Config.Relays may have an address.
func UsableURL(address string) bool {
	_, _, err := parseNodeURL(0, address)
	return err == nil
}
