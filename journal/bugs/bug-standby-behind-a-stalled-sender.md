# A standby at a source's `url` was read without limit

**Found by** a review of the documented limits.

**How it showed.** A standby that followed a disconnected standby, or had a silent link and a long `wal_receiver_timeout`, counted as current.

**Cause.** A receiver that streams and has replayed everything had no lag. The protocol's keepalive has only a position and the sender's time, so a stalled sender equals an idle primary.

**Fix.** Streaming counts only for 60 s after the last replayed commit or checkpoint, and only with a `wal_receiver_timeout` of at most 60 s. The lag is therefore below the limit plus 60 s.
An idle primary's standby stays readable if its `primary_conninfo` has `target_session_attrs=primary`, which makes libpq verify the sender, and the role may see that. Connecting to `sender_host` was rejected: the configuration does not name it.

**Cost.** Without that setting, a standby at `url` is refused once its primary has committed nothing for 70 s, by default. The error names the remedy that needs no change at the servers: the primary as `url`, and the standby under `replicas`.

**Test.** `OpenSourceBugsTest.standbyAtTheUrlIsNotReadBehindASilentLink` and `cascadingStandbyIsNotReadBehindADisconnectedSender`. The latter asserts the stated bound, not the limit alone, which no standby can tell.
