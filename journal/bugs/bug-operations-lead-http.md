# operations-lead-http: three faults of downloads, HEAD and `add-user`

**Found by** an independent test of the operator's procedures.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A CSV download broke after its client paused for 30 s. | Jetty's default idle timeout also limits a blocked write. | It is 15 minutes during a download, as for SQL clients. | `CsvExportTest.completesADownloadWhoseClientPausesBeyondTheConnectionsIdleTimeout` |
| `HEAD` of an unknown query returned 200. | Javalin answers HEAD itself for a path with only a GET handler. | Reports and results have HEAD handlers. | `CsvExportTest.answersHeadWithTheStatusOfGet` |
| `add-user` printed a stack trace for a password of one soft hyphen. | SASLprep removes the character, and the SCRAM library throws. | An error names the cause. | `AccountTest.refusesAPasswordThatSaslPrepEmpties` |

**Cost.** A stalled download holds its page and permit for up to 15 minutes. Other users have reserved permits.
