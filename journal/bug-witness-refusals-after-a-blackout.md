# The witness saw refusals too long after a blackout (open)

| | |
|---|---|
| Found by | A run of `go run ./lab/witness -seed 3692016680` at 3e47981, with its three networks on eight cores of a busy machine. |
| How it showed | At nine operators, `open-door` broke 41 times and `client-outcomes` 13. Those that it printed lie within half a second, and are `busy` or `behind`, which are not final. Every other check held, as did the other two networks. |
| Cause | Not traced. All nine had just been restarted, one on an empty disk and one on an old one, and a start took up to 2.8 s. The refusals came as they fell back in step. |
| Fix | None yet. |
| Test | That command. It was not run again, so whether it always shows is not known. |
| Cost | None. |
| Tried and failed | Nothing. |
