//go:build five

package lanesim

var siteOf = [...]int{0, 1, 3, 5, 6}
