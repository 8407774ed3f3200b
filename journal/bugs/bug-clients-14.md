# clients-14: a disconnect behind a full pipeline cancelled nothing

An independent test of the SQL clients found it. The statement of a killed client kept running at its source.

**Cause.** The reader blocks while its queue is full, so it never saw the end of the socket.

**Fix.** While it is blocked, it writes an unchanged ParameterStatus each second, which fails once the client
has gone. A larger queue was rejected: the end of the stream may be behind any amount of data.

**Test.** `ProtocolRobustnessTest#cancelsQueryOfDisconnectedClientWithFullPipeline`.

**Cost.** One small message a second for such a client.
