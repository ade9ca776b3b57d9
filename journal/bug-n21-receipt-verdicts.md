# The two verifiers disagreed on the text of a receipt

- **Found by** a model tester of the TypeScript client.
- **How it showed.** TypeScript accepted `"position":0.99999999999999999` and `1e0`. Go accepted a time with `+`, and a zero that was left out or `null`. A string of 12 MB threw a bare `RangeError`.
- **Cause.** Each verifier took whatever its JSON library takes.
- **Fix.** [One grammar](../docs/wire-format.md#receipt). Go writes what it decoded again and compares the fields. TypeScript looks at each number's text. Both refuse over 1 MiB or 10,000 levels. Unknown fields stay free.
- **Test.** `protocol/testdata/receipt-texts.json`, read by `TestReceiptTextsGetTheirVerdicts` and by `vectors.test.js`.
- **Cost.** Go encodes a receipt's JSON once more and decodes it twice more, not measured. Streams carry no JSON.
