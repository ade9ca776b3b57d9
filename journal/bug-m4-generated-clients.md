# The API description and the module gave no client that compiles

| | |
|---|---|
| Found by | A model's outside review of release 87afc58. |
| How it showed | Generators made broken code from `docs/openapi.yaml`, and `go get` of the client failed. |
| Cause | Nothing had tried either. |
| Fix | The description was corrected, and the manual says how to depend on the client by a Git URL (42c9e56). |
| Test | `test/openapi/run`, `TestAProgramCanDependOnTheClientByAGitURL` |
| Cost | None. |
| Tried and failed | Nothing. |
