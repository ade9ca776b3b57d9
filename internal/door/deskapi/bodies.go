package deskapi

// Repack moves the bodies of the items that keep picks into a buffer of their own,
// if they fill under three quarters of the one they are in, which has size bytes.
// Whoever keeps those would otherwise keep all the rest alive with them.
func Repack(items []Item, size int, keep func(i int) bool) {
	kept := 0
	for i := range items {
		if keep(i) {
			kept += len(items[i].Body)
		}
	}
	if kept >= size*3/4 {
		return
	}
	copies := make([]byte, 0, kept)
	for i := range items {
		if keep(i) {
			start := len(copies)
			copies = append(copies, items[i].Body...)
			items[i].Body = copies[start:len(copies):len(copies)]
		}
	}
}
