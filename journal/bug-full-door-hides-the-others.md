# A full door kept new clients from its operator's other doors

- **Found by** a model tester of doors.
- **How it showed.** With the door at `client_url` full and an empty one added, none of five new clients could connect.
- **Cause.** A client learned the list of doors only from an open stream.
- **Fix.** After `limit`, both clients call `GET /v1/doors`, which a full door answers, and try the doors that are new. A browser hides the cause, so there any failure to open does this.
- **Tests.** `TestAFullDoorLeadsToTheOthers`, and "a full door leads to the others" in `untidy.test.js`.
- **Cost.** One more call for each refused dial, not measured.
