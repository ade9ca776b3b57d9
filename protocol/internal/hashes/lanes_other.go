//go:build !amd64

package hashes

func sumAll(count int, input Input, output Output) { sumEach(count, input, output) }
