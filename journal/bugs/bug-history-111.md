# history-111: a lost call waited for its whole timeout (partly fixed)

**Found by** an independent test of exports under link faults.

**Symptom.** A link cut of 6 s, or one TCP reset, during the upload of a result's second copy made an export of 5 to 7 s take 33 to 95 s.

**Cause.** `TcpExchange` failed a call early only if its node became unreachable. A relay or the link's other connections kept the node reachable, so a lost chunk waited for its timeout of up to 86 s.

**Fix.** A call fails 1 s after its request's `Transmission` is lost, with the transient `08006` that a timeout also gives, so callers learn nothing new about whether it ran. A request is never resent. A response whose transmission is lost, such as a result page, is resent once after 1 s. The same export now takes 10.5 s with a cut and 6.3 s with a reset.

A relay that loses a request or a response on the second link sends the caller the same failure after 1 s. It is an ordinary failed response, so the protocol is unchanged.

**Tests.** In `TcpExchangeTest`: `failsACallWhoseRequestIsLostBeforeItsTimeout`, `resendsALostResponseWithoutRunningTheHandlerAgain`, `failsACallWhoseRequestIsLostBeyondARelay` and `failsACallWhoseResponseIsLostBeyondARelay`.

**Cost.** A closed connection marks its unacknowledged messages as lost (bug-history-120.md). A large request that has arrived can therefore fail, and a large response can be sent twice.

**Open.** Requests and responses of up to 64 KiB are not acknowledged, and a relay that stops reports no loss. Those calls still wait for their timeout, including a chunk whose confirmation alone is lost. `endsACallWhoseSmallResponseIsLostBeforeItsTimeout` and `endsACallWhoseRelayStopsBeforeItsTimeout` show both.
