# Printing a private key showed its secret

- **Found by** a model tester of the Go client.
- **How it showed.** `%#v` of a key, `%v` of its value, and most verbs on a struct that holds one printed the whole seed.
- **Cause.** Only `String` on the pointer hid it. `fmt` calls no method of an unexported field, and prints what it finds inside.
- **Fix.** The bytes are kept in a closure, which reflection cannot look into. A `Format` method would have missed unexported fields. The TypeScript `Key` has its seed in a private field, and was not affected.
- **Test.** `TestNoWayOfPrintingAKeyShowsItsSecret`.
- **Cost.** One indirect call for each signature, not measured.
