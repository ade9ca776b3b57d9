# The command line signed what it was not given

| | |
|---|---|
| Found by | A model tester of field failures. |
| How it showed | `--nonce 0000100` was signed as 64, `feed --from 000012` began at 10, and a Latin-1 payload was ordered with U+FFFD in it. `--sign-only` exited 0 with its output closed, and signed an input that Ctrl-C had cut short. An empty `TIDEWATER_LISTEN` listened on every interface. A cap of 1 s on expiries refused the default. |
| Cause | The flag library reads numbers in any base, passes strings through JSON, and takes an empty variable for a value. |
| Fix | Two readers of our own serve every command: decimal numbers, and strings as given. `submit` heeds its output and its context, and shares the client's default lifetime. |
| Test | `TestSubmitSignsWhatItWasGiven`, `TestSigningFailsIfItsInputOrOutputDoes`, `TestAnEmptyVariableIsNotSet`, `TestTheDefaultExpiryFitsAShortCap` |
| Cost | `0x10` and `1_0`, which were never documented, are refused. |
| Tried and failed | Nothing. |
