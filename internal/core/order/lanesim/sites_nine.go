//go:build nine

package lanesim

var siteOf = [...]int{0, 0, 1, 2, 3, 4, 5, 5, 6}
