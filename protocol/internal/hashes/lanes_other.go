//go:build !amd64

package hashes

func sumAlike[S ~[32]byte]([]S, Input) (done int) { return 0 }

func sumAll(count int, input Input, output Output) { sumEach(count, input, output) }
